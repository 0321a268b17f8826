package audit

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// failChecks makes every auditor's checks fail when fails says so. Even providers have names.
func (r *rig) failChecks(fails func(link.Check) bool) {
	r.adjust = func(_ int, c *Config) {
		c.Zone = func(url string) string {
			if strings.ContainsAny(url, "02468") {
				return "example"
			}
			return ""
		}
		c.Peers.(*rigPeers).check = func(c link.Check) link.Result {
			if fails(c) {
				return link.Late
			}
			return link.Passed
		}
	}
}

func (r *rig) during(first, last mesh.Epoch) bool {
	return !r.now().Before(r.at(first, 0)) && r.now().Before(r.at(last+1, 0))
}

func TestAuditorsThatCanOpenNoConnectionFailNobodyAndRecover(t *testing.T) {
	withRig(t, 4, 5, 30, func(r *rig) {
		r.failChecks(func(c link.Check) bool { return c.Peer != nil && r.during(2, 3) })
		r.answer = func(int, batch.Target) mesh.Outcome { return outcomeIf(r.during(2, 3), mesh.NoAnswer) }
		r.startAll()
		r.verdict()
		r.verdict()
		r.expectNoFailures(2)
		if h := r.runners[0].Health(); !h.NoConnections || h.Share > 0.1 || r.runners[0].Stats().Skipped == 0 {
			r.t.Errorf("its health is %+v", h)
		}
		r.verdict()
		r.expectNoFailures(3)
		r.verdict()
		r.verdict()
		if r.expectFailed(); r.rows[0].Unverified || r.runners[0].Health().Share < 1 {
			r.t.Errorf("two epochs later a row is %+v, and an auditor's health %+v", r.rows[0], r.runners[0].Health())
		}
	})
}

// Provider 0's name is not cached, 2's is, and 3 is dead.
func TestABrokenResolverVoidsPassesAndFailuresOfNamesAndNoOtherRead(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.failChecks(func(c link.Check) bool { return c.Zone != "" && r.during(2, 2) })
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.during(2, 2) && r.now().Before(r.at(3, 0).Add(-rigAnswer)) || t.Provider == 3, mesh.NoAnswer)
		}
		r.startAll()
		r.until(2, 5)
		if got := r.runners[0].Health().Unresolved; len(got) != 1 {
			r.t.Errorf("it reports the zones %q", got)
		}
		r.verdict()
		r.verdict()
		r.expectFailed(3)
		if !r.rows[0].Unverified || r.rows[1].Unverified || !r.rows[2].Unverified || r.rows[0].Accusers > 0 {
			r.t.Errorf("the rows are %+v", r.rows)
		}
		r.verdict()
		if r.expectFailed(3); r.rows[0].Unverified {
			r.t.Errorf("an epoch later the row is %+v", r.rows[0])
		}
	})
}

func TestAMissingCopyIsMarkedWhileTheResolverIsDownIfItsNameIsCached(t *testing.T) {
	withRig(t, 4, 60, 43, func(r *rig) {
		lost := r.items[0]
		r.failChecks(func(c link.Check) bool { return c.Zone != "" })
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == lost.ID, mesh.BadData) }
		r.startAll()
		r.verdict()
		r.verdict()
		if len(r.state.Placements) != 1 || r.state.Loss(0, lost.ID) == nil || r.rows[0].Challenges > 0 {
			r.t.Errorf("the verdict has %+v, and the row %+v", r.state.Placements, r.rows[0])
		}
	})
}

func TestTheOnlyNameOfAMeshFailsOnceItsNameServerIsDead(t *testing.T) {
	withRig(t, 2, 5, 5, func(r *rig) {
		r.failChecks(func(link.Check) bool { return false })
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.during(2, 2), mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		if r.verdict(); !r.rows[0].ProvenFailed() {
			r.t.Errorf("the row is %+v", r.rows[0])
		}
	})
}

