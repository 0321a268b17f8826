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
// is a lane or a channel, with more set unless the frame ends its message. A ping and its
// answer have their round in place of a length, and nothing more. A heartbeat is
// any three bytes whose first two bits are 01.
const (
	headerSize    = 3
	more          = 0x80
	frameKinds    = lanes + Lane(channels)
	kindPing      = 0x10
	kindAnswer    = 0x11
	kindHeartbeat = 0x40
	heartbeat     = "\x42\xff\xff"
)

func appendPing(dst []byte, kind byte, round uint16) []byte {
	return binary.BigEndian.AppendUint16(append(dst, kind), round)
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
	pinged     func(kind byte, round uint16)
	header     [headerSize]byte
	partial    [frameKinds][][]byte // whole chunks
	size       int                  // of the last frame
}

// next reads one frame. If that completes a message, msg is not nil.
func (f *frameReader) next() (lane Lane, msg []byte, err error) {
	f.size = 0
	if _, err := io.ReadFull(f.r, f.header[:]); err != nil {
		return 0, nil, err
	}
	kind, size := f.header[0], int(binary.BigEndian.Uint16(f.header[1:]))
	if kind&(more|kindHeartbeat) == kindHeartbeat {
		return 0, nil, nil
	}
	if kind == kindPing || kind == kindAnswer {
		f.pinged(kind, uint16(size))
		return 0, nil, nil
	}
	lane = Lane(kind &^ more)
	if lane >= frameKinds || size > chunkSize || (kind&more != 0 && size != chunkSize) {
		return 0, nil, fmt.Errorf("malformed frame: kind %#x with %d bytes", kind, size)
	}
	limit := f.maxMessage
	if lane >= lanes {
		limit = MaxChannelMessage
	}
	if len(f.partial[lane])*chunkSize+size > limit {
		return 0, nil, fmt.Errorf("message is over the limit of %d bytes", limit)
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
