package job

import (
	"math"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The versions of a job's format. They cover the sandbox's behaviour too.
const (
	plainVersion  = 1
	taggedVersion = 2
)

// MaxFieldBytes bounds each of a record's three lists of fields, since it travels to every auditor.
const MaxFieldBytes = 320

var (
	programFields = wire.NewSchema("job's program")
	jobFields     = wire.NewSchema("job")
	resultFields  = wire.NewSchema("job's result")
)

var featuresField = wire.Required(programFields, 1, "job features", wire.WriteUint[Features], func(r *wire.Reader) Features {
	features := wire.ReadNonzero(r)
	if features > math.MaxUint32 {
		r.Failf("features %#x are out of range", features)
	}
	return Features(features)
})

// plainFeatureShift is where version 1 has a program's features: above its memory limit, in one number.
const plainFeatureShift = 40

func (p Program) version() uint64 {
	if p.Tagged {
		return taggedVersion
	}
	return plainVersion
}

// readVersion reads a job's version, and reports whether that has tagged fields.
func readVersion(r *wire.Reader) (tagged bool) { return r.VersionUpTo(taggedVersion) == taggedVersion }

// writeFields appends one of the lists of fields of a job with this program. Version 1 has none.
func (p Program) writeFields(w *wire.Writer, fields wire.Fields) {
	if p.Tagged {
		fields.Write(w)
	}
}

// readFields is the inverse of writeFields.
func (p Program) readFields(r *wire.Reader, schema *wire.Schema) wire.Fields {
	if !p.Tagged {
		return wire.Fields{}
	}
	fields := schema.Read(r)
	if fields.Size() > MaxFieldBytes {
		r.Failf("%d bytes of fields are over the limit of %d", fields.Size(), MaxFieldBytes)
	}
	return fields
}

func (p Program) write(w *wire.Writer) {
	w.Fixed(p.Client[:])
	w.Fixed(p.Module[:])
	memory, fields := p.MemoryBytes, p.ProgramFields
	if !p.Tagged {
		memory |= uint64(p.Features) << plainFeatureShift
	} else if p.Features != 0 {
		featuresField.Set(&fields, p.Features)
	}
	w.Uint(memory)
	w.Uint(p.OutputBytes)
	p.writeFields(w, fields)
}

func readProgram(r *wire.Reader, tagged bool) Program {
	p := Program{Tagged: tagged}
	r.Fixed(p.Client[:])
	r.Fixed(p.Module[:])
	p.MemoryBytes, p.OutputBytes = r.Uint(), r.Uint()
	p.ProgramFields = p.readFields(r, programFields)
	if !tagged {
		p.Features, p.MemoryBytes = Features(p.MemoryBytes>>plainFeatureShift), p.MemoryBytes%(1<<plainFeatureShift)
	} else if features, stated := featuresField.Get(p.ProgramFields); stated {
		p.Features = features
		featuresField.Clear(&p.ProgramFields)
	}
	return p
}
