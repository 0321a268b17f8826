package provider

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// sampledFolders is how many of the store's 256 fans a health check looks into.
const sampledFolders = 16

func (f *Folder) openProven(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	if err := f.provePlace(ctx, id); err != nil {
		if errors.As(err, new(absentDisk)) {
			f.away.Store(&id)
		}
		return content.Item{}, nil, err
	}
	return f.open(ctx, id, r)
}

// explainAbsence returns err, from opening an item, unless the copy is only out of service.
func (f *Folder) explainAbsence(id mesh.ItemID, err error) error {
	if !isMissing(err) {
		return err
	}
	if _, err := os.Lstat(f.asidePath(id)); err == nil {
		return unavailable("prune has set item %v aside", id)
	}
	return err
}

// health also returns to service what a prune that crashed has left aside.
func (f *Folder) health(ctx context.Context) error {
	f.disks.refresh()
	err := f.visit(ctx, f.scratch(), func() error {
		if _, err := os.Stat(f.scratch()); err != nil {
			return unavailable("the store has vanished: %v", err)
		}
		if err := aside.Recover(prunedFolder{f}); err != nil {
			return unavailable("cannot put back the copies that prune left in %s: %v", f.path(aside.Dir), err)
		}
		return nil
	})
	if err = cmp.Or(f.disks.hung(), err); err != nil {
		return err
	}
	_, err = orGiveUp(ctx, func() (any, error) { return nil, f.checkLinks(ctx) })
	return err
}

// checkAccess returns an error if the system would refuse to write an upload's files. It writes nothing.
func (f *Folder) checkAccess(ctx context.Context) error {
	for _, dir := range []string{scratchDir, itemsDir, treesDir, "v1/state"} {
		path := f.path(dir)
		if err := f.visit(ctx, path, func() error { return ignoreMissing(osfile.CheckWritable(path)) }); err != nil {
			return &fs.PathError{Op: "write to", Path: path, Err: err}
		}
	}
	return nil
}

// visit is disks.do that returns when ctx ends, even if the call hangs.
func (f *Folder) visit(ctx context.Context, path string, call func() error) error {
	_, err := orGiveUp(ctx, func() (any, error) { return nil, f.disks.do(ctx, path, call) })
	return err
}

// checkLinks looks at the item whose disk was last found absent, and at a few others.
func (f *Folder) checkLinks(ctx context.Context) error {
	if away := f.away.Load(); away != nil {
		if err := f.checkReach(ctx, *away); err != nil {
			return err
		}
		f.away.CompareAndSwap(away, nil)
	}
	var fans []string
	if err := f.disks.do(ctx, f.path(itemsDir), func() (err error) { fans, err = f.fans(itemsDir); return err }); err != nil {
		return err
	}
	rand.Shuffle(len(fans), func(i, j int) { fans[i], fans[j] = fans[j], fans[i] })
	for _, fan := range fans[:min(len(fans), sampledFolders)] {
		if err := f.checkSample(ctx, fan); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) checkSample(ctx context.Context, fan string) error {
	var ids []mesh.ItemID
	err := f.checkLink(ctx, fan)
	if err == nil {
		err = f.disks.do(ctx, fan, func() error {
			ids, _ = itemsIn(fan, 1) // a read will show any trouble with one fan
			return nil
		})
	}
	if err != nil || len(ids) == 0 {
		return err
	}
	path := f.path(content.ItemPath(ids[0]))
	if err = f.checkLink(ctx, path); err == nil {
		return f.disks.do(ctx, path, func() error { return checkOpens(path) })
	} else if !errors.As(err, new(absentDisk)) {
		return err
	}
	if err = f.provePlace(ctx, ids[0]); errors.As(err, new(absentDisk)) {
		f.away.Store(&ids[0])
	}
	return err
}

// checkOpens returns an error if the daemon may not read a file. That it is lost is no error here.
func checkOpens(path string) error {
	opened, _, err := openFile(path, false)
	if opened.close(); isLoss(err) {
		return nil
	}
	return err
}
