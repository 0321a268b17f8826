package trialsim

import (
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Provider is how one behaves towards honest auditors. The zero value is a perfect daemon with a home of its own.
// Unless it says otherwise it takes connections, and every failure is a silence, which takes longest to find.
// A hung disk, or serving only liars, is a Drop of 1.
type Provider struct {
	// It drops this share of reads from From on. If For is set it stops after that time, and begins again each Every.
	Drop             float64
	From, For, Every time.Duration
	// Off has the machine take no connection while it drops all reads. Closed has it refuse them, as when only the daemon has died.
	Off, Closed bool
	// Relayed keeps auditors from knocking.
	Relayed bool
	// Room is how many reads a second it can answer, if that is limited. Further ones queue.
	Room float64
	// Rate is the limit on trial reads a second that it states, if any.
	Rate uint32
	// Refuses has it drop a read that would queue for a second, as a limit on requests does.
	Refuses bool
	// Lying has it provoke false alarms. In each slot it fails 2% of the auditors, drops half of the
	// reads of another 2%, and answers a fifth of them only just in time.
	Lying bool
	// Unreached is how many honest auditors have no route to it.
	Unreached uint8
	Failed    bool // by the verdict
	Stock     bool
	// Sibling is its place among the machines of its home, which have consecutive IDs.
	Sibling uint8
	// Machine, unless 0, is the number of the one in Config.Machines that serves it, counted from 1.
	Machine uint16
}

// bad reports whether liars cover for the provider. They slander all others.
func (p *Provider) bad() bool { return p.Drop >= 0.1 || p.Lying }

func (p *Provider) faulty(now time.Duration) bool {
	since := now - p.From
	if p.Every > 0 {
		since %= p.Every
	}
	return now >= p.From && (p.For == 0 || since < p.For)
}

func (w *World) listing(id mesh.ProviderID) trial.Provider {
	p := &w.Providers[id]
	listed := trial.Provider{Home: uint64(id) - uint64(p.Sibling), Bytes: trial.DaemonBytes, Rate: p.Rate, Direct: !p.Relayed}
	if p.Machine > 0 {
		listed.Host = ^uint64(id)
	}
	if p.Stock {
		listed.Bytes = trial.StockBytes
	}
	return listed
}

// reply returns whether a provider answers an auditor's read, and after how long.
func (a *auditor) reply(r trial.Read) (bool, time.Duration) {
	w, id := a.world, r.Provider
	p, took := &w.Providers[id], tick*time.Duration(1+a.rand.IntN(4))
	if p.Lying {
		switch lot := rand.NewPCG(w.Seed+uint64(w.Now/slot), uint64(id)<<32|uint64(a.id)).Uint64() % 100; {
		case lot < 4:
			return lot >= 2 && a.rand.IntN(2) == 0, took
		case lot < 24:
			return true, answer - 5*tick
		}
	}
	dropped := p.Drop > 0 && (!r.Knock || p.Off || p.Closed) && p.faulty(w.Now) && a.rand.Float64() < p.Drop
	return !dropped && int(a.id) < w.Auditors-int(p.Unreached), took
}
