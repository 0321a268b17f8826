package names

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Heads share their history, on disk and in memory, since a folder may have hundreds of drafts of tens of thousands of snapshots.
//
// A head's file has only its last snapshots. The others lie in segments: files that never change, and are named by the
// ID of their last snapshot. Each snapshot has the ID of the one before, so a head leads to all of its segments.

const segmentSuffix = ".history"

// segmentLength is how many snapshots a segment has. Readers do not depend on it, and tests lower it.
var segmentLength = 64

// A historyEnd is the encoded end of a history.
type historyEnd struct {
	// before counts the snapshots that it lacks.
	before int
	texts  [][]byte
}

// inSegments returns how many of a head's snapshots lie in segments. The newest never does.
func (h *head) inSegments() int { return max(len(h.snapshots)-1, 0) / segmentLength * segmentLength }

// segments returns the IDs of a head's segments, oldest first.
func (h *head) segments() (ids []mesh.Hash) {
	for end := segmentLength; end <= h.inSegments(); end += segmentLength {
		ids = append(ids, h.snapshots[end-1].ID)
	}
	return ids
}

// writeTexts appends the snapshots from one index up to another.
func (h *head) writeTexts(w *wire.Writer, from, to int) {
	w.Count(to - from)
	for i := from; i < to; i++ {
		w.Bytes(h.text(i))
	}
}

func readSnapshotTexts(r *wire.Reader) [][]byte {
	return readList(r, func() []byte { return r.Take(r.Count(r.Left())) })
}

// saveSegments writes those of a head's segments that the cache lacks. Each is written twice, since a draft may depend on it.
func (h *head) saveSegments(a *archive.Archive) error {
	for i, id := range h.segments() {
		path := headPath(a, id, segmentSuffix)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		w := &wire.Writer{Buf: []byte(firstLine(sharedFormat, id))}
		h.writeTexts(w, i*segmentLength, (i+1)*segmentLength)
		if err := writeTwice(path, w.Buf); err != nil {
			return err
		}
	}
	return nil
}

// mendSegments writes both copies of each segment again from a sound one. It deletes one that has none, so that the next head writes it anew.
func mendSegments(a *archive.Archive) error {
	ids, err := cachedIDs(a, segmentSuffix)
	for _, id := range ids {
		path := headPath(a, mesh.Hash(id), segmentSuffix)
		first, errFirst := readChecked(path)
		spare, errSpare := readChecked(path + spareSuffix)
		switch err = errors.Join(errFirst, errSpare); {
		case err != nil:
		case first == nil && spare == nil:
			err = removeBoth(path)
		case first == nil:
			err = writeChecked(path, spare)
		case spare == nil:
			err = writeChecked(path+spareSuffix, first)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// textsUpTo returns the texts of some snapshots, of which the last is the one that a link leads to. They come from a segment
// or else from the catalog, whose record the link opens. It returns none if neither has that snapshot.
func textsUpTo(a *archive.Archive, last link) ([][]byte, error) {
	path := headPath(a, last.id, segmentSuffix)
	data, err := readEither(path)
	if err != nil {
		return nil, err
	} else if data != nil {
		r := wire.NewReader(path, data)
		r.Take(len(firstLine(sharedFormat, last.id)))
		texts := readSnapshotTexts(r)
		return texts, r.Close()
	}
	record, err := snapshotRecords.GetWhole(a.Version, last.id)
	if text, unsound := last.key.OpenRecord(record); unsound == nil {
		return [][]byte{text}, nil
	}
	return nil, err
}

// decodedHistories has the histories that this process has decoded last, the latest first. An ID is a hash of a whole
// history, so none is ever out of date. One may grow in place, since its users have slices with no room to spare.
var decodedHistories struct {
	sync.Mutex
	all [][]Snapshot
}

// maxDecoded is enough for the catalog's history, that of displaced drafts, and one that a rival has replaced.
const maxDecoded = 3

// loadHistory returns the history that ends in some texts and has an ID. The caller must not modify it.
// It returns nil if some of it is lost.
func loadHistory(a *archive.Archive, id mesh.Hash, end historyEnd) ([]Snapshot, error) {
	decoded := &decodedHistories
	decoded.Lock()
	defer decoded.Unlock()
	var later [][]byte // the texts that no decoded history has, newest first
	var known []Snapshot
	n, at := end.before+len(end.texts), link{id: id}
	for ; n > 0; n-- {
		if i := slices.IndexFunc(decoded.all, func(h []Snapshot) bool { return n <= len(h) && h[n-1].ID == at.id }); i >= 0 {
			if known = decoded.all[i]; len(later) == 0 {
				return known[:n:n], nil
			} else if n == len(known) {
				decoded.all = slices.Delete(decoded.all, i, i+1)
			} else {
				known = known[:n:n]
			}
			break
		}
		if len(end.texts) == 0 {
			var err error
			if end.texts, err = textsUpTo(a, at); len(end.texts) == 0 || err != nil {
				return nil, err
			}
		}
		text := end.texts[len(end.texts)-1]
		later, end.texts, at = append(later, text), end.texts[:len(end.texts)-1], readLink(wire.NewReader("record of a snapshot", text))
	}
	history, err := decodeOnto(known, later)
	if err != nil {
		return nil, err
	} else if (&head{snapshots: history}).newest().ID != id {
		return nil, errors.New("it ends in another snapshot")
	}
	decoded.all = slices.Insert(decoded.all[:min(len(decoded.all), maxDecoded-1)], 0, history)
	return slices.Clip(history), nil
}

// extendDecoded appends a snapshot without a copy to a history that is all of a decoded one. It returns nil for any other.
func extendDecoded(history []Snapshot, text []byte) []Snapshot {
	decoded := &decodedHistories
	decoded.Lock()
	defer decoded.Unlock()
	for i, known := range decoded.all {
		if len(known) == len(history) && len(known) > 0 && &known[0] == &history[0] {
			if longer, err := decodeOnto(known, [][]byte{text}); err == nil {
				decoded.all[i] = longer
				return slices.Clip(longer)
			}
		}
	}
	return nil
}

// decodeOnto appends to a history the snapshots that follow it, whose texts come newest first.
func decodeOnto(history []Snapshot, texts [][]byte) ([]Snapshot, error) {
	if cap(history)-len(history) < len(texts) {
		history = append(make([]Snapshot, 0, len(history)+len(texts)+segmentLength), history...)
	}
	var last link
	if len(history) > 0 {
		last = history[len(history)-1].link()
	}
	for _, text := range slices.Backward(texts) {
		s, parent, err := decodeSnapshot(text)
		if err != nil {
			return nil, err
		} else if parent != last {
			return nil, fmt.Errorf("snapshot %s does not follow the one before it", s.ID.Short())
		}
		history, last = append(history, s), s.link()
	}
	return history, nil
}
