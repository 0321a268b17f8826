package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The reports are those of a firewall before all auditors but one. See journal/bugs/providers/firewall-admits-only-peers.md.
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

// Limit (delay): A lost copy of over 16 KiB that is put back at a stock server, or at a daemon without its key,
// stays "lost" and unpaid although it is intact.
// To avoid it: Run `repair`, which reads or replaces it.
func TestLimitACopyThatIsPutBackStaysLost(t *testing.T) {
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

// Its peers answer every probe, so its link holds. See journal/bugs/auditors/slight-refusals.md.
//
// Limit (faults): An honest auditor blames sound providers for trouble of its own that its probes do not show,
// such as loss on some routes, or a resolver that denies real names. It counts towards `f`, so with `f` liars those providers fail.
func TestLimitAnAuditorBlamesAProviderForItsOwnBadRoute(t *testing.T) {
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
