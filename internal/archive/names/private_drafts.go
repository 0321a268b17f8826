package names

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	slashed "path"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// Any edit signs the drafts before it, such as that of an import which was interrupted. If a folder has become
// private since such an import read it, the draft is given up. No command has confirmed it, so that loses only its hashing.

// Public is in the command of an import that was told to take private folders too.
const Public = " --public"

// GuardOf returns what knows the archive's private folders, by the names that its folder has read.
func GuardOf(a *archive.Archive) (*guard.Guard, error) {
	s, err := load(a)
	if err != nil {
		return nil, err
	}
	return s.guard()
}

// Guard is GuardOf for the names that an edit began with.
func (e *Edit) Guard() (*guard.Guard, error) { return e.from.guard() }

func (s *state) guard() (*guard.Guard, error) {
	g, err := guard.Load(s.archive.Dir)
	for folder, m := range s.current.marks() {
		g.Add(m.Group, append(m.Sources, folder)...)
	}
	var mu sync.Mutex
	known, version := map[string]bool{}, s.archive.Version
	g.IsPublic = func(folder string) bool {
		mu.Lock()
		defer mu.Unlock()
		if _, found := known[folder]; !found {
			known[folder] = View{paths: s.paths}.hasInTheClear(version, folder)
		}
		return known[folder]
	}
	return g, err
}

// hasInTheClear reports whether a finished import has listed a file from under a folder in the clear. In doubt it reports false.
func (v View) hasInTheClear(version *catalog.Version, folder string) bool {
	return errors.Is(v.Under(folder, func(f File) error {
		if !f.IsRegular() || !f.IsCurrent() || f.Unfinished || f.Private || f.Source != "" || f.Size == 0 {
			return nil
		}
		_, listed, err := version.Item(f.ID)
		if listed {
			return errFound
		}
		return err
	}), errFound)
}

// withoutUnfitDrafts deletes the drafts that would publish a file of a private folder, and those of private imports
// that members could no longer read; see private_unfit.go. So it does with those that a stolen key has made,
// since the thief may have used this folder, and the undo may have been made in another. It returns the state after that.
func (s *state) withoutUnfitDrafts(ctx context.Context, own *ownEdit) (*state, error) {
	drafts := slices.Concat(s.unsigned, s.displaced())
	if len(drafts) == 0 {
		return s, nil
	}
	g, err := s.guard()
	if err != nil {
		return nil, err
	}
	var deleted bool
	stolen := s.archive.Version.Charter().Stolen()
	for _, h := range drafts {
		why, err := s.whyUnreadable(h)
		isStolen := slices.Contains(stolen, h.newest().maker.key)
		if isStolen {
			why, err = "its key has been undone as stolen; run it again if it was yours", nil
		}
		if why != "" && h.draft.kind == kindImport || isStolen && h.draft.kind != kindInterrupted {
			err = tellOvertaken(s.archive, h, own)
		}
		if err == nil && why == "" && !own.is(h) {
			var folder string
			if folder, err = s.privateFolderIn(ctx, h, g); folder != "" {
				why = fmt.Sprintf("it was never signed, and has read %q in the clear, which is private, or is gone and may be private elsewhere", folder)
			}
		}
		if err != nil {
			return nil, err
		} else if why == "" {
			continue
		}
		if err := h.remove(s.archive); err != nil {
			return nil, err
		}
		deleted = true
		s.archive.Warn(fmt.Sprintf("%q is given up, since %s", h.newest().Command, why))
	}
	if deleted {
		return load(s.archive)
	}
	return s, nil
}

func tellOvertaken(a *archive.Archive, h *head, own *ownEdit) error {
	if own.answersFor(h) {
		own.overtaken = true
	}
	if own.is(h) {
		return nil
	}
	return a.NoteOvertaken(h.newest().Command)
}

// privateFolderIn returns a private folder of which a draft that no change has had would publish a file, or nothing.
// For an interrupted import, a folder that no longer has any of the files that were read in it counts too.
// It may have been moved and then made private, whether or not another has taken its place.
func (s *state) privateFolderIn(ctx context.Context, h *head, g *guard.Guard) (private string, err error) {
	command := strings.TrimSuffix(strings.TrimSuffix(h.newest().Command, overtakenMark), " --manifest")
	if g.IsEmpty() || h.draft.seenIn.Seq != 0 || strings.HasSuffix(command, Public) {
		return "", nil
	}
	var last string
	inPlace := map[string]bool{} // by folder
	err = s.plainFilesOf(ctx, h, func(f File) error {
		path := f.LocalPath(s.archive)
		if folder := slashed.Dir(path); folder != last {
			last = folder
			private, _ = g.Around(folder)
		}
		if h.draft.kind == kindInterrupted && !inPlace[last] {
			inPlace[last] = f.isStillAt(path)
		}
		if private != "" {
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) || errors.Is(err, nametree.ErrDamaged) { // a draft that cannot be read cannot be signed either
		return private, nil
	} else if err != nil {
		return "", err
	}
	for _, folder := range slices.Sorted(maps.Keys(inPlace)) {
		if !inPlace[folder] {
			return folder, nil
		}
	}
	return "", nil
}

// isStillAt reports whether the file at a path is the one that was read. It may have been edited, or be on a share whose inodes change.
func (f File) isStillAt(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (stamp.SameInode(f.Stamp, stamp.Of(path, info)) || uint64(info.Size()) == f.Size && info.ModTime().Equal(f.ModTime()))
}

var errFound = errors.New("the file is found")

// plainFilesOf visits the files in the clear that a draft has recorded, and whose items the catalog lacks.
func (s *state) plainFilesOf(ctx context.Context, h *head, visit func(File) error) error {
	if h.draft.kind != kindImport && h.draft.kind != kindInterrupted {
		return nil
	}
	before, after := h.trees(s.archive)
	return diffVersions(before, after, func(_ string, _, is []File) error {
		for _, f := range is {
			if !f.IsRegular() || f.Private || f.Revision != h.revision {
				continue
			}
			if _, listed, err := s.archive.Version.Item(f.ID); err != nil {
				return err
			} else if !listed {
				return visit(f)
			}
		}
		return ctx.Err()
	})
}

// UnsignedInTheClear visits the files that the edit's Commit would make public for the drafts before it.
// private, unless empty, is a folder on disk that is about to be marked.
func (e *Edit) UnsignedInTheClear(ctx context.Context, private string, visit func(File)) error {
	s := *e.from
	if len(s.unsigned) == 0 {
		return nil
	}
	g := new(guard.Guard)
	if private != "" {
		g.Add("any", guard.Marks(private)...)
	}
	s.unsigned = nil
	for _, h := range e.from.unsigned {
		if folder, err := s.privateFolderIn(ctx, h, g); err != nil {
			return err
		} else if folder == "" {
			s.unsigned = append(s.unsigned, h)
		}
	}
	return s.newFiles(ctx, func(f File) error {
		_, listed, err := s.archive.Version.Item(f.ID)
		if !listed && !f.Private {
			visit(f)
		}
		return err
	})
}
