package format

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Hex is a byte string that JSON holds in hex.
type Hex []byte

// UnmarshalText decodes hex.
func (h *Hex) UnmarshalText(s []byte) (err error) {
	*h, err = hex.DecodeString(string(s))
	return err
}

// Auditor is one seat of the roster.
type Auditor struct {
	ID              int
	Name, Peer, URL string
	Keys            struct{ Sign, VRF, BLS, Possession Hex }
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
	Charter struct {
		Archive Hex
		Roster  []Auditor
		Params  map[string]int
		Clients []struct {
			Name string
			Key  Hex
		}
	}

	mesh, charter Hash
	keys          []bls.G2
}

var paramOrder = []string{
	"rules", "answer_ms", "min_runs", "placements_per_run", "contest_extra", "batch_providers", "copy_epochs",
	"rerun_percent", "job_reward_percent", "cheat_epochs", "job_ms", "job_memory_bytes", "job_input_bytes",
	"job_output_bytes", "job_module_bytes",
}

// ParseGenesis reads a genesis file.
func ParseGenesis(file []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := json.Unmarshal(file, g); err != nil {
		return nil, err
	}
	s := g.Schedule
	badKey := func(a Auditor) bool { return len(a.Keys.Sign) != 32 }
	if g.Version != 1 || s.EpochMS <= 0 || s.Slots <= 0 || slices.ContainsFunc(g.Charter.Roster, badKey) {
		return nil, errors.New("not a genesis of version 1")
	}
	g.keys = make([]bls.G2, g.N())
	for seat, a := range g.Charter.Roster {
		if err := g.keys[seat].SetBytes(a.Keys.BLS); err != nil {
			return nil, fmt.Errorf("key of seat %d: %w", seat, err)
		}
	}
	test := 0
	if g.Test {
		test = 1
	}
	g.charter = Sum("charter", g.encodeCharter()...)
	g.mesh = Sum("genesis", number(1), text(g.Name), number(test), number(s.FirstEpoch), number(s.StartMS),
		number(s.EpochMS), number(s.Slots), number(s.GraceMS), number(g.Catalog.Seq), g.Catalog.Root, g.charter[:])
	return g, nil
}

func (g *Genesis) encodeCharter() [][]byte {
	c := g.Charter
	parts := [][]byte{number(1), c.Archive, number(len(c.Roster))}
	for _, a := range c.Roster {
		parts = append(parts, number(a.ID), text(a.Name), text(a.Peer), text(a.URL), a.Keys.Sign, a.Keys.VRF, a.Keys.BLS, a.Keys.Possession)
	}
	parts = append(parts, number(len(paramOrder)))
	for _, name := range paramOrder {
		parts = append(parts, number(c.Params[name]))
	}
	parts = append(parts, number(len(c.Clients)))
	for _, client := range c.Clients {
		parts = append(parts, text(client.Name), client.Key)
	}
	return parts
}

// Origin returns the root that stands before the first epoch.
func (g *Genesis) Origin() Hash {
	var zero Hash
	ref := slices.Concat(number(g.Catalog.Seq), g.Catalog.Root)
	terms := slices.Concat(ref, g.charter[:], number(g.Schedule.FirstEpoch))
	return Sum("verdict", number(1), g.mesh[:], number(g.Schedule.FirstEpoch-1), zero[:], zero[:],
		terms, terms, terms, number(1), ref, number(0), number(0), number(0))
}

// N returns the number of auditors.
func (g *Genesis) N() int { return len(g.Charter.Roster) }

// F returns how many auditors may be faulty.
func (g *Genesis) F() int { return (g.N() - 1) / 3 }

// Quorum returns the least count above two-thirds of the auditors.
func (g *Genesis) Quorum() int { return 2*g.N()/3 + 1 }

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

// AnswerTime returns how long a provider has to answer.
func (g *Genesis) AnswerTime() time.Duration {
	return time.Duration(g.Charter.Params["answer_ms"]) * time.Millisecond
}
