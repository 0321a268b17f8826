package names

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// staleAfter is the age at which a temporary file in the cache is taken to be left by a command that was killed.
const staleAfter = time.Hour

// tidy deletes the drafts that a verdict has adopted, the heads that the catalog has gone on from, and the packs that no head
// needs. The caller holds the names' lock. A failure costs only space, so it is not reported.
func tidy(a *archive.Archive) {
	s, err := load(a)
	if err != nil || s.isUnread() || s.signed().isEmpty() {
		return
	}
	files := s.files // and no later ones, since a reader may fetch a newer head and its packs meanwhile
	heads, err := loadHeadsIn(a, files, headSuffix)
	if err != nil {
		return
	}
	kept := []*head{s.base}
	for _, h := range s.drafts {
		if !s.retireDraft(h) {
			kept = append(kept, h)
		}
	}
	for _, h := range heads {
		if h.newest().ID != s.listed && !s.isOnlyOneSeen(h) {
			_ = h.remove(a)
		}
	}
	removeNeedless(a, files, neededBy(kept))
	if slices.ContainsFunc(files, func(name string) bool { return name[0] == '.' }) {
		durable.RemoveStale(a.Path(CacheDir), ".*", staleAfter)
	}
}

// neededBy returns the IDs of the packs and segments of some heads. It visits no snapshot twice.
func neededBy(heads []*head) map[mesh.Hash]bool {
	needed, visited := make(map[mesh.Hash]bool, len(heads[0].snapshots)), map[mesh.Hash]bool{}
	for i, h := range heads {
		for n := len(h.snapshots); n > 0; n-- {
			s := &h.snapshots[n-1]
			if i > 0 && (heads[0].extends(&head{snapshots: h.snapshots[:n]}) || visited[s.ID]) {
				break
			} else if i > 0 {
				visited[s.ID] = true
			}
			for _, p := range s.packs {
				needed[mesh.Hash(p.ID)] = true
			}
		}
		for _, p := range h.public.Items() {
			needed[mesh.Hash(p.ID)] = true
		}
		for _, id := range h.segments() {
			needed[id] = true
		}
	}
	return needed
}

// removeNeedless deletes, of some files of the cache, the packs and segments that are not needed,
// the spares of packs that the mesh has, and the damaged copies of packs that have been fetched again.
func removeNeedless(a *archive.Archive, files []string, needed map[mesh.Hash]bool) {
	for _, name := range files {
		id, suffix, hasID := cutID(name)
		var needless bool
		switch {
		case !hasID:
		case suffix == "" || suffix == segmentSuffix || suffix == segmentSuffix+spareSuffix:
			needless = !needed[mesh.Hash(id)]
		case suffix == spareSuffix && slices.Contains(files, id.String()):
			carrier, _ := carrierOf(a.Version, id)
			needless = !needed[mesh.Hash(id)] || carrier > 0 || Holders(a, id) > 0
		case suffix == damagedSuffix:
			needless = needed[mesh.Hash(id)] && slices.Contains(files, id.String())
		}
		if needless {
			_ = os.Remove(filepath.Join(a.Path(CacheDir), name))
		}
	}
}

// manyDrafts is how many drafts make it worth a command's while to ask for a verdict.
const manyDrafts = 16

// NeedsVerdict reports whether the folder keeps many drafts that a verdict has probably adopted.
// Every look at the names reads them, until the folder has seen that verdict and makes another edit.
func NeedsVerdict(a *archive.Archive) bool {
	if a.Genesis == nil {
		return false
	}
	ids, _ := cachedIDs(a, draftSuffix) // the edit reports what is wrong
	old := slices.DeleteFunc(ids, func(id mesh.ItemID) bool {
		info, err := os.Stat(headPath(a, mesh.Hash(id), draftSuffix))
		return err != nil || a.Now().Sub(info.ModTime()) < a.Genesis.Schedule.EpochLength()
	})
	return len(old) >= manyDrafts
}

// isOnlyOneSeen reports whether readers see the published names of a head, and not yet those of the catalog's.
func (s *state) isOnlyOneSeen(h *head) bool {
	seen, _ := s.pointsAt(h.public)
	return seen && h.public.Head() != s.base.public.Head()
}

// retireDraft notes a change that has a draft's edit, and ends the draft once that change is final. It reports whether it has.
// Until the mesh is founded there is no rival to fear.
func (s *state) retireDraft(h *head) bool {
	a := s.archive
	switch {
	case slices.Contains(s.unsigned, h) || !s.signed().includes(h.newest()):
		return false
	case a.Genesis != nil && !isOtherChain(a, h.chain) && (h.draft.seenIn.Seq == 0 || !a.IsFinal(h.draft.seenIn)):
		if h.draft.seenIn.Seq == 0 || a.Store.Expect(h.draft.seenIn) != nil {
			h.draft.seenIn = a.Version.Ref()
			_ = h.save(a)
		}
		return false
	case h == s.base || s.isOnlyOneSeen(h):
		adopted := *h
		if adopted.draft = nil; adopted.save(a) != nil {
			return false
		}
	}
	return (a.Genesis == nil || h.keepAdopted(a) == nil) && h.remove(a) == nil
}
