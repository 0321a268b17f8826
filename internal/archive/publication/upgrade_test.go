package publication_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAnUpgradeKeepsTheHeadAndLeavesNoFalseItem(t *testing.T) {
	head := idOf("head")
	for name, c := range map[string]struct {
		entries []catalog.Item
		want    mesh.ItemID
	}{
		"nothing published": {},
		"the first set":     {nametree.PointerTo(0, head), head},
		"the second set":    {nametree.PointerTo(1, head), head},
	} {
		founders := meshtest.New(4)
		founders.Genesis.Charter.Params.Rules = 6
		m := catalogtest.Found(t, founders, nil, c.entries)
		before, errBefore := publication.Seen(m.Version)

		d := catalog.Draft{Charter: new(*m.Version.Charter())}
		d.Charter.Params.Rules = 7
		errUpgrade := publication.Upgrade(m.Version, &d)
		after, errAfter := publication.Seen(m.Change(t, d))
		if err := errors.Join(errBefore, errUpgrade, errAfter); err != nil || before != c.want || after != c.want {
			t.Errorf("with %s, the head was %s and is %s: %v", name, before, after, err)
		}
		if left := m.Version.Totals().Items; left != 0 {
			t.Errorf("with %s, %d items are left", name, left)
		}
	}
}

// An earlier release wrote only paths, and no bindings.
func TestThePathsOfAnEarlierReleaseAreBound(t *testing.T) {
	s := &site{t: t}
	root, err := s.tree().Edit(s.store.Append, func(put func(string, []byte) error) error {
		return put("set/a", nametree.PublicFile{ID: idOf("1"), Size: 1}.Encode())
	})
	s.check(err)
	s.state = publication.State{Folders: map[string]string{"set": "/data/set"}, PublicHead: nametree.PublicHead{Root: root}}
	_, whilePublished := s.publish("set", files{"a": "2"}, true)
	s.unpublish("set")
	if _, afterwards := s.publish("set", files{"a": "2"}, true); whilePublished == nil || afterwards == nil {
		t.Errorf("other bytes get %v, and after unpublishing %v", whilePublished, afterwards)
	}
}