// Auditor 0 is behind a firewall in epoch 2. In epoch 4, three of the four providers die.
func TestAnAuditorKnowsThatItIsCutOffOnlyIfItsPeersReachWhatItCannot(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(seat == 0 && r.during(2, 2) || t.Provider > 0 && r.now().After(r.at(4, 3)), mesh.NoAnswer)
		}
		r.startAll()
		for epoch := mesh.Epoch(1); epoch <= 4; epoch++ {
			for slot := 3.0; slot < 10; slot++ {
				r.until(epoch, slot)
				for seat, runner := range r.runners {
					if got := runner.Stats().CutOff; got != (seat == 0 && epoch == 2) {
						r.t.Fatalf("in slot %v of epoch %d, auditor %d is cut off: %v", slot, epoch, seat, got)
					}
				}
			}
			r.verdict()
		}
		if r.expectFailed(1, 2, 3); r.rows[1].Disputed {
			r.t.Error("a dead provider is only disputed")
		}
	})
}

// All but f auditors, or all but one, reach only their peers for a time. Provider 3 is really dead.
func TestAFirewallAtMostAuditorsProvesNoFailureOfAGoodProvider(t *testing.T) {
	for _, c := range []struct {
		open     int
		from, to float64 // in slots of epoch 2
	}{{2, 0, 20}, {1, 0, 20}, {2, 3.5, 14.5}, {2, 4.5, 6}} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				blocked := seat >= c.open && !r.now().Before(r.at(2, c.from)) && r.now().Before(r.at(2, c.to))
				return outcomeIf(blocked || t.Provider == 3, mesh.NoAnswer)
			}
			r.startAll()
			for epoch := 1; epoch <= 4; epoch++ {
				r.verdict()
				for _, row := range r.rows {
					if row.ProvenFailed() != (row.ID == 3) {
						r.t.Errorf("%+v: in epoch %d, provider %d fails undisputed: %v", c, epoch, row.ID, row.ProvenFailed())
					}
				}
			}
			r.expectFailed(3)
		})
	}
}

// Two liars report passes from every provider.
func TestLiarsCannotPassOffDeadProvidersAsAFirewallWhileOneIsAlive(t *testing.T) {
	for _, alive := range []mesh.ProviderID{0, 1} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(seat >= 2 && t.Provider >= alive && r.during(2, 2), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			r.verdict()
			for _, row := range r.rows[alive:] {
				if !row.Standing.Failed() || alive > 0 && row.Disputed {
					r.t.Errorf("with %d alive, a dead provider has the row %+v", alive, row)
				}
			}
		})
	}
}

// Every probe passes, and the reports are those of providers that have all died.
// See journal/bugs/providers/firewall-admits-only-peers.md.
//
// Limit (reports): A firewall that lets peers through and blocks providers fails them undisputed if every auditor is behind it.
// So it does if all but `f` are, and it lets some provider through or lasts for less than a slot. The reports are those of dead or flaky providers.
// To avoid it: Put auditors in several networks, and change their firewalls a few at a time.
func TestLimitAFirewallThatLooksLikeDeadProvidersFailsThem(t *testing.T) {
	for _, blocks := range []func(seat int, p mesh.ProviderID) bool{
		func(int, mesh.ProviderID) bool { return true },
		func(seat int, p mesh.ProviderID) bool { return seat >= 2 && p > 0 },
	} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(blocks(seat, t.Provider) && r.during(2, 2), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			r.verdict()
			for _, row := range r.rows {
				if blocks(2, row.ID) && !row.ProvenFailed() {
					r.t.Errorf("the known bug did not show: provider %d does not fail undisputed", row.ID)
				}
			}
		})
	}
	// Whether a brief one fails anybody depends on the draws, so it is tried in several slots.
	var shown bool
	for try := 0; try < 30 && !shown; try++ {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				from := 0.6 + float64(try%8)
				blocked := seat >= 2 && !r.now().Before(r.at(2, from)) && r.now().Before(r.at(2, from+0.8))
				return outcomeIf(blocked || t.Provider == 3, mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			r.verdict()
			for _, row := range r.rows[:3] {
				shown = shown || row.ProvenFailed()
			}
		})
	}
	if !shown {
		t.Error("the known bug did not show for a brief firewall")
	}
	if !t.Failed() {
		t.Skip("good providers fail undisputed")
	}
}
