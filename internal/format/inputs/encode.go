package inputs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// The parts of an input set's file.
const (
	partSummary = iota
	partBatches // the map from author and slot to batch ID
	partForks   // the map from author to sealed hashes
	partOffsets // where each body starts, and where the last ends
	partBodies  // each batch, then each fork's proof
	partCount
)

// ErrWrongSet reports an input set that is not the one that a verdict names.
var ErrWrongSet = errors.New("the input set is not the one that the verdict names")

// MaxBytes returns a bound on the file of any input set under scope.
func MaxBytes(scope batch.Scope) int64 {
	n := int64(len(scope.Charter.Roster))
	return 1024 + n*int64(scope.Slots)*(max(int64(batch.Limit(scope.Charter)), 33*n)+1024)
}

// Encode returns the set's file.
func (s *Set) Encode() []byte { return slices.Concat(s.Pieces()...) }

// Pieces returns the file without copying its batches, which liars can make 40 MB.
func (s *Set) Pieces() [][]byte { return merkle.Pieces(s.parts()) }

// parts returns the parts before partBodies, and the bodies.
func (s *Set) parts() (index, bodies [][]byte) {
	for _, b := range s.Batches {
		bodies = append(bodies, b.Bytes())
	}
	for _, f := range s.Forks {
		bodies = append(bodies, f.encodeProof())
	}
	offsets, size := make([]byte, 8, 8*(len(bodies)+1)), 0
	for _, body := range bodies {
		size += len(body)
		offsets = binary.BigEndian.AppendUint64(offsets, uint64(size))
	}
	sum, batches, forks := s.commit()
	return [][]byte{sum.encode(), batches.Bytes(), forks.Bytes(), offsets}, bodies
}

// Open decodes a file and checks every signature and seed in it, on all
// cores. The caller compares the root. The set keeps data.
func Open(scope batch.Scope, data []byte) (*Set, error) {
	s, err := decode(scope, data)
	for i := 0; err == nil && i < len(s.Forks); i++ {
		err = s.Forks[i].Verify(scope, s.Epoch)
	}
	if err != nil {
		return nil, fmt.Errorf("input set: %w", err)
	}
	return s, nil
}

func decode(scope batch.Scope, data []byte) (*Set, error) {
	f, err := OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	s := &Set{Epoch: f.summary.epoch, Adopt: f.summary.adopt, Batches: make([]*batch.Batch, f.summary.batches.Count)}
	if s.Forks, err = f.decodeForks(data); err != nil {
		return nil, fmt.Errorf("forks: %w", err)
	}
	bodies := merkle.Slice(data, f.parts[partBodies])
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range s.Batches {
		group.Go(func() error {
			body, err := f.body(i)
			if err == nil {
				s.Batches[i], err = scope.Open(merkle.Slice(bodies, body))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := s.checkOrder(); err != nil {
		return nil, err
	}
	return s, f.checkIndex(s, data)
}

func (f *File) decodeForks(data []byte) (forks []Fork, err error) {
	m, err := merkle.Decode(merkle.Slice(data, f.parts[partForks]), f.summary.forks)
	if err != nil {
		return nil, err
	}
	for i := range m.Len() {
		proof, err := f.readBody(f.summary.batches.Count + i)
		if err != nil {
			return nil, err
		}
		fork, err := decodeFork(m.At(i), proof)
		if err != nil {
			return nil, err
		}
		forks = append(forks, fork)
	}
	return forks, nil
}

func (s *Set) checkOrder() error {
	for i, b := range s.Batches {
		switch {
		case b.Epoch != s.Epoch:
			return fmt.Errorf("a batch of epoch %d is among those of epoch %d", b.Epoch, s.Epoch)
		case i > 0 && compareBatches(s.Batches[i-1], b) >= 0:
			return fmt.Errorf("the batch of auditor %d for slot %d is repeated or out of order", b.Author, b.Slot)
		case s.Fork(b.Author) != nil:
			return fmt.Errorf("auditor %d has both a fork and a batch", b.Author)
		}
	}
	return nil
}

// checkIndex confirms that the file is exactly what s encodes to, so that
// proofs built from its index will verify.
func (f *File) checkIndex(s *Set, data []byte) error {
	index, _ := s.parts()
	offsets := index[partOffsets]
	same := binary.BigEndian.Uint64(offsets[len(offsets)-8:]) == uint64(f.parts[partBodies].Size())
	for i, part := range index {
		same = same && bytes.Equal(part, merkle.Slice(data, f.parts[i]))
	}
	if !same {
		return errors.New("the index does not match the batches")
	}
	return nil
}
