package format

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"
)

// Hex is a byte string that JSON holds in hex.
type Hex []byte

// UnmarshalText decodes hex.
func (h *Hex) UnmarshalText(s []byte) (err error) {
	*h, err = hex.DecodeString(string(s))
	return err
}

// Genesis is the file from which everything else is verified.
type Genesis struct {
	Version  int
	Name     string
	Test     bool
	Schedule struct {
		FirstEpoch int `json:"first_epoch"`
		StartMS    int `json:"start_unix_ms"`
		EpochMS    int `json:"epoch_ms"`
		Slots      int
		GraceMS    int `json:"grace_ms"`
	}
	Catalog struct {
		Seq  int
		Root Hex
	}
	Charter *Charter // the first

	mesh     Hash
	charters sync.Map // by hash
}

// ParseGenesis reads a genesis file.
func ParseGenesis(file []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := json.Unmarshal(file, g); err != nil {
		return nil, err
	}
	s := g.Schedule
	if g.Version < 1 || g.Version > 2 || s.EpochMS <= 0 || s.Slots <= 0 || g.Charter == nil {
		return nil, errors.New("not a genesis of version 1 or 2")
	}
	charter, err := g.Charter.encode()
	if err != nil {
		return nil, err
	}
	if err := g.Charter.prepare(charter); err != nil {
		return nil, err
	}
	g.charters.Store(g.Charter.hash, g.Charter)
	test := 0
	if g.Test {
		test = 1
	}
	g.mesh = Sum("genesis", number(g.Charter.version()), text(g.Name), number(test), number(s.FirstEpoch), number(s.StartMS),
		number(s.EpochMS), number(s.Slots), number(s.GraceMS), number(g.Catalog.Seq), g.Catalog.Root, g.Charter.hash[:])
	return g, nil
}

// Origin returns the root that stands before the first epoch.
func (g *Genesis) Origin() Hash {
	var zero Hash
	ref := slices.Concat(number(g.Catalog.Seq), g.Catalog.Root)
	terms := slices.Concat(ref, g.Charter.hash[:], number(g.Schedule.FirstEpoch))
	return Sum("verdict", number(1), g.mesh[:], number(g.Schedule.FirstEpoch-1), zero[:], zero[:],
		terms, terms, terms, number(1), ref, number(0), number(0), number(0))
}

// Start returns when an epoch begins.
func (g *Genesis) Start(epoch int) time.Time {
	s := g.Schedule
	return time.UnixMilli(int64(s.StartMS + (epoch-s.FirstEpoch)*s.EpochMS))
}

// Cutoff returns when an epoch stops taking batches.
func (g *Genesis) Cutoff(epoch int) time.Time {
	return g.Start(epoch + 1).Add(time.Duration(g.Schedule.GraceMS) * time.Millisecond)
}

// EpochAt returns the epoch that is being audited at t.
func (g *Genesis) EpochAt(t time.Time) int {
	s := g.Schedule
	return s.FirstEpoch + max(0, int(t.UnixMilli())-s.StartMS)/s.EpochMS
}

// SlotAt returns the slot that is being audited at t, counted from the first of the mesh.
func (g *Genesis) SlotAt(t time.Time) int {
	s := g.Schedule
	return max(0, int(t.UnixMilli())-s.StartMS) * s.Slots / s.EpochMS
}

// SlotStart returns when a slot begins, as SlotAt counts them.
func (g *Genesis) SlotStart(slot int) time.Time {
	s := g.Schedule
	return time.UnixMilli(int64(s.StartMS + slot*s.EpochMS/s.Slots))
}

// FirstTerms returns the terms of the first two epochs.
func (g *Genesis) FirstTerms() Terms {
	terms := Terms{Catalog: Ref{Seq: g.Catalog.Seq}, Charter: g.Charter.hash, Since: g.Schedule.FirstEpoch}
	copy(terms.Catalog.Root[:], g.Catalog.Root)
	return terms
}
