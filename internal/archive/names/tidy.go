package names

import (
	"os"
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
	cached, errCached := Cached(a) // first, since a reader may fetch a newer head and its packs meanwhile
	heads, errHeads := loadHeads(a, headSuffix)
	s, err := load(a)
	if errCached != nil || errHeads != nil || err != nil || s.isUnread() || s.signed().isEmpty() {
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
	needed := map[mesh.ItemID]bool{}
	for _, h := range kept {
		for _, p := range h.packs() {
			needed[p.ID] = true
		}
	}
	for id, path := range cached {
		if carrier, _ := carrierOf(a.Version, id); !needed[id] || carrier > 0 || Holders(a, id) > 0 {
			_ = os.Remove(path + spareSuffix)
		}
		if needed[id] {
			path += damagedSuffix // it has been fetched again
		}
		_ = os.Remove(path)
	}
	durable.RemoveStale(a.Path(CacheDir), ".*", staleAfter)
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
