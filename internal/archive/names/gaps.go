package names

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A gap is a stretch of paths whose names were given up with their pack. The history keeps it in a key.
// A path in it stays in doubt until it is imported or dropped, or a folder that has the lost names fills the gap.
type gap struct {
	stretch
	lost string // the history key of the snapshot that had the names, or the ID of its head if any path may be concerned
	// opened and filled are numbers of snapshots. Filling a gap adds a second key, in which the latter is not 0.
	opened, filled uint64
	givenUp        moment
}

// gapPrefix is longer than the key of a manifest, which also has the number 0.
var gapPrefix = historyKey(0, []byte("names that were given up with their pack"))

func (g gap) key() string {
	w := wire.Writer{Buf: []byte(gapPrefix)}
	for _, text := range []string{g.lost, g.from, g.last} {
		w.Bytes([]byte(text))
	}
	for _, n := range []uint64{g.givenUp.change, uint64(g.givenUp.clock), g.opened, g.filled} {
		w.Uint(n)
	}
	return string(w.Buf)
}

func decodeGap(key string) (g gap, err error) {
	r := wire.NewReader("gap in the names", []byte(key[len(gapPrefix):]))
	g.lost, g.from, g.last = string(r.Bytes(len(key))), string(r.Bytes(len(key))), string(r.Bytes(len(key)))
	g.givenUp, g.opened, g.filled = moment{r.Uint(), int64(r.Uint())}, r.Uint(), r.Uint()
	return g, r.Close()
}

// noteGaps records the stretches of a snapshot's paths that could not be read.
func (e *Edit) noteGaps(lost string, unread []stretch) {
	now := moment{e.began.Seq, e.archive.Now().UnixNano()}
	for _, s := range unread {
		e.taken = append(e.taken, gap{stretch: s, lost: lost, opened: e.next.number, givenUp: now}.key())
	}
}

// doubtAll records a gap of all paths, for a head that is given up with nothing to show which of them it concerns.
func (e *Edit) doubtAll(head mesh.ItemID) {
	e.noteGaps(string(head[:]), []stretch{{"", afterAllKeys}})
}

// noteLostGaps doubts all paths if a head's own record of gaps cannot be read.
func (e *Edit) noteLostGaps(h *head, log nametree.Tree) error {
	unread, err := scanReadable([]nametree.Tree{log.At(h.history)}, gapPrefix, gapPrefix+afterAllKeys, func(string, []byte) error { return nil })
	if len(unread) > 0 {
		e.doubtAll(h.item.ID)
	}
	return err
}

// takeGaps takes over the gaps that can be read from the last of some histories.
func (e *Edit) takeGaps(histories ...nametree.Tree) error { return e.takeKeys(gapPrefix, histories...) }

// takeKeys takes over the keys with a prefix that can be read from the last of some histories.
func (e *Edit) takeKeys(prefix string, histories ...nametree.Tree) error {
	_, err := scanReadable(histories, prefix, prefix+afterAllKeys, func(key string, _ []byte) error {
		e.taken = append(e.taken, key)
		return nil
	})
	return err
}

// openGaps returns the gaps that the snapshot with a number has, or the newest if that is 0.
func openGaps(history nametree.Tree, number uint64) (open []gap, err error) {
	err = history.ScanPrefix(gapPrefix, func(key string, _ []byte) error {
		switch g, err := decodeGap(key); {
		case err != nil || number != 0 && max(g.opened, g.filled) > number:
			return err
		case g.filled == 0:
			open = append(open, g)
		default:
			g.filled = 0
			open = slices.DeleteFunc(open, func(other gap) bool { return other == g })
		}
		return nil
	})
	return open, err
}

// scopesSince returns those of some scopes whose import or drop began with the gap in its names.
// Either the chain or the clock may show that, since an archive that starts again counts its changes anew.
func (g gap) scopesSince(all []scope) []scope {
	return slices.DeleteFunc(slices.Clone(all), func(s scope) bool {
		return s.number() <= g.opened || s.after.Seq < g.givenUp.change && s.began < g.givenUp.clock
	})
}

// ErrNamesLost means that a folder may lack files, or have old versions of them.
var ErrNamesLost = errors.New("part of the archive's names was lost, so files may be missing or old; import it again, or run 'archive recover' in a backup of the archive's folder")

// CheckWhole returns ErrNamesLost if names at or under an absolute path may have been given up.
func (v View) CheckWhole(path string) error {
	gaps, err := openGaps(v.history, v.number)
	if len(gaps) == 0 || err != nil {
		return err
	}
	all, errScopes := v.scopes()
	versions, err := versionsAt(v.paths, path)
	if err := cmp.Or(err, errScopes); err != nil {
		return err
	}
	isFile, inside := slices.ContainsFunc(finished(versions), File.IsRegular), strings.TrimSuffix(path, "/")+"/"
	for _, g := range gaps {
		mends := func(s scope) bool {
			missedPart := func(unseen string) bool { return Within(path, unseen) || Within(unseen, path) && g.reaches(unseen) }
			return (Within(path, s.root) || Within(g.from, s.root) && Within(g.last, s.root)) && !slices.ContainsFunc(s.unseen, missedPart)
		}
		if (g.has(path) || !isFile && g.reaches(inside)) && !slices.ContainsFunc(g.scopesSince(all), mends) {
			return ErrNamesLost
		}
	}
	return nil
}
