package provider

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (d *daemon) sendWithin(capacity uint64, data []byte) error {
	uploader := upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: d.Archive, Capacity: capacity}
	return uploader.Upload(d.t.Context(), d.source.URL, own.Public().Sign, content.ID(data), uint64(len(data)), bytes.NewReader(data))
}

// onDisk adds up the store's items and tree files.
func (d *daemon) onDisk() (total uint64) {
	check(d.t, filepath.Walk(d.folder.String(), func(path string, info fs.FileInfo, err error) error {
		if _, notID := mesh.ParseItemID(filepath.Base(path)); err == nil && notID == nil && !strings.HasPrefix(path, d.folder.StateDir()) {
			total += uint64(info.Size())
		}
		return err
	}))
	return total
}

func TestAStoreNeverHoldsMoreThanWasOffered(t *testing.T) {
	const capacity = 200_000
	for seed := range uint64(5) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		d, refusals := serveAt(t, dir, ""), 0
		some := func() []byte { i := random.IntN(20); return randomBytes(byte(i), 3000*(i+1)) }
		for range 30 {
			switch data := some(); random.IntN(5) {
			case 0:
				d.prune(data, func() bool { return true })
			case 1:
				d.stop()
				d = serveAt(t, dir, "")
			case 2:
				var senders sync.WaitGroup
				for _, data := range [][]byte{data, some(), some(), some()} {
					senders.Go(func() { _ = d.sendWithin(capacity, data) }) // any may be refused
				}
				senders.Wait()
			default:
				d.uploads.mu.Lock()
				d.uploads.recountAt = time.Time{}
				d.uploads.mu.Unlock()
				fits := d.passesChallenge(data) || d.onDisk()+footprint(uint64(len(data))) <= capacity
				if err := d.sendWithin(capacity, data); (err == nil) != fits || err != nil && !strings.Contains(err.Error(), "507") {
					t.Fatalf("seed %d: %d bytes beside %d: %v", seed, len(data), d.onDisk(), err)
				} else if err != nil {
					refusals++
				}
			}
			if held := d.onDisk(); held > capacity {
				t.Fatalf("seed %d: the store holds %d bytes", seed, held)
			}
		}
		if refusals == 0 {
			t.Errorf("seed %d: the store was never full", seed)
		}
	}
}

func TestParallelUploadsFillAStoreToItsLastByte(t *testing.T) {
	const size, fit = 50_000, 5
	for capacity, want := range map[uint64]uint64{fit * footprint(size): fit, fit*footprint(size) - 1: fit - 1} {
		d := start(t, nil)
		var senders sync.WaitGroup
		for i := range byte(fit) {
			senders.Go(func() { _ = d.sendWithin(capacity, randomBytes(i, size)) })
		}
		if senders.Wait(); d.onDisk() != want*footprint(size) {
			t.Errorf("of %d bytes offered, %d are used, want %d", capacity, d.onDisk(), want*footprint(size))
		}
	}
}

func TestTheDaemonsOwnCapacityBindsEverySender(t *testing.T) {
	d := start(t, func(c *Config) { c.Capacity = 150 })
	check(t, d.sendWithin(0, randomBytes(1, 100)))
	for _, listed := range []uint64{0, 1000} {
		wantError(t, d.sendWithin(listed, randomBytes(2, 100)), "offers 150")
	}
	_, d = startBucket(t, randomBytes(1, 100))
	check(t, d.sendWithin(150, randomBytes(1, 100)))
	wantError(t, d.sendWithin(150, randomBytes(2, 100)), "holds 100")
}
