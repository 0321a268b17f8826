// Package format reads and verifies what a mesh publishes. It is written from
// docs/reference/protocol.md alone, and uses other cryptographic libraries than the
// product, so that the two cannot share a mistake.
//
// It does not check seed proofs, or read a batch's evidence.
package format

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

// Hash is a SHA-256 value.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hex.
func (h *Hash) UnmarshalText(s []byte) error {
	if len(s) != 2*len(h) {
		return errors.New("a hash has 64 digits")
	}
	_, err := hex.Decode(h[:], s)
	return err
}

// Sum is the protocol's hash with a domain.
func Sum(domain string, parts ...[]byte) Hash {
	h := sha256.New()
	h.Write([]byte("auditmesh/" + domain + "\x00"))
	for _, p := range parts {
		h.Write(p)
	}
	return Hash(h.Sum(nil))
}

// reader decodes fields in order. After its first error it returns zeros.
type reader struct {
	data []byte
	at   int
	err  error
}

func (r *reader) refuse(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

func (r *reader) left() int { return len(r.data) - r.at }

func (r *reader) uint() uint64 {
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 || n > 1 && r.data[r.at+n-1] == 0 {
		r.refuse("bad number at byte %d", r.at)
	}
	if r.err != nil {
		return 0
	}
	r.at += n
	return v
}

func (r *reader) upTo(limit int) int {
	v := r.uint()
	if v > uint64(limit) {
		r.refuse("%d is over the limit of %d", v, limit)
		return 0
	}
	return int(v)
}

func (r *reader) int() int { return r.upTo(1 << 52) }

// size reads a sum of copies' bytes, which a catalog may take to 2^62.
func (r *reader) size() int { return r.upTo(1 << 62) }

// count reads the length of a list whose members take a byte or more each.
func (r *reader) count() int { return r.upTo(r.left()) }

func (r *reader) take(n int) []byte {
	if n > r.left() {
		r.refuse("input ends early")
	}
	if r.err != nil {
		return make([]byte, n)
	}
	r.at += n
	return r.data[r.at-n : r.at]
}

func (r *reader) hash() Hash    { return Hash(r.take(32)) }
func (r *reader) bytes() []byte { return r.take(r.count()) }
func (r *reader) text() string  { return string(r.bytes()) }

func (r *reader) version() {
	if v := r.uint(); v != 1 {
		r.refuse("version %d", v)
	}
}

func (r *reader) end() error {
	if r.left() > 0 {
		r.refuse("%d bytes after the end", r.left())
	}
	return r.err
}

func number(v int) []byte { return binary.AppendUvarint(nil, uint64(v)) }

func text(s string) []byte { return append(number(len(s)), s...) }

// unpack splits a pack into its parts.
func unpack(file []byte) ([][]byte, error) {
	if len(file) < 2 || file[0] != 1 || len(file) < 2+8*int(file[1]) {
		return nil, errors.New("not a pack")
	}
	parts := make([][]byte, file[1])
	rest := file[2+8*len(parts):]
	for i := range parts {
		size := binary.BigEndian.Uint64(file[2+8*i:])
		if size > uint64(len(rest)) {
			return nil, errors.New("pack ends early")
		}
		parts[i], rest = rest[:size], rest[size:]
	}
	if len(rest) > 0 {
		return nil, errors.New("bytes after the pack's last part")
	}
	return parts, nil
}
