package provider

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

func TestPruningSparesLinksAndNewUploads(t *testing.T) {
	d := start(t, nil)
	gone, again, recent, linked := randomBytes(1, 40_000), randomBytes(2, 40_000), randomBytes(3, 100), randomBytes(4, 100)
	own := filepath.Join(t.TempDir(), "own")
	check(t, os.WriteFile(own, linked, 0o600))
	d.add(recent)
	check(t, d.folder.Link(t.Context(), content.ID(linked), storage.Original{Name: own}))
	old := time.Now().Add(-time.Hour).Truncate(time.Minute)
	for _, data := range [][]byte{gone, again} {
		id := d.add(data).ID
		for _, path := range []string{d.inStore(content.ItemPath(id)), d.inStore(content.TreePath(id)), own} {
			check(t, os.Chtimes(path, time.Time{}, old))
		}
	}
	files, err := d.folder.Files()
	if check(t, err); len(files) != 3 || !files[content.ID(gone)].Written.Equal(old) || !files[content.ID(again)].Written.Equal(old) {
		t.Fatalf("the store's own files are %v", files)
	}

	d.add(again)
	pruner, err := d.folder.Pruner(t.Context())
	check(t, err)
	defer pruner.Close()
	for i, data := range [][]byte{gone, again, recent, linked} {
		_, removed, err := pruner.Remove(content.ID(data), old, func() bool { return true })
		if check(t, err); removed != (i == 0) || removed == (d.serves(data) == mesh.Pass) {
			t.Errorf("item %d: removed is %v, and a read gives %v", i, removed, d.serves(data))
		}
	}
	if _, err := os.Stat(d.inStore(content.TreePath(content.ID(gone)))); !fault.IsMissing(err) {
		t.Errorf("the tree file is left: %v", err)
	}
}

// A prunerOf is one provider's prune, stopped between any two of its steps.
type prunerOf struct {
	*daemon
	pruner *aside.Pruner
	next   chan string   // what step 2 is to do: "read", "decide" or "crash"
	paused chan struct{} // closed when the deletion has ended
}

// begin sets the copy aside, and will trust whatever witness serves the item.
func (p *prunerOf) begin(data []byte, witness *daemon) {
	var err error
	p.pruner, err = p.folder.Pruner(p.t.Context())
	check(p.t, err)
	p.next, p.paused = make(chan string), make(chan struct{})
	written := p.written(data)
	go func() {
		defer close(p.paused)
		defer p.pruner.Close() // as the system does for a process that dies
		_, _, err := p.pruner.Remove(content.ID(data), written, func() (served bool) {
			for {
				p.paused <- struct{}{}
				switch <-p.next {
				case "read":
					served = witness.serves(data) == mesh.Pass
				case "decide":
					return served
				default:
					runtime.Goexit()
				}
			}
		})
		if err != nil {
			p.t.Error(err)
		}
	}()
	p.await()
}

func (p *prunerOf) await() {
	if _, running := <-p.paused; !running {
		p.pruner = nil
	}
}

func (p *prunerOf) step(what string) { p.next <- what; p.await() }

// Changes to the catalog decide only who prunes and whom it trusts, so here
// anyone may at any time, and may trust anyone. Two providers share one folder.
func TestNoOrderOfPrunesUploadsAndCrashesDeletesTheLastCopy(t *testing.T) {
	providers := []*prunerOf{{daemon: start(t, nil)}, {daemon: start(t, nil)}, {daemon: start(t, nil)}}
	witnesses := []*daemon{start(t, func(c *Config) { c.Store = providers[0].folder })}
	for _, p := range providers {
		witnesses = append(witnesses, p.daemon)
	}
	deletions := 0
	for seed := range byte(60) {
		random, data := rand.New(rand.NewPCG(uint64(seed), 0)), randomBytes(seed, 20_000)
		holders := 2 + random.IntN(2)
		for _, p := range providers[:holders] {
			p.add(data)
		}
		for range 60 {
			switch p, draw := providers[random.IntN(len(providers))], random.IntN(40); {
			case draw == 0 && seed%2 == 0:
				p.add(data)
			case draw < 4:
				check(t, p.health(t.Context())) // the daemon mends what a crash left
			case p.pruner == nil:
				p.begin(data, witnesses[random.IntN(len(witnesses))])
			case draw < 7:
				p.step("crash")
			case draw < 25:
				p.step("read")
			default:
				p.step("decide")
			}
		}
		left := 0
		for _, p := range providers {
			if p.pruner != nil {
				p.step("crash")
			}
			p.awaitHealthCheck() // or health could share one that began before the crash
			check(t, p.health(t.Context()))
			// The other daemon of a shared folder may have taken the lock first, and still be putting the copy back.
			after := osfile.FolderLock(p.inStore(aside.LockDir))
			check(t, errors.Join(after.Lock(), after.Unlock()))
			if p.serves(data) == mesh.Pass {
				left++
			}
		}
		if deletions += max(holders-left, 0); left == 0 {
			t.Fatalf("seed %d: no copy is left", seed)
		}
	}
	if deletions < 20 {
		t.Errorf("only %d copies were deleted, so little was tested", deletions)
	}
}
