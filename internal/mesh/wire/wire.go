// Package wire is the canonical binary encoding under every stored and signed
// format. A value has exactly one encoding, so equal values hash equally.
//
// Numbers are minimal unsigned LEB128. Byte strings and lists carry their
// length first. Hashes, keys and signatures are written bare.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// ErrMalformed is wrapped by every error that a Reader reports.
var ErrMalformed = errors.New("malformed")

// Writer builds an encoding. The zero value is ready to use.
type Writer struct{ Buf []byte }

// Uint appends a number.
func (w *Writer) Uint(v uint64) { w.Buf = binary.AppendUvarint(w.Buf, v) }

// Count appends the length of a list whose elements follow.
func (w *Writer) Count(n int) { w.Uint(uint64(n)) }

// Bool appends 0 or 1.
func (w *Writer) Bool(v bool) {
	var b byte
	if v {
		b = 1
	}
	w.Buf = append(w.Buf, b)
}

// Fixed appends bytes whose length the format fixes.
func (w *Writer) Fixed(b []byte) { w.Buf = append(w.Buf, b...) }

// Bytes appends a length and then b.
func (w *Writer) Bytes(b []byte) {
	w.Count(len(b))
	w.Fixed(b)
}

// Enclose puts a length before all that was appended from start on, which makes
// it what Bytes would have appended.
func (w *Writer) Enclose(start int) {
	var length [binary.MaxVarintLen64]byte
	w.Buf = slices.Insert(w.Buf, start, binary.AppendUvarint(length[:0], uint64(len(w.Buf)-start))...)
}

// Text appends a length and then the UTF-8 bytes of s.
func (w *Writer) Text(s string) {
	w.Count(len(s))
	w.Buf = append(w.Buf, s...)
}

// Reader decodes untrusted bytes. After its first error every method returns
// a zero value, so a decoder reads all its fields and checks Close once.
type Reader struct {
	what string
	buf  []byte
	pos  int
	err  error
}

// NewReader reads buf. Errors call the thing being decoded what.
func NewReader(what string, buf []byte) *Reader { return &Reader{what: what, buf: buf} }

// Failf records why the input is unacceptable, unless a reason is known already.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.Fail(fmt.Errorf(format, args...))
	}
}

// Fail is Failf for a reason that callers can still test for with errors.Is.
func (r *Reader) Fail(reason error) {
	if r.err == nil {
		r.err = fmt.Errorf("%w %s at byte %d: %w", ErrMalformed, r.what, r.pos, reason)
		r.pos = len(r.buf)
	}
}

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Left returns the number of unread bytes.
func (r *Reader) Left() int { return len(r.buf) - r.pos }

// Close returns the first error, counting unread bytes as one.
func (r *Reader) Close() error {
	if r.Left() > 0 {
		r.Failf("%d bytes follow the end", r.Left())
	}
	return r.err
}

// RefusalOfVersion2 is in the error that Version(1) gives for version 2. So every release
// before tagged fields has these words in its answer to a newer request.
const RefusalOfVersion2 = "format version is 2, and this build reads version 1"

// Version reads a format version and fails unless it is want.
func (r *Reader) Version(want uint64) {
	if got := r.Uint(); got != want {
		r.Failf("format version is %d, and this build reads version %d", got, want)
	}
}

// VersionUpTo reads a format version, and fails unless it is from 1 to newest.
func (r *Reader) VersionUpTo(newest uint64) uint64 {
	got := r.Uint()
	switch {
	case got > newest:
		r.Fail(fmt.Errorf("format version is %d, and this build reads versions 1 to %d; %w", got, newest, ErrTooNew))
	case got == 0:
		r.Failf("format version is 0")
	default:
		return got
	}
	return 1
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	if r.pos < len(r.buf) && r.buf[r.pos] < 0x80 { // Most numbers take one byte.
		r.pos++
		return uint64(r.buf[r.pos-1])
	}
	v, n := binary.Uvarint(r.buf[r.pos:])
	switch {
	case n == 0:
		r.Failf("cut short")
	case n < 0 || n > 1 && r.buf[r.pos+n-1] == 0:
		r.Failf("number is too large or not in its shortest form")
	default:
		r.pos += n
		return v
	}
	return 0
}

// Uints fills dst with numbers. It is faster than calling Uint for each.
func (r *Reader) Uints(dst []uint64) {
	buf, pos := r.buf, r.pos
	for i := range dst {
		switch {
		case pos < len(buf) && buf[pos] < 0x80:
			dst[i], pos = uint64(buf[pos]), pos+1
		case pos+1 < len(buf) && buf[pos+1] < 0x80 && buf[pos+1] != 0:
			dst[i], pos = uint64(buf[pos]&0x7f)|uint64(buf[pos+1])<<7, pos+2
		default:
			r.pos = pos
			dst[i] = r.Uint()
			pos = r.pos
		}
	}
	r.pos = pos
}

// UintUpTo reads a number that may not exceed limit.
func (r *Reader) UintUpTo(limit uint64) uint64 {
	v := r.Uint()
	if v > limit {
		r.Failf("%d is over the limit of %d", v, limit)
		return 0
	}
	return v
}

// Uint32 reads a number that fits 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.UintUpTo(1<<32 - 1)) }

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.UintUpTo(1) == 1 }

// Count reads the length of a list of at most limit elements. Each takes a
// byte or more, so the result never exceeds the input and is safe to allocate.
func (r *Reader) Count(limit int) int {
	n := int(r.UintUpTo(uint64(limit)))
	if n > r.Left() {
		r.Failf("cut short: %d announced, %d bytes left", n, r.Left())
		return 0
	}
	return n
}

// Take returns the next n bytes, which alias the input.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > r.Left() {
		r.Failf("cut short: %d bytes needed, %d left", n, r.Left())
		return nil
	}
	r.pos += n
	return r.buf[r.pos-n : r.pos : r.pos]
}

// Fixed fills dst.
func (r *Reader) Fixed(dst []byte) { copy(dst, r.Take(len(dst))) }

// Bytes reads a byte string of at most limit bytes, which aliases the input.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Count(limit)) }

// Text reads valid UTF-8 of at most limit bytes.
func (r *Reader) Text(limit int) string { return r.TextLike("", limit) }

// TextLike is Text, but returns likely itself if it reads that, and then allocates nothing.
func (r *Reader) TextLike(likely string, limit int) string {
	b := r.Bytes(limit)
	if string(b) == likely {
		return likely
	}
	if !utf8.Valid(b) {
		r.Failf("text is not UTF-8")
		return ""
	}
	return string(b)
}
