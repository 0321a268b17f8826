package challenge_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var (
	benchItems = flag.Int("items", 300_000, "items in the benchmark's catalog, with a provider for every 300; full scale is 12000000")
	benchDir   = flag.String("keep", "", "folder in which the benchmark's catalog is kept between runs")
)

func benchPlan(b *testing.B) *challenge.Plan {
	dir := *benchDir
	if dir == "" {
		dir = b.TempDir()
	}
	store, err := catalog.Open(dir)
	if err == nil && store.Head().Seq == 0 {
		var m *catalogtest.Mesh
		providers := *benchItems / 300
		if m, err = catalogtest.Build(dir, meshtest.New(300), catalogtest.Providers(providers), catalogtest.Uneven(*benchItems, providers, 3)); err == nil {
			store = m.Store
		}
	}
	if err != nil {
		b.Fatal(err)
	}
	version, err := store.Latest()
	if err != nil {
		b.Fatal(err)
	}
	plan, err := challenge.NewPlan(version, 1)
	if err != nil {
		b.Fatal(err)
	}
	return plan
}

// BenchmarkDraw times what a challenge costs beside its read: the lot, the draw
// and the ticket. Runs come in random order, as their moments do.
func BenchmarkDraw(b *testing.B) {
	plan, data := benchPlan(b), make([]byte, batch.ChunkBytes)
	order := rand.Perm(plan.Runs())
	for _, size := range []int{1, challenge.HandSize} {
		var hand challenge.Hand
		slot := func() {
			seed := challenge.Seed(mesh.Sum("bench", binary.AppendUvarint(nil, rand.Uint64())))
			for runs := range slices.Chunk(order, size) {
				hand.Clear()
				for _, run := range runs {
					plan.Add(&hand, plan.Provider(run), challenge.Cast(seed, run, 0))
				}
				if err := plan.DrawAll(&hand); err != nil {
					b.Fatal(err)
				}
				for i := range runs {
					plan.Ticket(hand.Lot(i), data[:plan.Drawn(&hand, i).Length])
				}
			}
		}
		b.Run(fmt.Sprint("hand=", size), func(b *testing.B) {
			for range 20 { // maps the pages
				slot()
			}
			for b.Loop() {
				slot()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*plan.Runs()), "ns/challenge")
		})
	}
}
