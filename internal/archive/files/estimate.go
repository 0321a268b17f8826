package files

import (
	"cmp"
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"time"
)

// estimateAfter is how long work may take before its total is counted, so quick work pays nothing for that.
const estimateAfter = time.Second

// estimate counts in the background the files that each visits, and tells expect.
// The caller ends it with stop.
func estimate(ctx context.Context, expect func(files, bytes uint64), each func(add func(size uint64) error) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mu sync.Mutex // stop does not wait for the count, which a hung disk could hold up
	timer := time.AfterFunc(estimateAfter, func() {
		var files, bytes uint64
		err := each(func(size uint64) error {
			files, bytes = files+1, bytes+size
			return ctx.Err()
		})
		mu.Lock()
		defer mu.Unlock()
		if cmp.Or(err, ctx.Err()) == nil {
			expect(files, bytes)
		}
	})
	return func() {
		timer.Stop()
		cancel()
		mu.Lock()
		defer mu.Unlock()
		expect(0, 0)
	}
}

// measure calls add for each file under root that it can see.
func measure(root string, add func(size uint64) error) error {
	return filepath.WalkDir(root+"/", func(_ string, entry fs.DirEntry, unreadable error) error {
		if unreadable == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				return add(uint64(info.Size()))
			}
		}
		return nil
	})
}
