package names

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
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

func (e *Edit) now() moment { return moment{e.began.Seq, e.archive.Now().UnixNano()} }

// noteGaps records the stretches of a snapshot's paths that could not be read.
func (e *Edit) noteGaps(lost string, unread []stretch) {
	now := e.now()
	for _, s := range unread {
		e.taken = append(e.taken, gap{stretch: s, lost: lost, opened: e.next.number, givenUp: now}.key())
	}
}

// doubtAll records a gap of all paths, for a head that is given up with nothing to show which of them it concerns.
func (e *Edit) doubtAll(head mesh.ItemID) {
	e.noteGaps(string(head[:]), []stretch{{"", afterAllKeys}})
}

// skippedPrefix begins gap.lost in a gap that covers only the snapshots between a lost head's change and its giving up.
// Those lack its names, and may have taken the numbers of its snapshots. Such a gap is filled from the start.
const skippedPrefix = "the snapshots that were lost with the head "

// noteSkipped records that the snapshots of a lost head came after the last import or drop that is known to precede its change.
func (e *Edit) noteSkipped(m archive.Marker) error {
	all, err := e.View().scopes()
	g := gap{stretch: stretch{"", afterAllKeys}, lost: skippedPrefix + string(m.Head[:]), opened: 1, givenUp: e.now()}
	for _, s := range all {
		if s.after.Seq < m.Seq && s.number() < e.next.number {
			g.opened = s.number() + 1
		}
	}
	filled := g
	filled.filled = e.next.number
	e.taken = append(e.taken, g.key(), filled.key())
	return err
}

// skipsAfter reports whether the snapshots of a lost head may directly follow the one with a number.
func skipsAfter(history nametree.Tree, number uint64) (skips bool, err error) {
	err = history.ScanPrefix(gapPrefix, func(key string, _ []byte) error {
		g, err := decodeGap(key)
		skips = skips || g.opened == number+1 && strings.HasPrefix(g.lost, skippedPrefix)
		return err
	})
	return skips, err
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

var errDeletedNamesLost = fmt.Errorf("%w; an import cannot bring back the names of deleted files", ErrNamesLost)

// CheckWhole returns ErrNamesLost if names at or under an absolute path may have been given up.
// That leaves out what was deleted inside the path, but not the path itself.
func (v View) CheckWhole(path string) error { return v.CheckWholeWith(path, false) }

// CheckWholeWith is CheckWhole, which can also cover all that was deleted.
// An import speaks only for what it found, so only a drop ends the doubt about that.
func (v View) CheckWholeWith(path string, deleted bool) error {
	gaps, err := openGaps(v.history, v.number)
	if len(gaps) == 0 || err != nil {
		return err
	}
	inside := strings.TrimSuffix(path, "/") + "/"
	all, errScopes := v.scopes()
	isDrop, errDrops := v.drops()
	folder, errFolder := versionsAt(v.paths, inside)
	versions, err := versionsAt(v.paths, path)
	if err := cmp.Or(err, errScopes, errDrops, errFolder); err != nil {
		return err
	}
	isFile, entries := slices.ContainsFunc(finished(versions), File.IsRegular), finished(slices.Concat(versions, folder))
	vouches := func(s scope) bool {
		wasThere := func(f File) bool { return f.Deleted == 0 || f.Deleted > s.began }
		return isDrop[s.snapshot()] || !deleted && (!Within(path, s.root) || slices.ContainsFunc(entries, wasThere))
	}
	for _, g := range gaps {
		if !g.has(path) && (isFile || !g.reaches(inside)) {
			continue
		}
		since := slices.DeleteFunc(g.scopesSince(all), func(s scope) bool {
			missedPart := func(unseen string) bool { return Within(path, unseen) || Within(unseen, path) && g.reaches(unseen) }
			covers := Within(path, s.root) || Within(g.from, s.root) && Within(g.last, s.root)
			return !covers || slices.ContainsFunc(s.unseen, missedPart)
		})
		if len(since) == 0 {
			return ErrNamesLost
		} else if !slices.ContainsFunc(since, vouches) {
			return errDeletedNamesLost
		}
	}
	return nil
}
