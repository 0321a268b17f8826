package names

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Founding anew can take back changes that a verdict has adopted. So the folder keeps what it needs to make each of its
// adopted edits a draft again: all of the draft but its history, which any later head in the cache has.

func adoptedPath(a *archive.Archive, id mesh.Hash) string {
	return filepath.Join(a.Path(archive.AdoptedDraftsDir), id.String())
}

// keepAdopted is called before a draft is deleted.
func (h *head) keepAdopted(a *archive.Archive) error {
	short, d := *h, *h.draft
	short.top, d.topBefore = nil, nil // the packs have them too
	w := &wire.Writer{Buf: []byte(firstLine(wholeFormat, h.newest().ID))}
	short.write(w)
	d.write(w)
	path := adoptedPath(a, h.newest().ID)
	return cmp.Or(durable.MkdirAll(filepath.Dir(path)), writeChecked(path, w.Buf))
}

// loadAdopted returns the draft that made the newest of some snapshots, or nil if this folder did not.
func loadAdopted(a *archive.Archive, snapshots []Snapshot) (*head, error) {
	id := snapshots[len(snapshots)-1].ID
	data, err := readChecked(adoptedPath(a, id))
	if data == nil {
		return nil, err
	}
	r := wire.NewReader(adoptedPath(a, id), data)
	r.Take(len(firstLine(wholeFormat, id)))
	h := readHead(r)
	h.snapshots, h.draft = slices.Clip(snapshots), readDraft(r)
	return h, r.Close()
}

// withTakenBack makes drafts again of the folder's adopted edits that the history has lost, and returns the state after that.
func (s *state) withTakenBack() (*state, error) {
	a := s.archive
	if s.isUnread() || s.signed().isEmpty() {
		return s, nil
	}
	earlier := s.displaced()
	var err error
	for _, id := range slices.DeleteFunc(idsIn(s.files, headSuffix), func(id mesh.ItemID) bool { return mesh.Hash(id) == s.listed }) {
		h, errHead := loadHead(a, mesh.Hash(id), headSuffix)
		if err = cmp.Or(err, errHead); h != nil && !isOtherChain(a, h.chain) {
			earlier = append(earlier, h)
		}
	}
	revived, stolen := false, a.Version.Charter().Stolen()
	for _, h := range earlier {
		for n := len(h.snapshots); n > 0 && err == nil && !s.base.extends(&head{snapshots: h.snapshots[:n]}); n-- {
			var own *head
			if own, err = loadAdopted(a, h.snapshots[:n]); own != nil && err == nil && !s.current.includes(own.newest()) && !slices.Contains(stolen, own.newest().maker.key) {
				err, revived = own.revive(a), true
			}
		}
	}
	if !revived || err != nil {
		return s, err
	}
	return load(a)
}

// revive saves an adopted edit as a draft. It is made again only once, since it may turn out to be overtaken.
func (h *head) revive(a *archive.Archive) error {
	if err := h.save(a); err != nil {
		return err
	}
	return a.RemoveNote(filepath.Join(archive.AdoptedDraftsDir, h.newest().ID.String()))
}
