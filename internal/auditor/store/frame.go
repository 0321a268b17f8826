package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A segment is segmentHeader, then frames. Numbers are big-endian.
//
//	frame   = size:4 crc(payload):4 crc(those 8 bytes):4 payload
//	payload = floor:8 { epoch:8 size:4 data }
//
// The size has a checksum of its own, so that a damaged size is not mistaken
// for a write that a crash cut short.
var segmentHeader = []byte("\x01auditmesh records\n")

const (
	segmentName     = "%016x.log"
	frameHeaderSize = 12
	recordOverhead  = 12
	// MaxCommit is the most bytes that one Commit may carry.
	MaxCommit = 1 << 30
	// laterFormat is the first byte of every later format, which gives its own number
	// elsewhere. It is two bits from ours, and any other first byte is damage.
	laterFormat = 2
	// sectorSize is the least that a disk writes whole or not at all.
	sectorSize = 512
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian

	// ErrVersion means that the records were written by a newer program.
	ErrVersion = errors.New("unknown format version")
)

func encodeFrame(records []Record, floor mesh.Epoch) ([]byte, error) {
	size := 8
	for _, r := range records {
		size += recordOverhead + len(r.Data)
	}
	if size > MaxCommit {
		return nil, fmt.Errorf("%d bytes in one commit, over the limit of %d", size, MaxCommit)
	}
	frame := order.AppendUint64(make([]byte, frameHeaderSize, frameHeaderSize+size), uint64(floor))
	for _, r := range records {
		frame = order.AppendUint64(frame, uint64(r.Epoch))
		frame = append(order.AppendUint32(frame, uint32(len(r.Data))), r.Data...)
	}
	order.PutUint32(frame, uint32(size))
	order.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderSize:], castagnoli))
	order.PutUint32(frame[8:], crc32.Checksum(frame[:8], castagnoli))
	return frame, nil
}

// contents is the intact beginning of a segment.
type contents struct {
	records []Record
	floor   mesh.Epoch
	intact  int // bytes
}

// decodeSegment reads frames up to the end or the first damaged one, which it
// reports. A last frame that was never synced is no error.
// The records share memory with data.
func decodeSegment(data []byte) (contents, error) {
	if !bytes.HasPrefix(data, segmentHeader) {
		if len(data) > 0 && data[0] == laterFormat && bytes.HasPrefix(data[1:], segmentHeader[1:]) {
			return contents{}, fmt.Errorf("%w %d", ErrVersion, data[0])
		}
		return contents{}, errors.New("header is damaged")
	}
	c := contents{intact: len(segmentHeader)}
	for c.intact < len(data) {
		payload, ok := intactFrame(data[c.intact:])
		switch {
		case !ok && unsynced(data, c.intact):
			return c, nil
		case !ok:
			return c, fmt.Errorf("wrong checksum at byte %d", c.intact)
		case !c.add(payload):
			return c, fmt.Errorf("malformed frame at byte %d", c.intact)
		}
		c.intact += frameHeaderSize + len(payload)
	}
	return c, nil
}

// frameEnd returns where the frame that data begins with ends, if its header is intact.
func frameEnd(data []byte) (end int, ok bool) {
	if len(data) < frameHeaderSize || crc32.Checksum(data[:8], castagnoli) != order.Uint32(data[8:]) {
		return 0, false
	}
	return frameHeaderSize + int(order.Uint32(data)), true
}

// intactFrame returns the payload of the frame that data begins with, if both checksums match.
func intactFrame(data []byte) (payload []byte, ok bool) {
	end, ok := frameEnd(data)
	if !ok || end > len(data) {
		return nil, false
	}
	payload = data[frameHeaderSize:end]
	return payload, crc32.Checksum(payload, castagnoli) == order.Uint32(data[4:])
}

// unsynced reports whether the broken frame at start is what a power cut leaves of one
// write: it is the last, and it is short, or has zeros for the sectors that were not written.
// A disk that blanks its last synced frames looks the same. That is an old disk, which
// the protocol's question at each start is for.
func unsynced(segment []byte, start int) bool {
	rest := segment[start:]
	if end, ok := frameEnd(rest); ok {
		return end > len(rest) || end == len(rest) && blankSector(segment, start, start+frameHeaderSize, len(segment))
	}
	return len(rest) < frameHeaderSize || blankSector(segment, start, start, start+frameHeaderSize) && len(salvage(rest)) == 0
}

// blankSector reports whether a sector that overlaps segment[from:to] has only zeros from start on.
func blankSector(segment []byte, start, from, to int) bool {
	for at := from - from%sectorSize; at < to; at += sectorSize {
		if len(bytes.TrimLeft(segment[max(at, start):min(at+sectorSize, len(segment))], "\x00")) == 0 {
			return true
		}
	}
	return false
}

// salvage returns the records of every intact frame in data, wherever it begins.
func salvage(data []byte) []Record {
	var c contents
	for len(data) >= frameHeaderSize {
		if payload, ok := intactFrame(data); ok && c.add(payload) {
			data = data[frameHeaderSize+len(payload):]
		} else {
			data = data[1:]
		}
	}
	return c.records
}

// add takes in one frame's payload, whole or not at all.
func (c *contents) add(payload []byte) bool {
	if len(payload) < 8 {
		return false
	}
	records := c.records
	for rest := payload[8:]; len(rest) > 0; {
		if len(rest) < recordOverhead {
			return false
		}
		end := recordOverhead + int(order.Uint32(rest[8:]))
		if end > len(rest) {
			return false
		}
		records = append(records, Record{Epoch: mesh.Epoch(order.Uint64(rest)), Data: rest[recordOverhead:end:end]})
		rest = rest[end:]
	}
	c.records, c.floor = records, max(c.floor, mesh.Epoch(order.Uint64(payload)))
	return true
}
