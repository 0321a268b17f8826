package names

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnEarlierReleasesDropOfAnEmptyFileKeepsNoOtherOut(t *testing.T) {
	converted := Snapshot{takenDown: []mesh.ItemID{{1}, catalog.EmptyItem}}
	h := &head{snapshots: []Snapshot{converted, {Number: 1}}}
	if gone := h.takenDown(); !gone[mesh.ItemID{1}] || gone[catalog.EmptyItem] {
		t.Errorf("after the conversion, these stay dropped: %v", gone)
	}
	h.snapshots[1].takenDown = []mesh.ItemID{catalog.EmptyItem}
	if !h.takenDown()[catalog.EmptyItem] {
		t.Error("a later drop by the ID does not count")
	}
}
