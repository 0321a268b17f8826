package archivecmd

import (
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// Provider 1 always holds one item. Its copy of another comes and goes, while it passes, fails or is not verified.
func TestACopyIsProvedByEighteenEpochsInWhichItsHolderPassedWithIt(t *testing.T) {
	const needed, randomEpochs = 18, 30
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		other := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
		item := catalog.Item{ID: mesh.ItemID{2}, Size: 1, Holders: other.Holders[:1]}
		m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(2), []catalog.Item{other, item}))
		server := httptest.NewServer(m.Handler())
		t.Cleanup(server.Close)
		c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{server.URL}, OnlyServers: true, Now: func() time.Time {
			return m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Second)
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		w := &verdictWatch{cmd: new(cobra.Command), client: c, archive: &archive.Archive{Dir: t.TempDir(), Genesis: m.Genesis}}
		w.cmd.SetContext(t.Context())

		var listedIn uint64 // the change that listed the copy, or 0
		passes, proved := 0, false
		for n := range randomEpochs + needed + 3 { // a change is adopted, and takes force two epochs later
			calm := n >= randomEpochs
			if listedIn == 0 && (calm || random.IntN(3) == 0) {
				item.Holders, listedIn = other.Holders, m.Store.Head().Seq+1
				m.Change(t, catalog.Draft{Items: catalog.Sorted(item)})
			} else if listedIn != 0 && !calm && random.IntN(20) == 0 {
				item.Holders, listedIn, passes = other.Holders[:1], 0, 0
				m.Change(t, catalog.Draft{Items: catalog.Sorted(item)})
			}
			var epoch publishtest.Epoch
			if fault := random.IntN(10); !calm && fault < 2 {
				epoch.Silent = []mesh.AuditorID{1, 2, 3}
			} else if !calm && fault == 2 {
				epoch.Outcome = func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
					return []mesh.Outcome{mesh.Pass, mesh.NoAnswer}[target.Provider]
				}
			}
			m.Close(epoch)

			v, err := c.Latest(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			h, err := w.read(v)
			if err != nil {
				t.Fatal(err)
			}
			if row := h.Row(1); listedIn != 0 && m.Last.Plan >= listedIn && row.Verified() && row.Standing.Passes() {
				passes++
			}
			audited, err := h.Audited(m.Store, []catalog.Item{item})
			if proved = slices.Contains(audited[item.ID], 1); err != nil || proved && passes < needed {
				t.Fatalf("seed %d, epoch %d: the copy is proved after %d passes (%v)", seed, v.Epoch, passes, err)
			}
		}
		if !proved {
			t.Errorf("seed %d: the copy is not proved after %d passes", seed, passes)
		}
	}
}
