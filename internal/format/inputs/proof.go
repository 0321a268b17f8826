package inputs

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Entry is what an input set has for one author and slot: a batch, the
// author's fork, or neither.
type Entry struct {
	Batch *batch.Batch
	Fork  *Fork
}

// Prove returns the proof of the Entry for an author and slot.
func (f *File) Prove(author mesh.AuditorID, slot mesh.Slot) ([]byte, error) {
	batches, err := f.batches.Prove(merkle.Query{Key: batchKey(author, slot)})
	if err != nil {
		return nil, err
	}
	forks, err := f.forks.Prove(merkle.Query{Key: authorKey(author)})
	if err != nil {
		return nil, err
	}
	var body []byte
	if i, found := batches.Position(batchKey(author, slot)); found {
		body, err = f.readBody(i)
	} else if i, found := forks.Position(authorKey(author)); found {
		body, err = f.readBody(f.summary.batches.Count + i)
	}
	if err != nil {
		return nil, err
	}
	var w wire.Writer
	for _, part := range [][]byte{f.summary.encode(), batches.Encode(), forks.Encode(), body} {
		w.Bytes(part)
	}
	return w.Buf, nil
}

// VerifyEntry checks a proof against the root that a verdict names, and the
// author's signatures in it.
func VerifyEntry(scope batch.Scope, root mesh.Hash, author mesh.AuditorID, slot mesh.Slot, proof []byte) (Entry, error) {
	r := wire.NewReader("batch proof", proof)
	encoded, batches, forks, body := r.Bytes(maxSummary), r.Bytes(len(proof)), r.Bytes(len(proof)), r.Bytes(batch.MaxBytes)
	if err := r.Close(); err != nil {
		return Entry{}, err
	}
	sum, err := decodeSummary(encoded)
	if err != nil {
		return Entry{}, err
	}
	if sum.root() != root {
		return Entry{}, ErrWrongSet
	}
	named, err := provedRows(batches, sum.batches, batchKey(author, slot))
	if err != nil {
		return Entry{}, fmt.Errorf("batches of the input set: %w", err)
	}
	forked, err := provedRows(forks, sum.forks, authorKey(author))
	if err != nil {
		return Entry{}, fmt.Errorf("forks of the input set: %w", err)
	}
	switch {
	case len(named) > 0:
		return batchEntry(scope, named[0].Value, body)
	case len(forked) > 0:
		return forkEntry(scope, sum.epoch, forked[0], body)
	case len(body) > 0:
		return Entry{}, errors.New("the proof carries a batch that is not in the input set")
	}
	return Entry{}, nil
}

func provedRows(proof []byte, want merkle.Commitment, key []byte) ([]merkle.Row, error) {
	excerpt, err := merkle.Verify(proof, want)
	if err != nil {
		return nil, err
	}
	return excerpt.Find(merkle.Query{Key: key})
}

func batchEntry(scope batch.Scope, id, body []byte) (Entry, error) {
	b, err := scope.Open(body)
	if err != nil {
		return Entry{}, err
	}
	if got := b.ID(); !bytes.Equal(got[:], id) {
		return Entry{}, errors.New("the batch is not the one in the input set")
	}
	return Entry{Batch: b}, nil
}

func forkEntry(scope batch.Scope, epoch mesh.Epoch, row merkle.Row, body []byte) (Entry, error) {
	f, err := decodeFork(row, body)
	if err == nil {
		err = f.Verify(scope, epoch)
	}
	if err != nil {
		return Entry{}, err
	}
	return Entry{Fork: &f}, nil
}
