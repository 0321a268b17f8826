package names

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	slashed "path"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Every working key that may store can read the archive's names. So a private folder has a tree of its own, which only
// its group opens. In the archive's tree the folder has one entry for each encrypted item: those of its files, the packs
// of its own tree, and an index for each import. By these, any key places, repairs, drops and undoes them as it does other files.
const (
	filePrefix  = "/encrypted-file-"
	packPrefix  = "/encrypted-names-"
	indexPrefix = "/encrypted-index-"
)

func isPrivateFile(path string) bool { return strings.HasPrefix("/"+slashed.Base(path), filePrefix) }

// isIndex reports whether an entry is that of an index. Even a drop by its ID leaves a record, which keeps its number from being used again.
func (f File) isIndex() bool {
	return f.Private && strings.HasPrefix("/"+slashed.Base(f.Path), indexPrefix)
}

// IsEncryptedEntry reports whether a path in a private folder is named as the entries of its items are.
func IsEncryptedEntry(path string) bool {
	return slices.ContainsFunc([]string{filePrefix, packPrefix, indexPrefix}, func(prefix string) bool { return strings.HasPrefix("/"+slashed.Base(path), prefix) })
}

func indexPath(folder string, number uint64) string {
	return fmt.Sprintf("%s%s%010d", folder, indexPrefix, number)
}

// An indexEntry is the entry of a private folder's index.
type indexEntry struct {
	File
	number uint64
}

// eachIndex visits every version at the paths of a private folder's indexes, by rising number. Of one path the first comes last.
func (v View) eachIndex(folder string, visit func(indexEntry)) error {
	return v.paths.ScanPrefix(folder+indexPrefix, decoded(func(versions []File) error {
		if number, malformed := strconv.ParseUint(versions[0].Path[len(folder+indexPrefix):], 10, 32); malformed == nil {
			for _, f := range slices.Backward(versions) {
				visit(indexEntry{f, number})
			}
		}
		return nil
	}))
}

// indexes returns the indexes of a private folder, newest first, and the numbers that any have had.
// That includes earlier versions, since an undo makes one of a rival with the same number.
func (v View) indexes(folder string) (all []indexEntry, used map[uint64]bool, err error) {
	used = map[uint64]bool{}
	err = v.eachIndex(folder, func(x indexEntry) {
		used[x.number] = true
		if x.Private && !x.Dropped && !x.Unfinished && x.Deleted == 0 {
			all = append(all, x)
		}
	})
	slices.Reverse(all)
	return all, used, err
}

// PrivateFolderOf returns the private folder that an absolute path is or lies in, or nothing.
func (v View) PrivateFolderOf(path string) (string, error) {
	if v.old != nil {
		return "", nil
	}
	tolerant := v.paths
	tolerant.Damaged = func(*nametree.NodeError) {} // a lost pack blocks only its own paths
	for folder := slashed.Clean(path); folder != slashed.Dir(folder); folder = slashed.Dir(folder) {
		versions, err := versionsAt(tolerant, folder+"/")
		if err != nil {
			return "", err
		} else if isPrivateFolder(versions) {
			return folder, nil
		}
	}
	return "", nil
}

func isPrivateFolder(versions []File) bool {
	return len(versions) > 0 && versions[0].Private && versions[0].IsFolder()
}

// A PrivateMark says that a folder has been imported as private. It outlasts a drop, so that no import makes the folder public by accident.
type PrivateMark struct {
	Group string
	// Sources are the folders on disk that it was imported from, as package guard knows them. See also sealedPrefix.
	Sources []string
	// pointer is the ID of the record that leads members to it.
	pointer catalog.RecordID
}

type privateMarks = map[string]PrivateMark

var marksField = wire.Required(headFields, 1, "private folders",
	func(marks privateMarks, w *wire.Writer) {
		writeMap(w, marks, func(m PrivateMark) {
			writeText(w, m.Group)
			writeTexts(w, m.Sources)
			w.Fixed(m.pointer[:])
		})
	},
	func(r *wire.Reader) privateMarks {
		return readMap(r, func() PrivateMark {
			m := PrivateMark{Group: readText(r), Sources: readTexts(r)}
			r.Fixed(m.pointer[:])
			return m
		})
	})

// marks returns a copy of the head's marks, by folder.
func (h *head) marks() privateMarks {
	if marks, present := marksField.Get(h.fields); present {
		return marks
	}
	return privateMarks{}
}

// PrivateMarks returns the marks of all folders that were ever imported as private, by absolute path.
func (e *Edit) PrivateMarks() map[string]PrivateMark { return e.next.marks() }

// mark gives a folder a mark. The sources of its earlier mark stay.
func (e *Edit) mark(folder string, m PrivateMark) {
	marks, before := e.next.marks(), e.next.fields
	earlier := marks[folder].Sources
	if slices.ContainsFunc(m.Sources, isSealedBy) {
		earlier = slices.DeleteFunc(earlier, isSealedBy)
	}
	m.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier, m.Sources))))
	marks[folder] = m
	marksField.Set(&e.next.fields, marks)
	e.changed = e.changed || e.next.fields != before
}

// markAs adds the marks of another head that the edit lacks.
func (e *Edit) markAs(other *head) {
	for folder, m := range other.marks() {
		if ours, marked := e.next.marks()[folder]; marked {
			m.Group, m.pointer = ours.Group, ours.pointer
		}
		m.Sources = slices.DeleteFunc(m.Sources, isSealedBy)
		e.mark(folder, m)
	}
}

// followMarks repeats what the edit from one head to the next did to the marks.
func (e *Edit) followMarks(before, after *head) {
	was := before.marks()
	for folder, m := range after.marks() {
		if was[folder].pointer != m.pointer {
			e.mark(folder, m)
		}
	}
	e.markAs(after)
}

// keptPointed is how many indexes a pointer lists even if the newest is stored, since a stolen key may have added that one.
const keptPointed = 4

// putPointers makes a draft lead members to the indexes that a head has, and to no others.
func putPointers(d *catalog.Draft, a *archive.Archive, h *head) error {
	listed := map[catalog.RecordID][]byte{}
	err := a.Version.Records(group.Pointers.Number(), nil, func(id catalog.RecordID, value []byte) error {
		listed[id] = slices.Clone(value)
		return nil
	})
	if err != nil {
		return err
	}
	stale, v := maps.Clone(listed), View{paths: openPaths(a, h)}
	for folder, m := range h.marks() {
		indexes, _, err := v.indexes(folder)
		if err != nil && !errors.Is(err, nametree.ErrDamaged) {
			return err
		}
		if err != nil || len(indexes) > 0 { // the pointer of a folder in a lost pack stays as it is
			delete(stale, m.pointer)
		}
		if ids := pointed(a, indexes); err == nil && len(ids) > 0 && !slices.Equal(listed[m.pointer], group.Pointers.Encode(ids)) {
			group.Pointers.Put(d, m.pointer, ids)
		}
	}
	for id := range stale {
		group.Pointers.Delete(d, id)
	}
	return nil
}

// pointed returns the newest indexes, and always the newest that providers hold.
func pointed(a *archive.Archive, indexes []indexEntry) (ids []mesh.ItemID) {
	stored := false
	for _, x := range indexes {
		isHeld := isStored(a, x.ID)
		if len(ids) < keptPointed || !stored && (isHeld || len(ids) < group.MaxPointed-1) {
			ids = append(ids, x.ID)
		}
		stored = cmp.Or(stored, isHeld)
	}
	return ids
}
