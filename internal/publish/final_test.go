package publish_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestNoOtherRootIsStoredOverACertifiedHead(t *testing.T) {
	m := newMesh(t, 1)
	twin := publishtest.New(t, m.Mesh)
	rival := twin.Close(publishtest.Epoch{Silent: []mesh.AuditorID{0}})
	d := m.Published
	table := must(os.ReadFile(d.Path(layout.Table(1))))
	refuses := func() {
		t.Helper()
		for name, err := range map[string]error{
			"Publish": errors.Join(d.Stage(twin.Last), d.Publish(rival)),
			"Mend":    d.Mend(rival, twin.Last, nil),
			"AddPath": d.AddPath(&verdict.Path{Handovers: []*verdict.Head{rival}}),
		} {
			if !errors.Is(err, publish.ErrRival) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	}
	if refuses(); !bytes.Equal(must(os.ReadFile(d.Path(layout.Table(1)))), table) {
		t.Error("the table changed")
	}
	must(0, d.Withdraw(1, layout.Table(1)))
	refuses()
}

func TestAnEpochStaysFinalWhileAnyCopyOfItsHeadIsLeft(t *testing.T) {
	for name, spoil := range map[string]func(*publish.Dir) error{
		"no table":  func(d *publish.Dir) error { return os.Remove(d.Path(layout.Table(2))) },
		"withdrawn": func(d *publish.Dir) error { return d.Withdraw(2, layout.Table(2)) },
		"no folder": func(d *publish.Dir) error { return os.RemoveAll(d.Path(layout.Epoch(2))) },
	} {
		m := newMesh(t, 2)
		must(0, spoil(m.Published))
		for range 2 {
			if d := must(publish.Open(m.Root, m.Genesis, 0)); d.Latest().Epoch != 1 || d.Final() != 2 {
				t.Errorf("%s: it serves epoch %d, and takes %d for final", name, d.Latest().Epoch, d.Final())
			}
		}
	}
}
