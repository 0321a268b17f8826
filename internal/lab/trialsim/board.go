package trialsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/lab/bulletinsim"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A board turns findings into bulletins.
type board interface {
	find(honest int, changes []bulletin.Entry)
	// newest lets a tick pass, and returns the list that every honest auditor then has, if that is new.
	newest() ([]bulletin.Entry, bool)
}

func suspendAt(auditors int) int { return (auditors + 1) / 2 }
func liftUnder(auditors int) int { return max((auditors-1)/3+1, 13*auditors/30) }

// count is a model of agreement. It counts once a second, and publishes a second later.
type count struct {
	*World
	said    [][]bulletin.Reason // by honest auditor and provider
	votes   [][bulletin.Answering + 1]int
	listed  []bool
	counted []bulletin.Entry
	shown   []bulletin.Entry
}

func newCount(w *World) *count {
	c := &count{World: w, votes: make([][bulletin.Answering + 1]int, len(w.Providers)), listed: make([]bool, len(w.Providers))}
	for range w.honest {
		c.said = append(c.said, make([]bulletin.Reason, len(w.Providers)))
	}
	return c
}

func (c *count) find(honest int, changes []bulletin.Entry) {
	for _, e := range changes {
		c.votes[e.Provider][c.said[honest][e.Provider]]--
		c.votes[e.Provider][e.Reason]++
		c.said[honest][e.Provider] = e.Reason
	}
}

func (c *count) newest() ([]bulletin.Entry, bool) {
	if c.Now%time.Second != 0 {
		return nil, false
	}
	changed := !slices.Equal(c.shown, c.counted)
	c.shown, c.counted = c.counted, nil
	for id, v := range c.votes {
		votes, reason := v[bulletin.Down]+v[bulletin.Flaky], bulletin.Down
		if v[bulletin.Flaky] > v[bulletin.Down] {
			reason = bulletin.Flaky
		}
		if p := &c.Providers[id]; p.Failed {
			votes, reason = v[bulletin.Answering], bulletin.Answering
		} else if !p.bad() || !p.faulty(c.Now) && p.Every == 0 {
			votes += c.Liars
		}
		if c.listed[id] = votes >= suspendAt(c.Auditors) || c.listed[id] && votes >= liftUnder(c.Auditors); c.listed[id] {
			c.counted = append(c.counted, bulletin.Entry{Provider: mesh.ProviderID(id), Reason: reason})
		}
	}
	return c.shown, changed
}

// agreement is the real machines, among liars that use every turn to propose.
type agreement struct {
	*bulletinsim.World
	shown bulletin.List
}

func newAgreement(w *World) *agreement {
	a := &agreement{World: bulletinsim.New(bulletinsim.Config{
		Seed: w.Seed, Auditors: w.Auditors, Liars: w.Liars, Providers: len(w.Providers), Attack: bulletinsim.Attack{Propose: true}, OneWay: tick,
	})}
	a.Run(time.Minute) // until none counts as just started
	return a
}

func (a *agreement) find(honest int, changes []bulletin.Entry) { a.Find(a.Honest[honest], changes...) }

func (a *agreement) newest() ([]bulletin.Entry, bool) {
	a.Run(tick)
	last := slices.MinFunc(a.Honest, func(x, y *bulletinsim.Auditor) int { return cmp.Compare(x.Newest.Head.Millis, y.Newest.Head.Millis) })
	if last.Newest.List.Commitment() == a.shown.Commitment() {
		return nil, false
	}
	a.shown = last.Newest.List
	return a.shown.Entries(), true
}
