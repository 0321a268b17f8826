package folderstore

import (
	"cmp"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// sampledFolders is how many of the store's 256 fans a health check looks into.
const sampledFolders = 16

// OpenProven is Open, since nothing can answer in a folder's place.
func (f *Folder) OpenProven(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return f.Open(ctx, id, r)
}

// explainAbsence returns err, from opening an item, unless the copy is only out of service.
func (f *Folder) explainAbsence(id mesh.ItemID, err error) error {
	if !fault.IsMissing(err) {
		return err
	}
	if _, err := aside.Stat(prunedFolder{f}, id); err == nil {
		return fault.Unavailable("prune has set item %v aside", id)
	}
	return err
}

// Health also returns to service what a prune that crashed has left aside.
func (f *Folder) Health(ctx context.Context) error {
	f.disks.refresh()
	err := f.visit(ctx, f.Scratch(), func() error {
		if _, err := os.Stat(f.Scratch()); err != nil {
			return cmp.Or(f.CheckOwn(), fault.Unavailable("the store has vanished: %v", err))
		}
		if err := aside.Recover(prunedFolder{f}); err != nil {
			return fault.Unavailable("cannot put back the copies that prune left in %s: %v", f.path(aside.Dir), err)
		}
		return nil
	})
	if err = cmp.Or(f.disks.hung(), err); err != nil {
		return err
	}
	_, err = storage.OrGiveUp(ctx, func() (any, error) { return nil, f.checkSamples(ctx) })
	return err
}

// CheckAccess returns an error if the system would refuse to write an upload's files. It writes nothing.
func (f *Folder) CheckAccess(ctx context.Context) error {
	for _, dir := range []string{storage.ScratchDir, storage.ItemsDir, storage.TreesDir, "v1/state"} {
		path := f.path(dir)
		if err := f.visit(ctx, path, func() error { return fault.IgnoreMissing(osfile.CheckWritable(path)) }); err != nil {
			return &fs.PathError{Op: "write to", Path: path, Err: err}
		}
	}
	return nil
}

// visit is disks.do that returns when ctx ends, even if the call hangs.
func (f *Folder) visit(ctx context.Context, path string, call func() error) error {
	_, err := storage.OrGiveUp(ctx, func() (any, error) { return nil, f.disks.do(ctx, path, call) })
	return err
}

// checkSamples returns an error if the daemon may not read the store's files, judging by a few.
func (f *Folder) checkSamples(ctx context.Context) error {
	var fans []string
	if err := f.disks.do(ctx, f.path(storage.ItemsDir), func() (err error) { fans, err = f.fans(storage.ItemsDir); return err }); err != nil {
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
	err := f.disks.do(ctx, fan, func() error {
		ids, _ = copiesIn(fan, 2) // a read will show any trouble with one fan
		return checkLeads(fan)
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	var path string
	if err := f.disks.do(ctx, fan, func() error { path = f.copyPath(ids[0]); return nil }); err != nil {
		return err
	}
	return f.disks.do(ctx, path, func() error { return checkOpens(path) })
}

// checkLeads returns an error if a fan is a link that leads nowhere, and so takes no uploads.
func checkLeads(fan string) error {
	if leadsNowhere(fan) {
		return fault.Unavailable("the store links into %s, which is missing: %s", linkTarget(fan), storage.AcceptHint)
	}
	return nil
}

// checkOpens returns an error if the daemon may not read a file. That it is absent is no error here.
func checkOpens(path string) error {
	opened, _, err := openFile(path, false)
	if opened.close(); fault.IsLoss(err) {
		return nil
	}
	return err
}
