package names

import (
	"errors"
	"fmt"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A private import rests on two things outside its own paths: the group's newest key, and a name that no other folder
// of the group has. A rival change can take either away. Whoever signs the draft again needs no member's key to see that.

// sealedPrefix begins the one entry of PrivateMark.Sources that has the digest of the group's record, as it was at the folder's newest index.
const sealedPrefix = "sealed by "

// searchedBack is how many changes before a draft are searched for such a record.
const searchedBack = 64

func isSealedBy(source string) bool { return strings.HasPrefix(source, sealedPrefix) }

func sealedBy(v *catalog.Version, id group.ID) (string, error) {
	digest, err := group.Digest(v, id)
	return sealedPrefix + digest.String(), err
}

// whyUnreadable returns why members could not read the private import of a draft, or nothing.
func (s *state) whyUnreadable(h *head) (string, error) {
	if h.draft.kind != kindImport && h.draft.kind != kindInterrupted {
		return "", nil
	}
	folder := h.draft.names[0]
	m := h.marks()[folder]
	if m.Group == "" {
		return "", nil
	}
	_, after := h.trees(s.archive)
	private, err := View{paths: after}.PrivateFolderOf(folder)
	if private != folder || err != nil {
		return "", err
	}
	if kept, err := s.keepsKeysOf(h, folder); err != nil {
		return "", err
	} else if !kept {
		return fmt.Sprintf("a change of group %q has been set aside, and with it the key of this import; repeat both", m.Group), nil
	}
	if s.current.includes(h.newest()) {
		return "", nil
	}
	if indexes, _, err := (View{paths: s.paths}).indexes(folder); len(indexes) > 0 || errors.Is(err, nametree.ErrDamaged) {
		return "", nil //nolint:nilerr // it is no new folder, or else its draft waits for the names
	}
	other, err := View{paths: s.paths}.namesake(s.current.marks(), folder, m.Group)
	if other == "" || err != nil {
		return "", err
	}
	return fmt.Sprintf("group %q has got the folder %q meanwhile; give this one another name with --as", m.Group, other), nil
}

// keepsKeysOf reports whether the catalog's history has the keys with which a draft has sealed a folder's index.
func (s *state) keepsKeysOf(h *head, folder string) (bool, error) {
	a, m := s.archive, h.marks()[folder]
	if a.Store.Expect(h.draft.decidedBy) == nil {
		return true, nil
	}
	signed := s.signed().marks()[folder].Sources
	i := slices.IndexFunc(m.Sources, isSealedBy)
	if i < 0 || slices.Contains(signed, m.Sources[i]) {
		return true, nil
	}
	from := min(h.draft.decidedBy.Seq, a.Version.Ref().Seq)
	for seq := from; seq > 0 && from-seq < searchedBack; seq-- {
		v, err := a.Store.At(seq)
		if err != nil {
			return false, err
		}
		if had, err := sealedBy(v, group.ID(m.pointer[:])); had == m.Sources[i] || err != nil {
			return true, err
		}
	}
	return false, nil
}

// namesake returns another private folder of a group that its members know by the same name, or nothing.
func (v View) namesake(marks privateMarks, folder, groupName string) (string, error) {
	for other, m := range marks {
		if other == folder || m.Group != groupName || slashed.Base(other) != slashed.Base(folder) {
			continue
		}
		if live, err := v.PrivateFolderOf(other); err != nil || live == other {
			return live, err
		}
	}
	return "", nil
}
