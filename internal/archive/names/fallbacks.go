package names

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// earlierRoots splits head.fallbacks. Those of the history come first, and end with the root of the
// empty tree. The heads of an earlier release have only those of the paths.
func (h *head) earlierRoots() (history, paths []nametree.Ref) {
	end := slices.Index(h.fallbacks, nametree.Ref{})
	return h.fallbacks[:max(end, 0)], h.fallbacks[end+1:]
}

// addFallbacks adds the roots of the head before.
func (h *head) addFallbacks(before *head) {
	history, paths := h.earlierRoots()
	h.fallbacks = slices.Concat(h.lastInEachPack(history, before.history), []nametree.Ref{{}}, h.lastInEachPack(paths, before.paths))
}

// lastInEachPack appends a root to earlier ones, and keeps the last of those that end in each pack.
func (h *head) lastInEachPack(roots []nametree.Ref, root nametree.Ref) (kept []nametree.Ref) {
	if root != (nametree.Ref{}) {
		roots = append(slices.Clip(roots), root)
	}
	var end uint64
	for _, p := range h.packs {
		inside := 0
		for end += p.Size; inside < len(roots) && roots[inside].End() <= end; {
			inside++
		}
		if inside > 0 {
			kept, roots = append(kept, roots[inside-1]), roots[inside:]
		}
	}
	return kept
}

// withEarlier returns the trees of a log at some earlier roots, and then at the newest.
func withEarlier(log nametree.Tree, earlier []nametree.Ref, newest nametree.Ref) (trees []nametree.Tree) {
	for _, root := range earlier {
		trees = append(trees, log.At(root))
	}
	return append(trees, log.At(newest))
}

// afterAllKeys is greater than any absolute path, and any key of a history.
const afterAllKeys = "\xff"

// A stretch is the keys from one to another, with both.
type stretch struct{ from, last string }

func (s stretch) has(key string) bool { return s.from <= key && key <= s.last }

// reaches reports whether the stretch has any key with a prefix.
func (s stretch) reaches(prefix string) bool {
	return s.has(prefix) || strings.HasPrefix(s.from, prefix)
}

// scanVersions is scanReadable for one tree of paths.
func (s stretch) scanVersions(paths nametree.Tree, visit func([]File) error) (unread []stretch, err error) {
	return scanReadable([]nametree.Tree{paths}, s.from, s.last, decoded(visit))
}

// scanReadable visits the records from one key to another in the last of some trees. For the keys
// under a missing or damaged node it goes to the tree before, and it returns those keys.
func scanReadable(trees []nametree.Tree, from, last string, visit func(string, []byte) error) (unread []stretch, err error) {
	for n := len(trees) - 1; n >= 0 && from <= last; {
		var visitErr error
		err := trees[n].Scan(from, func(key string, record []byte) error {
			if key > last {
				return nametree.ErrStop
			}
			from, visitErr = key+"\x00", visit(key, record)
			return visitErr
		})
		gap, isGap := errors.AsType[*nametree.NodeError](err)
		if visitErr != nil || !isGap || !errors.Is(err, nametree.ErrDamaged) {
			return unread, err
		}
		end := min(cmp.Or(gap.Last, last), last)
		if _, err := scanReadable(trees[:n], from, end, visit); err != nil {
			return unread, err
		}
		from, unread = end+"\x00", append(unread, stretch{from, end})
	}
	return unread, nil
}
