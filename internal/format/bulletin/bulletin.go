// Package bulletin is the list of suspended providers that a quorum signs between
// verdicts, and the proof of what it says about a few of them.
package bulletin

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxBytes bounds an encoded bulletin.
const MaxBytes = 1<<10 + 6*MaxEntries

// Bulletin is a signed list, whole.
type Bulletin struct {
	Head Head
	List List
}

// Encode returns the bulletin's file.
func (b *Bulletin) Encode() []byte {
	var w wire.Writer
	b.Head.Write(&w)
	WriteEntries(&w, b.List.Entries())
	return w.Buf
}

// Decode is the inverse of Encode. It checks that the list is the header's, and leaves the
// signature to Header.Follows and Head.Verify.
func Decode(data []byte) (*Bulletin, error) {
	r := wire.NewReader("bulletin", data)
	head, entries := ReadHead(r), ReadEntries(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	b := &Bulletin{head, NewList(entries)}
	if b.List.Commitment() != head.List {
		return nil, errors.New("the bulletin's entries are not those that its header names")
	}
	return b, nil
}
