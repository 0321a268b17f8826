package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A hashed file that is absent or wrong may be lost, or its disk may be unmounted or
// swapped. Nothing may be written on that disk, so the file's folder proves itself in one
// of two ways:
//
//   - It has the stamp that hashing last noted for the link.
//   - A file that was first hashed in the same folder verifies, or hashing has found it
//     under this stamp. That serves links of earlier releases, copies of a disk, and
//     file systems whose stamps change at each mount.
//
// A stray file under a bare mount point proves nothing, even once it has been hashed. Nor does
// any file in a folder with the stamp of one that was hashed elsewhere: disks share some files.
// Where stamps cannot tell, a file that lies at its own path on another hashed disk shows the swap.

// surveyFor is how long a list of the store's links, and what it has shown, is used.
const surveyFor = time.Minute

// noStamp is the stamp of a folder whose file system has nothing to tell it from another disk's.
const noStamp = "none"

// source is the stamps that a link's folder had when the link was made, and when
// hashing last found the file there. Either is empty if it was not noted.
type source struct{ first, last string }

func (f *Folder) sourcePath(id mesh.ItemID) string { return f.path(content.Path("sources", id)) }

func (f *Folder) readSource(id mesh.ItemID) (source, error) {
	data, err := readStart(f.sourcePath(id), maxIdentity)
	first, last, _ := strings.Cut(string(data), " ")
	return source{first, last}, ignoreMissing(err)
}

// noteSource records the folder of a link that is new, or has just been found right.
// It does not sync: a link that loses its note is only harder to prove lost.
func (f *Folder) noteSource(id mesh.ItemID, target string, isNew bool) error {
	now, err := folderStamp(filepath.Dir(target))
	if _, gone := os.Lstat(target); err != nil || gone != nil {
		return nil // the stamp may already be that of a bare mount point
	}
	was, err := f.readSource(id)
	noted := source{was.first, now}
	if isNew {
		noted.first = now
	}
	if err != nil || noted == was {
		return err
	}
	path := f.sourcePath(id)
	if err := errors.Join(makeFolder(f.path(sourcesDir)), makeFolder(filepath.Dir(path)), ignoreMissing(os.Remove(path))); err != nil {
		return err
	}
	return cmp.Or(os.WriteFile(path, []byte(noted.first+" "+noted.last), 0o644), os.Chmod(path, 0o644))
}

// absentDisk is an errUnavailable that names the folder which has not proved itself.
type absentDisk struct{ folder string }

func (a absentDisk) Error() string {
	return unavailable("the store links into %s, which is missing or is not what was hashed: %s with that folder", a.folder, acceptHint).Error()
}

func (absentDisk) Unwrap() error { return errUnavailable }

// absentAt returns an absentDisk for a path, or for the topmost of its folders that is missing.
func absentAt(path string) absentDisk {
	if _, err := os.Stat(filepath.Dir(path)); isGone(err) {
		return absentAt(filepath.Dir(path))
	}
	return absentDisk{path}
}

// isGone is isMissing, or a file in the place of a folder.
func isGone(err error) bool { return isMissing(err) || errors.Is(err, syscall.ENOTDIR) }

// linkTarget returns where a link leads, or "" if path is no link.
func linkTarget(path string) string {
	target, err := os.Readlink(path)
	if err != nil || filepath.IsAbs(target) {
		return target
	}
	return filepath.Join(filepath.Dir(path), target)
}

func leadsNowhere(link string) bool {
	_, err := os.Stat(link)
	return isGone(err) && linkTarget(link) != ""
}

// checkLink returns an absentDisk if path is a link that leads nowhere.
func (f *Folder) checkLink(ctx context.Context, path string) error {
	return f.disks.do(ctx, path, func() error {
		if leadsNowhere(path) {
			return absentAt(linkTarget(path))
		}
		return nil
	})
}

// provePlace returns nil if the folders that should hold an item's files are there.
// An operator may have linked fans to other disks.
func (f *Folder) provePlace(ctx context.Context, id mesh.ItemID) error {
	for _, name := range []string{content.ItemPath(id), content.TreePath(id)} {
		if err := f.checkLink(ctx, filepath.Dir(f.path(name))); err != nil {
			return err
		}
	}
	return f.proveSource(ctx, id)
}

// proveSource returns nil unless an item is a link into a folder that fails to prove itself.
func (f *Folder) proveSource(ctx context.Context, id mesh.ItemID) error {
	var target, now string
	var noted source
	path := f.path(content.ItemPath(id))
	err := f.disks.do(ctx, filepath.Dir(path), func() (err error) {
		if target = linkTarget(path); target != "" {
			noted, err = f.readSource(id)
		}
		return err
	})
	if err != nil || target == "" {
		return err
	}
	if err := f.checkLink(ctx, target); err != nil { // the file was moved, and left a link behind
		return err
	}
	dir := filepath.Dir(target)
	err = f.disks.do(ctx, dir, func() (err error) {
		if now, err = folderStamp(dir); isGone(err) {
			return absentAt(dir)
		}
		return err
	})
	if err != nil || now == noted.last && now != noStamp {
		return err
	}
	if swapped, err := f.isOnAnotherDisk(ctx, id, target, neighbours{dir, noted.first}); err != nil || swapped {
		return cmp.Or(err, error(absentDisk{dir}))
	}
	if err = f.proveByNeighbours(ctx, neighbours{dir, noted.first}, now); err != nil && unstamped(noted.first) && f.provedByItsDisk(ctx, target) {
		return nil
	}
	return err
}

