package mesh

import (
	"encoding/json"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// GenesisVersion is the newest format version of the genesis file. A file has the version of its charter.
const GenesisVersion = taggedCharter

// CatalogRef names the catalog as it stands after change Seq.
type CatalogRef struct {
	Seq  uint64 `json:"seq"`
	Root Hash   `json:"root"`
}

// Write appends the reference to w.
func (c CatalogRef) Write(w *wire.Writer) {
	w.Uint(c.Seq)
	w.Fixed(c.Root[:])
}

// ReadCatalogRef is the inverse of CatalogRef.Write.
func ReadCatalogRef(r *wire.Reader) (c CatalogRef) {
	c.Seq = r.Uint()
	r.Fixed(c.Root[:])
	return c
}

// Terms are what an epoch runs under. The verdict two epochs earlier fixes them.
type Terms struct {
	Catalog CatalogRef `json:"catalog"`
	Charter Hash       `json:"charter"`
	// CharterSince is the epoch at which Charter took force. Verdict
	// CharterSince-2 announced it, so clients can skip the verdicts between.
	CharterSince Epoch `json:"charter_since"`
}

// Write appends the terms to w.
func (t Terms) Write(w *wire.Writer) {
	t.Catalog.Write(w)
	w.Fixed(t.Charter[:])
	w.Uint(uint64(t.CharterSince))
}

// ReadTerms is the inverse of Terms.Write.
func ReadTerms(r *wire.Reader) (t Terms) {
	t.Catalog = ReadCatalogRef(r)
	r.Fixed(t.Charter[:])
	t.CharterSince = Epoch(r.Uint())
	return t
}

// Genesis founds a mesh. It is the one thing that a client must trust.
type Genesis struct {
	Version  int        `json:"version"`
	Name     string     `json:"name"`
	Test     bool       `json:"test"` // allows settings that void promises
	Schedule Schedule   `json:"schedule"`
	Catalog  CatalogRef `json:"catalog"`
	Charter  *Charter   `json:"charter"`
}

// ID returns the genesis fingerprint, which every signature in the mesh covers.
// It encodes the whole charter, so keep the result.
func (g *Genesis) ID() Hash {
	var w wire.Writer
	w.Uint(g.Charter.version())
	w.Text(g.Name)
	w.Bool(g.Test)
	s := g.Schedule
	for _, v := range []int64{int64(s.First), s.StartMillis, s.EpochMillis, int64(s.Slots), s.GraceMillis} {
		w.Uint(uint64(v))
	}
	g.Catalog.Write(&w)
	charter := g.Charter.Hash()
	w.Fixed(charter[:])
	return Sum("genesis", w.Buf)
}

// Terms returns the terms of the first two epochs.
func (g *Genesis) Terms() Terms {
	return Terms{Catalog: g.Catalog, Charter: g.Charter.Hash(), CharterSince: g.Schedule.First}
}

// Check returns the reason, if any, why g would void a promise.
func (g *Genesis) Check() error {
	if g.Version < 1 || g.Version > GenesisVersion {
		return fmt.Errorf("format version is %d, and this build reads versions 1 to %d", g.Version, GenesisVersion)
	}
	if g.Charter == nil {
		return fmt.Errorf("mesh %q has no charter", g.Name)
	}
	if err := CheckName(g.Name); err != nil {
		return err
	}
	if err := g.Schedule.Check(g.Test); err != nil {
		return err
	}
	return g.Charter.Check(g.Schedule, g.Test)
}

// Encode returns the genesis file.
func (g *Genesis) Encode() []byte {
	file := *g
	if g.Version == GenesisVersion && g.Charter != nil {
		file.Version = int(g.Charter.version())
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		panic(err) // every field is plain data
	}
	return append(data, '\n')
}

// ParseGenesis decodes and checks a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := wire.DecodeJSON(data, g); err != nil {
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	if err := g.Check(); err != nil {
		return nil, fmt.Errorf("genesis refused: %w", err)
	}
	return g, nil
}

// MaxGenesisBytes leaves room for the largest charter, indented and in UTF-16.
const MaxGenesisBytes = 64 << 20

// LoadGenesis reads the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) {
	data, err := userfile.ReadText(path, MaxGenesisBytes)
	if err != nil {
		return nil, fmt.Errorf("reading genesis: %w", err)
	}
	g, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return g, nil
}
