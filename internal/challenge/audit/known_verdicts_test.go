package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The copy has a billion chunks, so that no sample meets its one bad byte.
//
// Known issue (harm): Auditors only sample a copy, so a few wrong bytes pass and are paid for until a whole read meets them. A daemon's scrub or the archive's
// service makes one within 30 days, except at a daemon that says it scrubs and hides what it finds.
// To avoid it: Shorten `--scrub-every` and `--reread-every`.
func TestKnownBugDamageThatNoReadHasMetIsPaidFor(t *testing.T) {
	const size = 1 << 40
	var paid uint64
	m := rigMesh(t, 1, 200, 10)
	m.items[0].Size = size
	m.Mesh = catalogtest.Found(t, m.Mesh.Mesh, catalogtest.Providers(1), m.items)
	onRig(t, m, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Offset == size/2, mesh.BadData) }
		r.startAll()
		for range 3 {
			r.verdict()
		}
		paid = r.rows[0].PassingBytes
	})
	knownbug.Expect(t, paid >= size, "%d bytes are paid for", paid)
}

// Limit (delay): A lost copy of over 16 KiB that is put back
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
