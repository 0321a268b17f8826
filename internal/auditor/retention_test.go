package auditor

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// shelved returns a mesh that publishes into the folder of a node, which keeps two epochs.
func shelved(t *testing.T) (*publishtest.Mesh, *node) {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(6, 3, 2)))
	schedule := m.Genesis.Schedule
	cfg := Config{Genesis: m.Genesis, DataDir: t.TempDir(), Keep: 2 * schedule.EpochLength(), Log: slog.New(slog.DiscardHandler)}
	m.Published = must(publish.Open(cfg.DataDir+"/"+PublicDir, m.Genesis, 0))
	n := newNode(cfg, Seams{Now: func() time.Time { return schedule.Cutoff(m.Last.Epoch) }}, newMetrics())
	n.catalog, n.pool = m.Store, remote.New(m.Genesis, remote.Options{})
	return m, n
}

func TestDowntimeAgesVerdictsThoughAJumpOfTheClocksDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile publishtest.Epoch
		oldest    mesh.Epoch
	}{
		"the others audited":      {publishtest.Epoch{}, 7},
		"the epochs took no time": {publishtest.Epoch{Silent: []mesh.AuditorID{0, 1, 2, 3}}, 1},
	} {
		m, n := shelved(t)
		m.Close(publishtest.Epoch{})
		must(0, os.WriteFile(n.cfg.DataDir+"/"+reckoningFile, must(n.schedule.Cutoff(1).MarshalText()), 0o600))
		for range 8 {
			m.Close(c.meanwhile)
		}
		n.shelf = must(n.openShelf())
		n.openHistory(n.pool)
		once, cancel := context.WithCancel(t.Context())
		cancel()
		n.keepRetention(once)
		if kept := must(n.shelf.Stored()); kept[0] != c.oldest || n.history.oldestKept() != 7 {
			t.Errorf("%s: it keeps %v, and would fetch from %d", name, kept, n.history.oldestKept())
		}
	}
}

func TestTheScrubFindsADamagedHandoverBehindAnother(t *testing.T) {
	m, n := shelved(t)
	for range 2 {
		m.SetParams(t, func(p *mesh.Params) { p.CheatEpochs++ })
		for range 5 {
			m.Close(publishtest.Epoch{})
		}
	}
	n.shelf = must(n.openShelf())
	n.openHistory(n.pool)
	handovers := slices.DeleteFunc(must(n.shelf.Stored()), func(e mesh.Epoch) bool { return e >= n.history.oldestKept() })
	for _, e := range handovers {
		head := must(os.ReadFile(n.shelf.Path(layout.Head(e))))
		head[len(head)-40] ^= 1
		must(0, os.WriteFile(n.shelf.Path(layout.Head(e)), head, 0))
	}
	n.history.scrub(t.Context())
	if left := slices.DeleteFunc(slices.Clone(handovers), func(e mesh.Epoch) bool { return !n.shelf.Has(layout.Head(e)) }); len(handovers) != 2 || len(left) > 0 {
		t.Errorf("of the damaged handovers %v, %v are still served", handovers, left)
	}
}

func TestAReckoningThatACrashLeftUnfinishedIsRemoved(t *testing.T) {
	_, n := shelved(t)
	left := n.cfg.DataDir + "/." + reckoningFile + "123"
	must(0, os.WriteFile(left, nil, 0o600))
	must(n.openShelf())
	if _, err := os.Stat(left); err == nil {
		t.Error("it is still there")
	}
}
