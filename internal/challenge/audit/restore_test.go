package audit

import (
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// badBackup is a provider's first copy, which is lost, comes back with one bad chunk, and then whole.
type badBackup struct {
	*rig
	item  mesh.ItemID
	stage atomic.Int32
}

const (
	copyGone = iota
	copyDamaged
	copyWhole
)

// withBadBackup runs a test from the verdict that marks the copy lost. Seat 6 has the given edit.
func withBadBackup(t *testing.T, size uint64, edit func(*batch.Body), test func(*badBackup)) {
	m := rigMesh(t, 1, 200, 10)
	m.items[0].Size = size
	m.Mesh = catalogtest.Found(t, m.Mesh.Mesh, catalogtest.WithJobs(catalogtest.Providers(1)), m.items)
	onRig(t, m, func(r *rig) {
		b, bad := &badBackup{rig: r, item: r.items[0].ID}, size*3/5
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Length > content.GroupSize {
				r.t.Errorf("a download of %d bytes", t.Length)
			}
			stage := b.stage.Load()
			return outcomeIf(t.Item == b.item && (stage == copyGone || stage == copyDamaged && t.Offset <= bad && bad < t.Offset+t.Length), mesh.BadData)
		}
		tips := new(exam.Tips)
		_ = tips.Damaged(batch.Claim{Kind: batch.Lost, Item: b.item, Chunks: 1})
		r.adjust = func(seat int, c *Config) {
			if c.Tips = tips; seat == 6 && edit != nil {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) { edit(body) }
			}
		}
		r.startAll()
		if r.verdict(); !b.lost() {
			r.t.Fatal("the loss was not found")
		}
		test(b)
	})
}

func (b *badBackup) lost() bool { return b.state.Loss(0, b.item) != nil }

// wantRestoredOnceWhole mends the copy, and allows two verdicts for restoring it.
func (b *badBackup) wantRestoredOnceWhole(size uint64) {
	b.stage.Store(copyWhole)
	if size > docket.ReadWhole {
		b.relist(b.item)
	}
	b.verdict()
	if b.verdict(); b.lost() {
		b.t.Errorf("a whole copy of %d bytes stays lost", size)
	}
}

func TestACopyThatIsDamagedInTheMiddleIsNotRestored(t *testing.T) {
	for _, size := range []uint64{content.GroupSize, content.GroupSize + 1, 4 << 20, 200 << 20} {
		withBadBackup(t, size, nil, func(b *badBackup) {
			b.stage.Store(copyDamaged)
			for range 3 {
				if b.verdict(); !b.lost() {
					b.t.Fatalf("verdict %d restores a damaged copy of %d bytes", b.table.Epoch, size)
				}
			}
			b.wantRestoredOnceWhole(size)
		})
	}
}

// A download fills a slow line, and a daemon past its monthly limit refuses it. The rig reports any.
func TestACopyIsRestoredWithoutADownload(t *testing.T) {
	for _, size := range []uint64{content.GroupSize, 100_000, 4 << 20, 200 << 20} {
		withBadBackup(t, size, nil, func(b *badBackup) { b.wantRestoredOnceWhole(size) })
	}
}

// passesByALie returns in how many of four verdicts a damaged copy passes that a liar claims restored.
func passesByALie(t *testing.T, size uint64) (passed int) {
	var claim atomic.Pointer[batch.Claim]
	lie := func(body *batch.Body) {
		if c := claim.Swap(nil); c != nil {
			body.Claims = []batch.Claim{*c}
		}
	}
	withBadBackup(t, size, lie, func(b *badBackup) {
		claim.Store(new(docket.ClaimOn(batch.Restored, b.state.Loss(0, b.item).Target)))
		b.stage.Store(copyDamaged)
		for range 4 {
			if b.verdict(); !b.lost() {
				passed++
			}
		}
	})
	return passed
}

func TestALiarCannotRestoreADamagedCopy(t *testing.T) {
	for _, size := range []uint64{content.GroupSize, content.GroupSize + 1, 4 << 20, 200 << 20} {
		if passed := passesByALie(t, size); passed > 0 {
			t.Errorf("one of %d bytes passes in %d verdicts", size, passed)
		}
	}
}

func TestADaemonsWordOfAWholeReadClearsNoDamage(t *testing.T) {
	withBadBackup(t, 1<<40, nil, func(b *badBackup) {
		b.stage.Store(copyDamaged)
		for range 3 {
			b.withdraw(b.item)
			if b.verdict(); !b.lost() {
				b.t.Fatalf("verdict %d restores the copy", b.table.Epoch)
			}
		}
	})
}
