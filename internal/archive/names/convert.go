package names

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// ConvertedFile is where the manifest of an earlier release is left, once a signed snapshot has its names.
const ConvertedFile = archive.ManifestFile + ".converted"

// manifestKey returns the history key of the folder's manifest, or nothing if it has none.
func manifestKey(a *archive.Archive) (string, error) {
	hash, _, err := identifyManifest(a)
	if err != nil || hash == (mesh.ItemID{}) {
		return "", err
	}
	return historyKey(0, hash[:]), nil
}

// includesManifest reports whether the current head has the names of the folder's manifest, if there is one.
func (s *state) includesManifest() (bool, error) {
	key, err := manifestKey(s.archive)
	if key == "" {
		return err == nil, err
	}
	return s.includes(key)
}

// joinLateManifest makes a draft if the folder has a manifest that its snapshot lacks, since commands read only the snapshot.
// An earlier release may have written it, or it may have been copied in.
func joinLateManifest(ctx context.Context, a *archive.Archive) error {
	included := true
	err := with(a, func(s *state) (err error) {
		if s.current.number > 0 { // otherwise the manifest is read as it is
			included, err = s.includesManifest()
		}
		return err
	})
	if included || err != nil {
		return err
	}
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	return joinInDraft(ctx, a)
}

// convert takes in the folder's manifest. The new head replaces the stored manifests that were merged into that.
func (e *Edit) convert(ctx context.Context) error {
	key, err := manifestKey(e.archive)
	if key == "" {
		return err
	}
	stored, err := loadStored(e.archive)
	if err != nil {
		return err
	}
	fromMesh := false
	for id, parts := range stored.Merged {
		fromMesh = fromMesh || Holders(e.archive, id) > 0 && !e.from.accountsFor(id)
		e.next.replaces = append(append(e.next.replaces, id), parts...)
	}
	e.changed = e.changed || fromMesh
	if included, err := e.includes(key); included || err != nil {
		return err
	}
	e.taken = append(e.taken, key)
	first := e.next.paths == (nametree.Ref{}) && e.next.converted == (nametree.Ref{})
	var dropped map[File]bool
	if !first && !fromMesh {
		converted := func(visit func(File) error) error {
			return View{paths: e.paths().At(e.next.converted)}.Under("/", visit)
		}
		if dropped, err = findDroppedLines(e.archive, allLines(e.archive), converted); err != nil {
			return err
		}
	}
	err = e.replay(ctx, fromMesh, e.sinceConversion(fromMesh, func(visit func([]File) error) error {
		return byPath(allLines(e.archive), func(versions []File) error { return visit(endDropped(versions, dropped)) })
	}))
	if first {
		e.next.converted = e.next.paths
	}
	return err
}

// sinceConversion returns what some names add to those of the first manifest that was converted.
// So a backup from before the upgrade brings back no name that has been dropped since.
func (e *Edit) sinceConversion(listed bool, each func(visit func([]File) error) error) changeSource {
	converted := e.paths().At(e.next.converted)
	return func(visit func(string, []File, []File) error) error {
		return each(func(is []File) error {
			was, err := versionsAt(converted, is[0].Path)
			if err != nil {
				return err
			}
			if len(was) > 0 || slices.ContainsFunc(is[1:], File.IsCurrent) {
				is = mergeWith(was, is, listed)
			}
			return visit(is[0].Path, was, is)
		})
	}
}

// setManifestAside renames the manifest once a signed snapshot includes it. Only the first is kept.
func setManifestAside(a *archive.Archive) error {
	manifest := a.Path(archive.ManifestFile)
	if _, err := os.Lstat(manifest); err != nil {
		return archive.IgnoreAbsent(err)
	}
	var included bool
	err := with(a, func(s *state) (err error) {
		if s.current == s.signed {
			included, err = s.includesManifest()
		}
		return err
	})
	if !included || err != nil {
		return err
	}
	if _, absent := os.Lstat(a.Path(ConvertedFile)); absent != nil {
		err = os.Rename(manifest, a.Path(ConvertedFile))
	} else {
		err = os.Remove(manifest)
	}
	return errors.Join(err, durable.SyncDir(a.Dir))
}
