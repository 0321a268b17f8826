package names

import (
	slashed "path"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// An edit writes whole nodes, so its packs also have the paths that sort next to those that it changed. A snapshot
// says in which stretches its changes lie. If its pack is lost, all other paths are read from the snapshot before.

// maxStretches is how many one Update begins. The last grows to hold whatever follows.
const maxStretches = 8

var changedField = wire.Optional(snapshotFields, 3, "changed paths",
	func(all []nametree.Stretch, w *wire.Writer) {
		writeList(w, all, func(s nametree.Stretch) { writeText(w, s.First); writeText(w, s.End) })
	},
	func(r *wire.Reader) []nametree.Stretch {
		return readList(r, func() nametree.Stretch { return nametree.Stretch{First: readText(r), End: readText(r)} })
	})

// changes follows the paths that an edit puts.
type changes struct {
	stretches []nametree.Stretch
	// upTo is the tree that they account for. The edit has another if it has been changed other than by Update.
	upTo nametree.Ref
}

// cover adds a path to the stretches of one Update. It follows all that they have.
func cover(stretches []nametree.Stretch, path string) []nametree.Stretch {
	last := len(stretches) - 1
	if last < 0 || last+1 < maxStretches && !strings.HasPrefix(path, slashed.Dir(stretches[last].First)+"/") {
		return append(stretches, nametree.Stretch{First: path, End: path + "\x00"})
	}
	stretches[last].End = path + "\x00"
	return stretches
}

// withEarlier returns the tree of the snapshot at an index, which turns to those before it for what a damaged node has.
func withEarlier(paths nametree.Tree, history []Snapshot, i int) nametree.Tree {
	tree := paths.At(history[i].paths)
	tree.Before = func() (nametree.Tree, []nametree.Stretch, bool) {
		changed, known := changedField.Get(history[i].fields)
		if i == 0 {
			return paths.At(nametree.Ref{}), changed, known
		}
		return withEarlier(paths, history, i-1), changed, known || history[i].paths == history[i-1].paths
	}
	return tree
}

// refill puts back the paths of a stretch that CutLost has taken out, as far as earlier snapshots still have them. It returns the stretches that stay lost.
func (e *Edit) refill(cut nametree.Stretch) (lost []nametree.Stretch, err error) {
	history := e.from.current.snapshots
	old := withEarlier(e.from.paths, history, len(history)-1)
	old.Damaged = func(node *nametree.NodeError) { lost = append(lost, node.Lost) }
	root, err := e.paths().Edit(e.log.append, func(put func(string, []byte) error) error { return old.ScanStretch(cut, put) })
	if err == nil {
		e.snapshot.paths = root
	}
	return lost, err
}
