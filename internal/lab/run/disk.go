package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func (p *process) backup() string { return p.data + ".old" }
func (p *process) filler() string { return p.data + ".filler" }

// backUp copies a frozen auditor's folder, for an act that restores it. By default the copy is
// half an epoch old, so that it lacks acknowledgements of the open epoch.
func (s *supervisor) backUp(ctx context.Context, p *process, act *scenario.Act) error {
	at := act.From
	if at.Offset -= cmp.Or(act.By, s.world.Epoch/2); !s.reach(ctx, at) {
		return nil
	}
	p.afflicted.Lock()
	defer p.afflicted.Unlock()
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond) // a signal takes effect only when the process is next scheduled
	dirs := []string{"."}
	if p.catalog != "" { // that is too large to copy, and is given again
		dirs = []string{auditor.RecordsDir, auditor.PublicDir}
	}
	errs := []error{os.RemoveAll(p.backup()), os.Mkdir(p.backup(), 0o700)}
	for _, dir := range dirs {
		errs = append(errs, shell(`cp -a "$1" "$2"`, p.data+"/"+dir, p.backup()))
	}
	return errors.Join(errs...)
}

// spoil changes the folder of an auditor that is down.
func (p *process) spoil(how string) error {
	switch how {
	case scenario.EmptyDisk:
		return os.RemoveAll(p.data)
	case scenario.OldDisk:
		return errors.Join(os.RemoveAll(p.data), os.Rename(p.backup(), p.data))
	case scenario.DamagedDisk:
		return p.damage()
	}
	return nil
}

// damage flips a bit in each file of the kinds that docs/operating/operations.md says
// the daemon repairs: its records, its catalog and its latest verdict.
func (p *process) damage() error {
	latest := 0
	epochs, _ := filepath.Glob(filepath.Join(p.data, "public/v1/epochs/*/head"))
	for _, head := range epochs {
		epoch, _ := strconv.Atoi(filepath.Base(filepath.Dir(head)))
		latest = max(latest, epoch)
	}
	for _, pattern := range []string{"records/*.log", "catalog/trees/*", "catalog/index/*", fmt.Sprintf("public/v1/epochs/%d/*", latest)} {
		paths, _ := filepath.Glob(filepath.Join(p.data, pattern))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err == nil && len(data) > 0 {
				data[rand.N(len(data))] ^= 1
				err = errors.Join(os.Remove(path), os.WriteFile(path, data, 0o644))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// largestDisk keeps fillDisk from filling a disk that is not the run's own.
const largestDisk = 16 << 30

// fillDisk takes all free space, and whatever is freed.
func (p *process) fillDisk(during context.Context) (end func() error, err error) {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(filepath.Dir(p.data), &disk); err != nil {
		return nil, err
	}
	if disk.Blocks*uint64(disk.Bsize) > largestDisk {
		return nil, fmt.Errorf("%s needs a file system of its own, of at most %d GiB", p.data, largestDisk>>30)
	}
	file, err := os.Create(p.filler())
	if err != nil {
		return nil, err
	}
	p.full.Store(true)
	return background(func() (err error) {
		defer p.full.Store(false)
		var size int64
		for wait.For(during, 20*time.Millisecond) {
			for step := int64(largestDisk); step >= 1024; step /= 2 {
				if allocate(file, size, step) == nil {
					size += step
				}
			}
		}
		if size == 0 {
			err = errors.New("the file system allocated nothing")
		}
		return errors.Join(err, file.Close(), os.Remove(p.filler()))
	}), nil
}
