package batch

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxMissing bounds a batch's list of Missing.
const MaxMissing = 16

// Missing is an auditor's word that a held job's provider has told it that a part of the job is gone.
type Missing struct {
	Job  uint64 // the first eight bytes of its ID
	Part JobPart
}

// JobPart is something that a re-run needs.
type JobPart uint8

// The parts of a job.
const (
	JobInput JobPart = iota + 1
	JobModule
)

var missingField = wire.Required(bodyFields, 30, "missing parts of held jobs", writeMissing, readMissing)

func writeMissing(list []Missing, w *wire.Writer) {
	w.Count(len(list))
	for _, m := range list {
		w.Fixed(binary.BigEndian.AppendUint64(nil, m.Job))
		w.Uint(uint64(m.Part))
	}
}

func readMissing(r *wire.Reader) (list []Missing) {
	for range r.Count(MaxMissing) {
		var id [8]byte
		r.Fixed(id[:])
		m := Missing{binary.BigEndian.Uint64(id[:]), JobPart(r.UintUpTo(uint64(JobModule)))}
		if m.Part == 0 {
			r.Failf("a missing part of a job has no kind")
		}
		list = append(list, m)
	}
	if len(list) == 0 {
		r.Failf("an empty list of missing parts must be left out")
	}
	return list
}

// SetMissing states at most MaxMissing. That needs V5.
func (b *Body) SetMissing(list []Missing) {
	missingField.Clear(&b.Fields)
	if len(list) > 0 {
		missingField.Set(&b.Fields, list)
	}
}

// Missing returns what SetMissing stated.
func (b *Body) Missing() []Missing {
	list, _ := missingField.Get(b.Fields)
	return list
}