func unstamped(stamp string) bool { return stamp == "" || stamp == noStamp }

// provedByItsDisk reports whether a file whose link has no stamp is still there, on a
// file system where another folder of such links proves itself. It may be alone in its own.
func (f *Folder) provedByItsDisk(ctx context.Context, target string) bool {
	device := func(path string) (uint64, error) {
		var device uint64
		err := f.disks.do(ctx, path, func() error {
			info, err := os.Stat(path)
			if err == nil {
				device = uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:unconvert // it is shorter on macOS
			}
			return err
		})
		if err != nil {
			return 0, err
		}
		return device, nil
	}
	own, absent := device(target)
	s, err := f.recentSurvey(ctx)
	if absent != nil || err != nil {
		return false
	}
	for group := range s.links {
		if !unstamped(group.first) || group.dir == filepath.Dir(target) {
			continue
		}
		if other, err := device(group.dir); err == nil && other == own && f.proveByNeighbours(ctx, group, fmt.Sprint("device ", own)) == nil {
			return true
		}
	}
	return false
}

// neighbours names the links that were made into one folder on one disk.
type neighbours struct{ dir, first string }

// A survey lists the store's links.
type survey struct {
	made  time.Time
	links map[neighbours][]mesh.ItemID
	dirs  map[string]string // where hashing last found the folder with each stamp
	disks map[string]bool   // the mount points of those folders
	found sync.Map          // of sighting to whether any of the links verified
}

type sighting struct {
	neighbours
	stamp string // of the folder at the time
}

func (f *Folder) proveByNeighbours(ctx context.Context, group neighbours, stamp string) error {
	s, err := f.recentSurvey(ctx)
	if err != nil {
		return err
	}
	proved, known := s.found.Load(sighting{group, stamp})
	if dir, hashed := s.dirs[stamp]; !known && hashed && dir != group.dir {
		return absentDisk{group.dir}
	}
	if !known {
		if proved, err = f.anyVerifies(ctx, s.links[group]); err != nil {
			return err
		}
		s.found.Store(sighting{group, stamp}, proved)
	}
	if !proved.(bool) {
		return absentDisk{group.dir}
	}
	return nil
}

// anyVerifies reports whether the start or the end of any of the items is right.
func (f *Folder) anyVerifies(ctx context.Context, ids []mesh.ItemID) (_ bool, unread error) {
	for _, id := range ids {
		item, release, err := f.open(ctx, id, content.Range{Length: 1})
		if err == nil {
			if item.Size == 0 {
				err = content.ErrMismatch // it proves nothing
			} else if err = item.Copy(io.Discard, id, content.Range{Length: 1}); err != nil {
				err = item.Copy(io.Discard, id, content.Range{Offset: item.Size - 1, Length: 1})
			}
			release()
		}
		if err == nil {
			return true, nil
		} else if !isLoss(err) {
			unread = err
		}
	}
	return false, unread
}

// recentSurvey may take long in a large store. It goes on if ctx ends, for the next caller.
func (f *Folder) recentSurvey(ctx context.Context) (*survey, error) {
	if s := f.survey.Load(); s != nil && time.Since(s.made) < surveyFor {
		return s, nil
	}
	select {
	case r := <-f.surveying.DoChan("", func() (any, error) { return f.newSurvey(context.WithoutCancel(ctx)) }):
		return r.Val.(*survey), r.Err
	case <-ctx.Done():
		return nil, unavailable("the store's links are still being listed")
	}
}

func (f *Folder) newSurvey(ctx context.Context) (*survey, error) {
	s := &survey{links: map[neighbours][]mesh.ItemID{}, dirs: map[string]string{}, disks: map[string]bool{}}
	var fans []string
	if err := f.disks.do(ctx, f.path(itemsDir), func() (err error) { fans, err = f.fans(itemsDir); return err }); err != nil {
		return nil, err
	}
	for _, fan := range fans {
		var ids []mesh.ItemID
		err := f.disks.do(ctx, fan, func() (err error) { ids, err = itemsIn(fan, -1); return err })
		for i := 0; i < len(ids) && err == nil; i++ {
			err = f.disks.do(ctx, fan, func() error { return f.addLink(s, ids[i]) })
		}
		if err != nil {
			return nil, err
		}
	}
	for group := range s.links {
		s.disks[f.disks.mountOf(group.dir)] = true
	}
	s.made = time.Now()
	f.survey.Store(s)
	return s, nil
}

func (f *Folder) addLink(s *survey, id mesh.ItemID) error {
	target := linkTarget(f.path(content.ItemPath(id)))
	if target == "" {
		return nil
	}
	noted, err := f.readSource(id)
	group := neighbours{filepath.Dir(target), noted.first}
	s.links[group] = append(s.links[group], id)
	if id != content.ID(nil) && noted.last != noStamp { // any disk may have an empty file
		s.dirs[noted.last] = group.dir
		s.found.Store(sighting{group, noted.last}, true)
	}
	return err
}
