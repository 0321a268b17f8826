package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/flate"
)

const (
	// gitPackSignature is followed by the last byte of the version, and the number of objects.
	gitPackSignature = "PACK\x00\x00\x00"
	// zlibDeflate is the first byte of the zlib streams that Git writes.
	zlibDeflate = 0x78
	zlibHeader  = 2
	zlibTrailer = 4
	// tarBlock is the distance between the offsets at which a file may begin in a tar file.
	tarBlock = 512
)

// gitBlob begins an object that holds a file.
var gitBlob = []byte("blob ")

// readZlibHeader follows RFC 1950, section 2.2.
func readZlibHeader(r *bufio.Reader) bool {
	var header [zlibHeader]byte
	_, err := io.ReadFull(r, header[:])
	return err == nil && header[0] == zlibDeflate && binary.BigEndian.Uint16(header[:])%31 == 0
}

func unpackGitObject(m *member) bool {
	if !readZlibHeader(m.in) {
		return false
	}
	// The decoder reads far ahead before it gives anything, so a few bytes are tried alone first.
	// Other data then keeps no member open.
	first, _ := m.in.Peek(16)
	_ = m.flate.(flate.Resetter).Reset(bytes.NewReader(first), nil) // it never fails
	kind := m.out[:len(gitBlob)]
	if n, _ := io.ReadFull(m.flate, kind); !bytes.HasPrefix(gitBlob, kind[:n]) {
		return false
	}
	object := m.inflate()
	if _, err := io.ReadFull(object, kind); err == nil && bytes.Equal(kind, gitBlob) {
		m.copy(object)
	}
	return false
}

// unpackGitPack reads the objects of a pack or bundle, one after another. An object that is
// stored as its difference from another is searched as that, and is not put together.
func unpackGitPack(m *member) bool {
	var header [12]byte
	if _, err := io.ReadFull(m.in, header[:]); err != nil {
		return false
	}
	for range binary.BigEndian.Uint32(header[8:]) {
		if !readPackedObjectHeader(m.in) || !m.copy(m.inflate()) {
			break
		}
		_, _ = m.in.Discard(zlibTrailer) // the next read fails too
		m.inner.write([]byte{0})         // so that no word of base64 runs on into the next object
	}
	return false
}

// readPackedObjectHeader reads an object's kind and size, the offset or SHA-1 of its base if it has one, and its zlib header.
func readPackedObjectHeader(r *bufio.Reader) bool {
	const byOffset, byHash, hashLength = 6, 7, 20
	kindAndSize, err := binary.ReadUvarint(r)
	if err != nil {
		return false
	}
	switch kindAndSize >> 4 & 7 {
	case byOffset:
		_, err = binary.ReadUvarint(r)
	case byHash:
		_, err = r.Discard(hashLength)
	}
	return err == nil && readZlibHeader(r)
}
