package audit

import (
	"context"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The reports are those of a firewall before all auditors but one. See journal/bug-firewall-admits-only-peers.md.
//
// Known issue (harm): If all providers die at once and one lying auditor vouches for them, they are only disputed.
// They are paid for that time once they pass again.
func TestKnownBugOneLiarGetsProvidersPaidThatAllDieAtOnce(t *testing.T) {
	epochsPaid := func(liars int) (epochs float64) {
		withRig(t, 4, 5, 5, func(rig *rig) {
			r := &payroll{rig: rig}
			r.answer = func(seat int, _ batch.Target) mesh.Outcome {
				return outcomeIf(seat >= liars && r.now().After(r.at(2, 2)) && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			first := r.paid[0] + r.storage[0]
			r.verdict()
			r.verdict()
			epochs = float64(r.paid[0]+r.storage[0]) / float64(first)
		})
		return epochs
	}
	if epochs := epochsPaid(0); epochs > 2.1 {
		t.Fatalf("with no liar, a provider is paid for %.2f epochs of 3", epochs)
	}
	epochs := epochsPaid(1)
	knownbug.Expect(t, epochs > 2.1, "a provider is paid for %.2f epochs of 3", epochs)
}

// Only its carrier tests an admission, and this one does not. See journal/bug-earlier-daemons-admissions-dropped.md.
//
// Known issue (harm): A daemon that is left running after a move gets intact copies marked lost, if the auditor that
// carries its admission lies, or if the four copies that this auditor tests are really lost.
// To avoid it: Stop the old daemon when you move a provider.
func TestKnownBugOneLiarCanCarryAnOldDaemonsAdmissionOfIntactCopies(t *testing.T) {
	m := rigMesh(t, 1, 5, 2)
	m.items[0].Size = docket.ReadWhole + 1
	m.Mesh = catalogtest.Found(t, m.Mesh.Mesh, catalogtest.WithJobs(catalogtest.Providers(1)), m.items)
	var lost int
	onRig(t, m, func(r *rig) {
		r.startAll()
		r.ownUp([]mesh.ItemID{r.items[0].ID})
		for range 3 {
			r.verdict()
		}
		lost = len(r.lostItems())
	})
	knownbug.Expect(t, lost > 0, "%d copies are lost in the third verdict, although the listed address serves every read", lost)
}

// The copy has a billion chunks, so that no sample meets its one bad byte.
//
// Known issue (harm): Auditors only sample a copy, so damage inside it passes until a read meets it, as at a stock
// server or an unscrubbed bucket. A daemon that falsely says that it has read a lost copy whole is paid for it again.
// To avoid it: Run `provider check --full` from time to time.
func TestKnownBugADaemonThatLiesAboutAWholeReadIsPaidForADamagedCopy(t *testing.T) {
	const size = 1 << 40
	var paid uint64
	withBadBackup(t, size, nil, func(b *badBackup) {
		b.stage.Store(copyDamaged)
		b.withdraw(b.item)
		for range 3 {
			b.verdict()
		}
		paid = b.rows[0].PassingBytes
	})
	knownbug.Expect(t, paid >= size, "%d bytes are paid for", paid)
}

// Known issue (harm): A lost copy of over 16 KiB that is put back at a stock server, or at a daemon without its key,
// stays "lost" and unpaid although it is intact.
// To avoid it: Run `repair`, which reads or replaces it.
func TestKnownBugACopyThatIsPutBackStaysLost(t *testing.T) {
	var lost bool
	withBadBackup(t, docket.ReadWhole+1, nil, func(b *badBackup) {
		b.stage.Store(copyWhole)
		for range 3 {
			b.verdict()
		}
		lost = b.lost()
	})
	knownbug.Expect(t, lost, "it is lost three verdicts after it was put back")
}

// Known issue (harm): A job that its provider can finish, and that auditors cannot within three times `job_ms`, is
// never judged. It is paid, even if its result is wrong.
func TestKnownBugAWrongJobThatAuditorsCannotFinishIsPaid(t *testing.T) {
	getsAway := func(endless bool) (free bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.adjust = func(_ int, c *Config) {
				if endless {
					c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) { return job.Digest{}, rerun.ErrEndless }
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			for range docket.Lifetime + 1 {
				r.verdict()
			}
			free = r.paid[0] > 190_000 && !isBarred(rig)
		})
		return free
	}
	if getsAway(false) {
		t.Fatal("it is paid even if auditors finish it")
	}
	knownbug.Expect(t, getsAway(true), "five wrong results are paid, and their provider is not barred")
}

// A hold convicts nobody. See journal/job-pay-waits.md.
//
// Known issue (harm): A cheat that never serves its jobs' inputs is never barred. Its pay is held, but it still gets
// jobs, so clients go on getting wrong results.
// To avoid it: Keep a second copy of any input whose results matter.
func TestKnownBugACheatThatNeverServesItsInputsIsNeverBarred(t *testing.T) {
	var barred bool
	withRig(t, 4, 5, 2, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.FetchInput = refusing(func(*job.Record) bool { return true }) }
		r.startAll()
		for epoch := range mesh.Epoch(2 * docket.Lifetime) {
			r.until(epoch+1, 0.5)
			r.carry(r.jobOnItem(0, int(epoch), job.Digest{2}), 1)
			r.verdict()
		}
		if barred = isBarred(r); !barred && !isHeld(r) {
			r.t.Fatal("no auditor has missed an input")
		}
	})
	knownbug.Expect(t, !barred, "it is not barred after wrong results in %d epochs", 2*docket.Lifetime)
}

// The first re-runs here give no result, which stands for their not being sampled.
//
// Known issue (harm): A cheat is paid for wrong results until one is sampled and voted on. It keeps that pay when it is barred.
func TestKnownBugABarredCheatKeepsItsEarlierPay(t *testing.T) {
	var paid int
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if rec.Epoch == 1 {
					return job.Digest{}, rerun.ErrEndless
				}
				return job.Digest{1}, nil
			}
		}
		r.startAll()
		for epoch := range mesh.Epoch(3) {
			r.until(epoch+1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			r.verdict()
		}
		if paid = r.paid[0]; !isBarred(rig) {
			r.t.Fatal("the cheat is not barred")
		}
	})
	const rounding = 100
	knownbug.Expect(t, paid > rounding, "it keeps %d for wrong results", paid)
}

// Its peers answer every probe, so its link holds. See journal/bug-slight-refusals.md.
//
// Known issue (harm): An honest auditor blames sound providers for trouble of its own that its probes do not show,
// such as loss on some routes, or a resolver that denies real names. It counts towards `f`, so with `f` liars those providers fail.
func TestKnownBugAnAuditorBlamesAProviderForItsOwnBadRoute(t *testing.T) {
	fails := func(badRoute bool) (failed bool) {
		withRig(t, 4, 5, 5, func(r *rig) {
			liars := mesh.Faulty(rigAuditors)
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 0 && (seat < liars || seat == liars && badRoute), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			failed = r.rows[0].Standing.Failed()
		})
		return failed
	}
	if fails(false) {
		t.Fatal("the liars alone fail it")
	}
	knownbug.Expect(t, fails(true), "a sound provider fails")
}
