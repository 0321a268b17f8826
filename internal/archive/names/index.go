package names

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// The index finds the paths of an item. It is only local: IDs are random, so in the mesh
// every import would rewrite much of it. It is made anew if it is missing or damaged.
//
// It consists of runs. Each is a file with one tree, whose keys are the start of an ID and then a path.
// Keys are never removed, so a path that it gives may no longer have the item.
const (
	indexDir      = "names-index"
	indexListFile = "list"
	indexLockFile = "lock"
	indexIDBytes  = 6
	// maxRunKeys bounds the keys that are sorted in memory.
	maxRunKeys = 500_000
)

type index struct {
	dir string
	// Root is the tree of paths that the runs cover.
	Root nametree.Ref
	Runs []indexRun
}

type indexRun struct {
	File string
	Keys int
	Root nametree.Ref
}

// pathsOf visits the versions of each path that has one of some items, and perhaps of others.
// It reads all the names if the items are very many, or if the index cannot be written, as on a full disk.
func pathsOf(a *archive.Archive, with loader, ids []mesh.ItemID, visit func(versions []File) error) error {
	if len(ids) == 0 {
		return nil
	}
	return withIndex(a, with, func(v View, x *index) error {
		if x != nil && len(ids) <= maxRunKeys {
			paths, err := x.find(ids)
			if err == nil {
				return v.each(paths, visit)
			}
			_ = os.Remove(filepath.Join(x.dir, indexListFile)) // so the next command makes it anew
		}
		return v.PathsUnder("/", visit)
	})
}

// withIndex calls use with the newest names, and with their index or nil.
func withIndex(a *archive.Archive, with loader, use func(View, *index) error) error {
	x := &index{dir: a.Path(indexDir)}
	lock := flock.New(filepath.Join(x.dir, indexLockFile))
	defer lock.Close()
	locked := ownsFolder(a) && os.MkdirAll(x.dir, 0o700) == nil && lock.Lock() == nil
	return with(a, func(s *state) error {
		return s.read(Newest, func(v View) error {
			if !locked || v.old != nil || x.catchUp(v.paths) != nil {
				return use(v, nil)
			}
			return use(v, x)
		})
	})
}

// ownsFolder keeps another user who only reads, such as root, from leaving files that the owner cannot replace.
func ownsFolder(a *archive.Archive) bool {
	info, err := os.Stat(a.Path(CacheDir))
	if err != nil {
		return false
	}
	owner, _ := osfile.Owner(info)
	return owner == os.Geteuid()
}

// catchUp reads the list of runs, and makes them cover a tree.
func (x *index) catchUp(paths nametree.Tree) error {
	list, err := readChecked(filepath.Join(x.dir, indexListFile))
	if err == nil {
		err = json.Unmarshal(list, x)
	}
	if err == nil && x.Root == paths.Root {
		return nil
	}
	if err != nil || x.addChanges(paths) != nil { // the second fails if x.Root is in another log
		x.Root, x.Runs = nametree.Ref{}, nil
		if err := x.addChanges(paths); err != nil {
			x.Runs = nil
			x.removeUnlisted()
			return err
		}
	}
	x.Root = paths.Root
	if list, err = json.Marshal(x); err == nil {
		err = writeChecked(filepath.Join(x.dir, indexListFile), list)
	}
	x.removeUnlisted()
	return err
}

const runPrefix = "run-"

func (x *index) removeUnlisted() {
	entries, _ := os.ReadDir(x.dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), runPrefix) && !slices.ContainsFunc(x.Runs, func(r indexRun) bool { return r.File == entry.Name() }) {
			_ = os.Remove(filepath.Join(x.dir, entry.Name())) // it costs only space
		}
	}
}

func (x *index) addChanges(paths nametree.Tree) error {
	var keys []string
	paths.Damaged = nil
	err := diffVersions(paths.At(x.Root), paths, func(path string, was, is []File) (err error) {
		for _, f := range is {
			if f.IsRegular() && !slices.ContainsFunc(was, f.SameContent) {
				keys = append(keys, string(f.ID[:indexIDBytes])+path)
			}
		}
		if len(keys) >= maxRunKeys {
			err, keys = x.addRun(keys), keys[:0]
		}
		return err
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return x.addRun(keys)
}

// addRun writes keys as a run. It joins them with the last runs while those are not much larger.
func (x *index) addRun(keys []string) error {
	for _, last := range slices.Backward(x.Runs) {
		if last.Keys > 2*len(keys) || last.Keys+len(keys) > maxRunKeys {
			break
		}
		if err := x.scan(last, []string{""}, func(key string) { keys = append(keys, key) }); err != nil {
			return err
		}
		x.Runs = x.Runs[:len(x.Runs)-1]
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	run := indexRun{File: runPrefix + rand.Text(), Keys: len(keys)}
	err := durable.Replace(filepath.Join(x.dir, run.File), 0o600, func(file *os.File) (err error) {
		log := &tail{file: file}
		run.Root, err = nametree.Tree{}.Edit(log.append, func(put func(string, []byte) error) error {
			for _, key := range keys {
				if err := put(key, present); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})
	x.Runs = append(x.Runs, run)
	return err
}

// present is the value of a key that needs none.
var present = []byte{0}

// scan visits the keys of a run that have one of some prefixes.
func (x *index) scan(run indexRun, prefixes []string, visit func(key string)) error {
	file, err := os.Open(filepath.Join(x.dir, run.File))
	if err != nil {
		return err
	}
	defer file.Close()
	tree := nametree.Tree{Root: run.Root, Cache: new(nametree.Cache), Read: (&tail{file: file}).read}
	for _, prefix := range prefixes {
		if err := tree.ScanPrefix(prefix, func(key string, _ []byte) error { visit(key); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// find returns the paths that may have some items, in order.
func (x *index) find(ids []mesh.ItemID) (paths []string, err error) {
	prefixes := make([]string, len(ids))
	for i, id := range ids {
		prefixes[i] = string(id[:indexIDBytes])
	}
	slices.Sort(prefixes)
	for _, run := range x.Runs {
		if err := x.scan(run, prefixes, func(key string) { paths = append(paths, key[indexIDBytes:]) }); err != nil {
			return nil, err
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// diffVersions is nametree.Diff for trees of paths.
func diffVersions(before, after nametree.Tree, visit func(path string, was, is []File) error) error {
	return nametree.Diff(before, after, func(path string, oldRecord, newRecord []byte) error {
		was, errWas := decodeVersions(path, oldRecord)
		is, errIs := decodeVersions(path, newRecord)
		if err := cmp.Or(errWas, errIs); err != nil {
			return err
		}
		return visit(path, was, is)
	})
}
