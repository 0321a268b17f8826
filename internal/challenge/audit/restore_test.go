package audit

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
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
	m.Mesh = catalogtest.Found(t, m.Mesh.Mesh, catalogtest.Providers(1), m.items)
	onRig(t, m, func(r *rig) {
		b, bad := &badBackup{rig: r, item: r.items[0].ID}, size*3/5
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Length > content.MaxRead {
				r.t.Errorf("a read of %d bytes", t.Length)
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

func TestACopyThatIsDamagedInTheMiddleIsNotRestored(t *testing.T) {
	for _, size := range []uint64{4 << 20, 200 << 20} {
		withBadBackup(t, size, nil, func(b *badBackup) {
			b.stage.Store(copyDamaged)
			for range 3 {
				if b.verdict(); !b.lost() {
					b.t.Fatalf("verdict %d restores a damaged copy of %d bytes", b.table.Epoch, size)
				}
			}
			b.stage.Store(copyWhole)
			b.verdict()
			if b.verdict(); b.lost() {
				b.t.Errorf("a whole copy of %d bytes stays lost", size)
			}
		})
	}
}

func TestALiarRestoresADamagedCopyForOneVerdictAtMost(t *testing.T) {
	for size, most := range map[uint64]int{4 << 20: 0, 200 << 20: 1} {
		var claim atomic.Pointer[batch.Claim]
		lie := func(body *batch.Body) {
			if c := claim.Swap(nil); c != nil {
				body.Claims = []batch.Claim{*c}
			}
		}
		withBadBackup(t, size, lie, func(b *badBackup) {
			claim.Store(new(docket.ClaimOn(batch.Restored, b.state.Loss(0, b.item).Target)))
			b.stage.Store(copyDamaged)
			passed := 0
			for range 4 {
				if b.verdict(); !b.lost() {
					passed++
				}
			}
			if passed > most {
				b.t.Errorf("a damaged copy of %d bytes passes in %d verdicts", size, passed)
			}
		})
	}
}

func TestFewAuditorsReadAProvidersLargeCopiesAtOnce(t *testing.T) {
	const auditors = 40
	items := catalogtest.Items(100, 1, 1)
	state := new(docket.State)
	for i := range items {
		if items[i].Size = 200 << 20; i > 0 {
			state.Placements = append(state.Placements, verdict.PlacementRow{
				Target: batch.Target{Item: items[i].ID, Size: items[i].Size, Length: 1}, Lost: true, Confirmers: auditors,
			})
		}
	}
	m := catalogtest.New(t, auditors, catalogtest.Providers(1), items)
	var readers []int
	for seat := range auditors {
		d := NewDesk(setup(m, seat))
		d.learnLosses(1, m.Version.Ref(), state)
		var long []Read // which never end
		for slot := range mesh.Slot(m.Genesis.Schedule.Slots) {
			s, end := must(d.Open(2, slot)), m.Genesis.Schedule.SlotStart(2, slot+1)
			for r, ok := d.NextRead(end); ok; r, ok = d.NextRead(end) {
				if r.Length > content.GroupSize {
					long = append(long, r)
				} else {
					d.FinishRead(r, Answer{Outcome: mesh.Pass})
				}
			}
			d.Close(s)
		}
		readers = append(readers, slices.Repeat([]int{seat}, len(long))...)
	}
	if len(readers) == 0 || len(readers) > 8 || len(slices.Compact(slices.Clone(readers))) != len(readers) {
		t.Errorf("long reads are under way from the seats %v", readers)
	}
}
