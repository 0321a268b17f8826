// Package grounds has the catalog's record of the tests that led to a provider's penalty. It is for people to read:
// no verdict depends on it, and nothing proves it but the archive's signature. docs/reference/catalog-format.md is the specification.
package grounds

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// MostTests fit one record, with the longest names and numbers.
	MostTests = 20
	// maxName bounds a test's name and its outcome's, in bytes.
	maxName = 16
	// maxNumber bounds the other numbers, and maxTime is the end of the year 9999.
	maxNumber, maxTime = 1<<35 - 1, 253_402_300_799
)

// A Test is one inspection of a provider. Its kind and outcome are words, so that a later release can add others.
type Test struct {
	Time time.Time `json:"time"` // when it ended, by the archive's clock, in whole seconds
	Kind string    `json:"kind"`
	// Outcome is what the test saw, and Failed says that this counted against the provider.
	Outcome string      `json:"outcome"`
	Failed  bool        `json:"failed"`
	Item    mesh.ItemID `json:"item"`
	// Asked and Served count KiB in a pause, blocks in a hash, and bytes in a download.
	Asked  uint64 `json:"asked"`
	Served uint64 `json:"served"`
	Millis uint64 `json:"millis"`
}

var kind = catalog.NewRecordKind(105, "grounds for a penalty", write, read)

// Kind returns the number of the records' kind.
func Kind() uint8 { return kind.Number() }

func write(tests []Test, w *wire.Writer) {
	w.Count(len(tests))
	for _, t := range tests {
		w.Uint(uint64(min(max(t.Time.Unix(), 0), maxTime)))
		w.Text(t.Kind)
		w.Text(t.Outcome)
		w.Bool(t.Failed)
		w.Fixed(t.Item[:])
		for _, n := range [...]uint64{t.Asked, t.Served, t.Millis} {
			w.Uint(min(n, maxNumber)) // a witness can report any time
		}
	}
}

func read(r *wire.Reader) []Test {
	tests := make([]Test, r.Count(MostTests))
	for i := range tests {
		t := &tests[i]
		t.Time = time.Unix(int64(r.UintUpTo(maxTime)), 0).UTC()
		t.Kind, t.Outcome, t.Failed = readName(r), readName(r), r.Bool()
		r.Fixed(t.Item[:])
		t.Asked, t.Served, t.Millis = r.UintUpTo(maxNumber), r.UintUpTo(maxNumber), r.UintUpTo(maxNumber)
	}
	return tests
}

// readName takes only what is safe to print.
func readName(r *wire.Reader) string {
	name := r.Text(maxName)
	for _, c := range name {
		if (c < 'a' || c > 'z') && c != ' ' {
			r.Failf("%q is not lower-case words", name)
		}
	}
	return name
}

// Put makes a draft replace a provider's record with the last MostTests of some tests, or delete it if there are none.
func Put(d *catalog.Draft, p mesh.ProviderID, tests []Test) {
	if len(tests) == 0 {
		kind.Delete(d, catalog.NumberID(p))
	} else {
		kind.Put(d, catalog.NumberID(p), tests[max(len(tests)-MostTests, 0):])
	}
}

// Key returns that of a provider's record.
func Key(p mesh.ProviderID) catalog.RecordKey { return kind.Key(catalog.NumberID(p)) }

// Decode returns a record's tests, oldest first. A working key can write anything there, so a malformed record lists none.
func Decode(data []byte) []Test {
	if tests, malformed := kind.Decode(data); malformed == nil {
		return tests
	}
	return nil
}
