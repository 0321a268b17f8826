package format

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Auditor is one seat of a roster.
type Auditor struct {
	ID              int
	Name, Peer, URL string
	Keys            struct{ Sign, VRF, BLS, Possession Hex }
}

// Charter says who audits an epoch, and under which parameters.
type Charter struct {
	Archive Hex
	Roster  []Auditor
	Params  map[string]int
	Clients []struct {
		Name string
		Key  Hex
	}
	Fields Hex // in a genesis file: the tagged fields other than the parameters

	hash Hash
	keys []bls.G2
}

var paramOrder = []string{
	"rules", "answer_ms", "min_runs", "placements_per_run", "contest_extra", "batch_providers", "copy_epochs",
	"rerun_percent", "job_reward_percent", "cheat_epochs", "job_ms", "job_memory_bytes", "job_input_bytes",
	"job_output_bytes", "job_module_bytes",
}

// N returns the number of auditors.
func (c *Charter) N() int { return len(c.Roster) }

// F returns how many auditors may be faulty.
func (c *Charter) F() int { return (c.N() - 1) / 3 }

// Quorum returns the least count above two-thirds of the auditors.
func (c *Charter) Quorum() int { return 2*c.N()/3 + 1 }

// Link returns how many auditors must be in touch for a read to count, and must report for a pass to be verified.
func (c *Charter) Link() int { return min(3*c.N()/5+1, c.Quorum()) }

// Verifies reports whether the scoring rules are of version 3 or later, which asks for that much evidence.
func (c *Charter) Verifies() bool { return c.Params["rules"] >= 3 }

// Fifth reports whether they are of version 5 or later.
func (c *Charter) Fifth() bool { return c.Params["rules"] >= 5 }

// Sixth reports whether they are of version 6 or later.
func (c *Charter) Sixth() bool { return c.Params["rules"] >= 6 }

// TakesStatements reports whether daemons say which copies they do not serve, and give no answer for those.
func (c *Charter) TakesStatements() bool { return c.Params["rules"] >= firstTaggedRules }

// version returns that of the charter's format.
func (c *Charter) version() int {
	if c.Params["rules"] >= firstTaggedRules {
		return 2
	}
	return 1
}

// Revised reports whether they are of version 4 or later.
func (c *Charter) Revised() bool { return c.Params["rules"] >= 4 }

// AnswerTime returns how long a provider has to answer.
func (c *Charter) AnswerTime() time.Duration {
	return time.Duration(c.Params["answer_ms"]) * time.Millisecond
}

// Tolerance returns how late an auditor of a test mesh may be before its reads stop counting.
func (c *Charter) Tolerance() time.Duration {
	return max(c.AnswerTime()/5, min(c.AnswerTime()/2, 150*time.Millisecond))
}

// Seat returns the place of an auditor's ID on the roster, or -1.
func (c *Charter) Seat(id int) int {
	return slices.IndexFunc(c.Roster, func(a Auditor) bool { return a.ID == id })
}

func (c *Charter) encode() ([]byte, error) {
	parts := [][]byte{number(c.version()), c.Archive, number(len(c.Roster))}
	for _, a := range c.Roster {
		parts = append(parts, number(a.ID), text(a.Name), text(a.Peer), text(a.URL), a.Keys.Sign, a.Keys.VRF, a.Keys.BLS, a.Keys.Possession)
	}
	if c.version() == 1 {
		parts = append(parts, number(len(paramOrder)))
		for _, name := range paramOrder {
			parts = append(parts, number(c.Params[name]))
		}
	}
	parts = append(parts, number(len(c.Clients)))
	for _, client := range c.Clients {
		parts = append(parts, text(client.Name), client.Key)
	}
	if c.version() == 1 {
		return slices.Concat(parts...), nil
	}
	all, r := fields{}, &reader{data: c.Fields}
	if r.left() > 0 {
		all = r.fields(knownInCharter)
	}
	for i, name := range paramOrder {
		if c.Params[name] > 0 {
			all[requiredTag(i+1)] = number(c.Params[name])
		}
	}
	return slices.Concat(append(parts, all.encode())...), r.end()
}

// decodeCharter leaves out the clients, which no check uses.
func decodeCharter(file []byte) (*Charter, error) {
	r := &reader{data: file}
	version := r.int()
	c := &Charter{Archive: r.take(32), Params: map[string]int{}}
	for range r.upTo(2048) {
		a := Auditor{ID: r.int(), Name: r.text(), Peer: r.text(), URL: r.text()}
		a.Keys.Sign, a.Keys.VRF, a.Keys.BLS, a.Keys.Possession = r.take(32), r.take(32), r.take(96), r.take(48)
		c.Roster = append(c.Roster, a)
	}
	if version == 1 {
		for i := range r.upTo(len(paramOrder)) {
			c.Params[paramOrder[i]] = r.int()
		}
	}
	for range r.count() {
		_, _ = r.text(), r.take(32)
	}
	if version == 2 {
		all := r.fields(knownInCharter)
		for i, name := range paramOrder {
			c.Params[name] = r.numberField(all, i+1)
		}
	}
	if version != c.version() {
		r.refuse("a charter of version %d with rules %d", version, c.Params["rules"])
	}
	return c, r.end()
}

// prepare names a charter by its encoding, and reads its keys.
func (c *Charter) prepare(encoded []byte) error {
	c.hash, c.keys = Sum("charter", encoded), make([]bls.G2, c.N())
	for seat, a := range c.Roster {
		if len(a.Keys.Sign) != ed25519.PublicKeySize || c.keys[seat].SetBytes(a.Keys.BLS) != nil {
			return fmt.Errorf("seat %d has a false key", seat)
		}
	}
	return nil
}

// Learn adds a charter, as a server gives it, to those that heads may name. That a
// head names the right one is for the caller to check, by the terms of the head before.
func (g *Genesis) Learn(file []byte) error {
	if g.Known(Sum("charter", file)) != nil {
		return nil
	}
	c, err := decodeCharter(file)
	if err == nil {
		err = c.prepare(file)
	}
	if err == nil {
		g.charters.LoadOrStore(c.hash, c)
	}
	return err
}

// Known returns the charter with a hash, or nil if it has not been learnt.
func (g *Genesis) Known(hash Hash) *Charter {
	stored, _ := g.charters.Load(hash)
	c, _ := stored.(*Charter)
	return c
}
