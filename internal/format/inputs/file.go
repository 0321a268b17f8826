package inputs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// File builds proofs from an input set's file without loading it.
type File struct {
	summary        summary
	parts          []*io.SectionReader
	batches, forks *merkle.File
}

// OpenFile reads the index of the input set in r.
func OpenFile(r io.ReaderAt, size int64) (*File, error) {
	parts, err := merkle.OpenPack("input set", r, size)
	if err != nil {
		return nil, err
	}
	if len(parts) != partCount {
		return nil, fmt.Errorf("an input set has %d parts, not %d", partCount, len(parts))
	}
	f := &File{parts: parts}
	data, err := merkle.ReadPart(parts[partSummary], maxSummary)
	if err == nil {
		f.summary, err = decodeSummary(data)
	}
	if err == nil {
		f.batches, err = merkle.Open(parts[partBatches], parts[partBatches].Size(), f.summary.batches.Count)
	}
	if err == nil {
		f.forks, err = merkle.Open(parts[partForks], parts[partForks].Size(), f.summary.forks.Count)
	}
	if err == nil && parts[partOffsets].Size() != 8*int64(f.summary.batches.Count+f.summary.forks.Count+1) {
		err = errors.New("the offsets do not match the number of batches")
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// body returns body i as a section of partBodies.
func (f *File) body(i int) (*io.SectionReader, error) {
	pair, err := merkle.ReadPart(io.NewSectionReader(f.parts[partOffsets], 8*int64(i), 16), 16)
	if err != nil {
		return nil, err
	}
	from, to := binary.BigEndian.Uint64(pair), binary.BigEndian.Uint64(pair[8:])
	if from > to || to > uint64(f.parts[partBodies].Size()) {
		return nil, fmt.Errorf("body %d has impossible bounds", i)
	}
	return io.NewSectionReader(f.parts[partBodies], int64(from), int64(to-from)), nil
}

func (f *File) readBody(i int) ([]byte, error) {
	body, err := f.body(i)
	if err != nil {
		return nil, err
	}
	return merkle.ReadPart(body, batch.MaxBytes)
}
