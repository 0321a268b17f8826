package mesh

import (
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// FirstTaggedRules is the version of the rules from which a charter has tagged fields.
// No earlier release can read such a charter, so none follows the mesh by halves.
var FirstTaggedRules = rules.First(func(r rules.Row) bool { return r.Tagged })

// The versions of the charter's format. The genesis has the version of its charter.
const (
	plainCharter  = 1
	taggedCharter = 2
)

var charterFields = wire.NewSchema("charter")

// paramFields has the field of each parameter, in the order of Params.table.
var paramFields = func() (fields []wire.Field[uint64]) {
	for _, p := range new(Params).table() {
		fields = append(fields, wire.Required(charterFields, p.field, p.name, wire.WriteUint[uint64], wire.ReadNonzero))
	}
	return fields
}()

// Tagged reports whether a mesh with these parameters has the formats with tagged fields and typed records.
func (p *Params) Tagged() bool { return p.Row().Tagged }

// Tagged is Params.Tagged.
func (c *Charter) Tagged() bool { return c.Params.Tagged() }

func (c *Charter) version() uint64 {
	if c.Tagged() {
		return taggedCharter
	}
	return plainCharter
}

// addTo returns fields with a field for each parameter that is not 0.
func (p Params) addTo(fields wire.Fields) wire.Fields {
	for i, f := range p.table() {
		if *f.value != 0 {
			paramFields[i].Set(&fields, *f.value)
		}
	}
	return fields
}

// cutParams is the inverse of Params.addTo.
func cutParams(fields wire.Fields) (p Params, rest wire.Fields) {
	rest = fields
	for i, f := range p.table() {
		value, present := paramFields[i].Get(fields)
		if present {
			*f.value = value
			paramFields[i].Clear(&rest)
		}
	}
	return p, rest
}

// WriteTagged appends the parameters to w as tagged fields.
func (p Params) WriteTagged(w *wire.Writer) { p.addTo(wire.Fields{}).Write(w) }

// ReadTaggedParams is the inverse of Params.WriteTagged.
func ReadTaggedParams(r *wire.Reader) Params {
	p, _ := cutParams(charterFields.Read(r))
	return p
}

// Upgraded returns p under the newest rules. If p had no room for some parameters, they get their defaults.
func (p Params) Upgraded() Params {
	if !p.Tagged() {
		for _, f := range p.table()[plainParams:] {
			*f.value = f.standard
		}
	}
	p.Rules = rules.Newest
	return p
}
