package settings

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Coding says how new items are stored. The zero value states nothing, so the number of homes decides.
type Coding struct {
	Stated bool
	// Code is zero for whole copies.
	Code stripe.Code
}

// WholeCopies is the Coding that makes no stripes.
var WholeCopies = Coding{Stated: true}

// ParseCoding reads "auto", "none", or a code such as "32-of-80".
func ParseCoding(text string) (Coding, error) {
	for _, c := range []Coding{{}, WholeCopies} {
		if text == c.String() {
			return c, nil
		}
	}
	code, err := stripe.ParseCode(text)
	if err != nil {
		return Coding{}, fmt.Errorf(`%w; "none" keeps whole copies, and "auto" goes by the number of homes`, err)
	}
	return Coding{true, code}, nil
}

// String returns what ParseCoding reads.
func (c Coding) String() string {
	switch c {
	case Coding{}:
		return "auto"
	case WholeCopies:
		return "none"
	}
	return c.Code.String()
}

// Write appends a Coding that is stated.
func (c Coding) Write(w *wire.Writer) {
	w.Count(c.Code.K)
	w.Count(c.Code.N)
}

// ReadCoding is the inverse of Coding.Write.
func ReadCoding(r *wire.Reader) Coding {
	c := Coding{true, stripe.Code{K: int(r.UintUpTo(stripe.MaxShards)), N: int(r.UintUpTo(stripe.MaxShards))}}
	if err := c.Code.Check(); err != nil && c != WholeCopies {
		r.Fail(err)
	}
	return c
}

var codingKind = catalog.NewRecordKind(55, "wanted code", Coding.Write, ReadCoding)

// WantedCoding returns the archive's Coding.
func WantedCoding(v *catalog.Version) (Coding, error) {
	if !v.Charter().Tagged() {
		return WholeCopies, nil
	}
	c, _, err := codingKind.Get(v, catalog.RecordID{})
	return c, err
}

// PutCoding records the archive's Coding.
func (e Edits) PutCoding(c Coding) {
	key := codingKind.Key(catalog.RecordID{})
	if e[key] = nil; c.Stated {
		e[key] = codingKind.Encode(c)
	}
}

// A stray is a shard that may have been uploaded, and whose stripe will not be listed.
var strayKind = catalog.NewRecordKind(54, "stray shard",
	func(id mesh.ItemID, w *wire.Writer) { w.Fixed(id[:]) }, func(r *wire.Reader) (id mesh.ItemID) { r.Fixed(id[:]); return id })

// PutStray records a shard that was given up before it was listed. Daemons keep it until a key that may drop items has dealt with the record.
func (e Edits) PutStray(id mesh.ItemID) { e[strayKind.Key(catalog.HashID(id))] = strayKind.Encode(id) }

// Strays returns the shards that PutStray has recorded, and the edits that delete all those records.
func Strays(v *catalog.Version) (ids []mesh.ItemID, deletions Edits, err error) {
	deletions = Edits{}
	err = v.Records(strayKind.Number(), nil, func(record catalog.RecordID, value []byte) error {
		deletions[strayKind.Key(record)] = nil
		if id, malformed := strayKind.Decode(value); malformed == nil && catalog.HashID(id) == record {
			ids = append(ids, id)
		}
		return nil
	})
	return ids, deletions, err
}

// IsStray reports whether records of a kind are those of PutStray.
func IsStray(kind uint8) bool { return kind == strayKind.Number() }
