package folderstore

import (
	"context"
	"maps"
	"path/filepath"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// maxLinks is how many links a path may lead through, as on Linux.
const maxLinks = 40

// mounts gives a name for the device at each mount point.
type mounts map[string]string

// disks tells which disk a path leads to, so that each has lanes of its own and
// one that hangs holds up no other.
//
// Asking the file itself would hang with its disk. So paths are followed one name
// at a time, each in a lane of the disk that holds the name. The result only picks
// lanes: if it is out of date, a read waits in the wrong one and is still right.
type disks struct {
	list   func() (mounts, error)
	blocks *semaphore.Weighted // of downloads, on all disks

	mu      sync.Mutex
	mounts  mounts
	used    map[string]*disk // by device
	folders map[string]place // that have been followed since the last refresh
}

// place is a path with no links in it, and its disk.
type place struct {
	path string
	disk *disk
}

func newDisks(list func() (mounts, error)) *disks {
	d := &disks{list: list, blocks: semaphore.NewWeighted(maxBlocks), used: map[string]*disk{}}
	d.refresh()
	return d
}

// refresh learns what has been mounted, unmounted or linked elsewhere. Where the
// system does not say, all is one disk.
func (d *disks) refresh() {
	table, err := d.list()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.folders = map[string]place{}; err == nil {
		d.mounts = table
		maps.DeleteFunc(d.used, func(device string, used *disk) bool { return table[used.name] != device })
	}
}

// known returns the place of a mount point, or of a folder that has been followed.
func (d *disks) known(path string) (place, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	device, mounted := d.mounts[path]
	if !mounted && !osfile.IsRoot(path) {
		p, ok := d.folders[path]
		return p, ok
	}
	if d.used[device] == nil {
		d.used[device] = newDisk(path)
	}
	return place{path, d.used[device]}, true
}

// holding returns the disk that an absolute path leads to, or would if it existed.
// It fails if a disk on the way has no time for it.
func (d *disks) holding(ctx context.Context, path string) (*disk, error) {
	return d.holdingFor(ctx, path, content.Range{})
}

// holdingFor is holding on behalf of a read, in whose lanes it waits.
func (d *disks) holdingFor(ctx context.Context, path string, r content.Range) (*disk, error) {
	links := maxLinks
	p, err := d.follow(ctx, filepath.Clean(path), r, &links)
	return p.disk, err
}

func (d *disks) follow(ctx context.Context, path string, r content.Range, links *int) (p place, err error) {
	dir := filepath.Dir(path)
	above, ok := d.known(dir)
	if !ok {
		if above, err = d.follow(ctx, dir, r, links); err != nil {
			return p, err
		}
		d.mu.Lock()
		d.folders[dir] = above
		d.mu.Unlock()
	}
	path = filepath.Join(above.path, filepath.Base(path))
	if p, ok = d.known(path); ok {
		return p, nil
	}
	var target string
	err = above.disk.laneToOpen(r).do(ctx, func() error {
		target, _ = symlink.Read(path) // using the path will show any trouble
		return nil
	})
	if target == "" || *links == 0 {
		return place{path, above.disk}, err
	}
	if *links--; !filepath.IsAbs(target) {
		target = above.path + "/" + target
	}
	return d.follow(ctx, filepath.Clean(target), r, links)
}

// do runs a short call that may wait for the disk that path leads to.
func (d *disks) do(ctx context.Context, path string, call func() error) error {
	on, err := d.holding(ctx, path)
	if err != nil {
		return err
	}
	return on.small.do(ctx, call)
}

// hung returns an error if any disk is hung.
func (d *disks) hung() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, used := range d.used {
		if err := used.hung(); err != nil {
			return err
		}
	}
	return nil
}
