package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// Lane is a message's priority.
type Lane uint8

const (
	// Urgent is for the small messages that a verdict waits for.
	Urgent Lane = iota
	// Bulk is for data that the receiver will ask for again. It is sent only
	// while no urgent message waits, and is the first to go when queues are full.
	Bulk
	lanes
)

// A frame is a kind, a big-endian 16-bit length and that many bytes. The kind
// is a lane, with more set unless the frame ends its message. A ping has its
// beats in the kind, its stamp and echo in place of a length, and nothing more.
// A roll call and its answer have the call's number there.
const (
	headerSize = 3
	more       = 0x80
	kindCall   = 0x10
	kindAnswer = 0x11
	kindPing   = 0x40
	pingAsks   = 0x20
	maxBeats   = 0x1f
)

func appendPing(dst []byte, p ping) []byte {
	kind := kindPing | byte(p.beats)
	if p.asks {
		kind |= pingAsks
	}
	return append(dst, kind, p.stamp, p.echo)
}

func appendRoll(dst []byte, kind byte, number uint16) []byte {
	return binary.BigEndian.AppendUint16(append(dst, kind), number)
}

// appendFrame appends as much of msg as one frame holds, and returns the rest.
func appendFrame(dst []byte, lane Lane, msg []byte) (out, rest []byte) {
	kind, size := byte(lane), min(len(msg), chunkSize)
	if size < len(msg) {
		kind |= more
	}
	dst = binary.BigEndian.AppendUint16(append(dst, kind), uint16(size))
	return append(dst, msg[:size]...), msg[size:]
}

// frameReader reassembles messages. It allocates only as bytes arrive, so
// announcing a large message costs the receiver nothing.
type frameReader struct {
	r          io.Reader
	maxMessage int
	pinged     func(ping)
	rolled     func(kind byte, number uint16)
	header     [headerSize]byte
	partial    [lanes][][]byte // whole chunks
	size       int             // of the last frame
}

// next reads one frame. If that completes a message, msg is not nil.
func (f *frameReader) next() (lane Lane, msg []byte, err error) {
	f.size = 0
	if _, err := io.ReadFull(f.r, f.header[:]); err != nil {
		return 0, nil, err
	}
	kind, size := f.header[0], int(binary.BigEndian.Uint16(f.header[1:]))
	if kind&(more|kindPing) == kindPing {
		f.pinged(ping{stamp: f.header[1], echo: f.header[2], beats: int(kind & maxBeats), asks: kind&pingAsks != 0})
		return 0, nil, nil
	}
	if kind == kindCall || kind == kindAnswer {
		f.rolled(kind, uint16(size))
		return 0, nil, nil
	}
	lane = Lane(kind &^ more)
	if lane >= lanes || size > chunkSize || (kind&more != 0 && size != chunkSize) {
		return 0, nil, fmt.Errorf("malformed frame: kind %#x with %d bytes", kind, size)
	}
	if len(f.partial[lane])*chunkSize+size > f.maxMessage {
		return 0, nil, fmt.Errorf("message is over the limit of %d bytes", f.maxMessage)
	}
	f.size, msg = size, make([]byte, size)
	if _, err := io.ReadFull(f.r, msg); err != nil {
		return 0, nil, err
	}
	if kind&more != 0 {
		f.partial[lane] = append(f.partial[lane], msg)
		return lane, nil, nil
	}
	if f.partial[lane] != nil {
		msg = slices.Concat(append(f.partial[lane], msg)...)
	}
	f.partial[lane] = nil
	return lane, msg, nil
}
