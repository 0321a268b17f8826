//go:build e2e && linux

package bench

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// typicalItem is the mean size of the archive's items.
const typicalItem = 160_000_000

// store is one daemon with items of the typical size.
type store struct {
	*desk
	items   []inventory.Row
	server  daemon
	address string
	fetcher *fetch.Fetcher
}

// TestDaemon shows what a challenge of 1 KiB costs a provider's processor when
// the item is cached, and its disk when it is not.
func TestDaemon(t *testing.T) {
	s := &store{desk: newDesk(t), address: freeAddress(), fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: time.Minute})}
	s.fill(sized(2, 12))
	s.server, _ = s.start(s.address, "provider", "serve", "--dir", "store")
	s.cold("first of an item", len(s.items))
	s.cold("later", sized(20, 300))
	s.download("from disk")
	s.download("cached")
	s.connections()
}

// cpu reads the daemon's own clock, since /proc counts in steps of 10 ms.
func (s *store) cpu() time.Duration {
	const wholeProcess = 2 // CPUCLOCK_SCHED
	var used unix.Timespec
	must(0, unix.ClockGettime(int32(^s.server.Process.Pid<<3|wholeProcess), &used))
	return time.Duration(used.Nano())
}

func (s *store) fill(items int) {
	must(0, os.Mkdir(s.path("files"), 0o700))
	for i := range items {
		var key [32]byte
		binary.BigEndian.PutUint64(key[:], *seed+uint64(i))
		file := must(os.Create(s.path(fmt.Sprint("files/", i))))
		must(io.CopyN(file, rand.NewChaCha8(key), typicalItem))
		must(0, file.Sync())
		must(0, file.Close())
	}
	s.run(nil, "provider", "hash", "files", "--dir", "store", "--name", "p")
	listed := must(os.Open(s.path("inventory.csv")))
	defer listed.Close()
	must(0, inventory.Read(listed, func(row inventory.Row) error { s.items = append(s.items, row); return nil }))
}

func (s *store) challenge(item inventory.Row) {
	offset := rand.N(item.Size/content.ChunkSize) * content.ChunkSize
	if _, _, err := s.fetcher.Challenge(s.Context(), fetch.Source{URL: "http://" + s.address}, item.ID, item.Size, offset, content.ChunkSize); err != nil {
		s.Error(err)
	}
}

func (s *store) filesOf(item inventory.Row) []string {
	return []string{folderstore.CopyPath(s.path("store"), item.ID), filepath.Join(s.path("store"), content.TreePath(item.ID))}
}

// cold drops an item and its tree file from the page cache before each
// challenge, and sees what has come back. The inodes stay cached.
func (s *store) cold(what string, n int) {
	var reads, bytes, mostReads, mostBytes int
	for i := range n {
		item := s.items[i%len(s.items)]
		s.evict(item)
		s.challenge(item)
		time.Sleep(5 * time.Millisecond) // for any readahead to arrive
		r, b := resident(s.filesOf(item))
		reads, bytes, mostReads, mostBytes = reads+r, bytes+b, max(mostReads, r), max(mostBytes, b)
	}
	row("a cold challenge, "+what, "%.2f reads of %.1f KiB; at most %d and %d KiB", float64(reads)/float64(n), float64(bytes)/1024/float64(n), mostReads, mostBytes>>10)
}

func (s *store) evict(item inventory.Row) {
	for _, path := range s.filesOf(item) {
		file := must(os.Open(path))
		must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(0, file.Close())
	}
}

// resident counts the separate runs of the files that are in the page cache, and their bytes.
func resident(paths []string) (runs, bytes int) {
	for _, path := range paths {
		file := must(os.Open(path))
		mapped := must(unix.Mmap(int(file.Fd()), 0, int(must(file.Stat()).Size()), unix.PROT_READ, unix.MAP_SHARED))
		pages := make([]byte, (len(mapped)+os.Getpagesize()-1)/os.Getpagesize())
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
			panic(errno)
		}
		for i, page := range pages {
			if bytes += int(page&1) * os.Getpagesize(); page&1 == 1 && (i == 0 || pages[i-1]&1 == 0) {
				runs++
			}
		}
		must(0, unix.Munmap(mapped))
		must(0, file.Close())
	}
	return runs, bytes
}

// download reads each item whole, which leaves it cached.
func (s *store) download(what string) {
	began, before := time.Now(), s.cpu()
	for _, item := range s.items {
		must(s.fetcher.Read(s.Context(), io.Discard, fetch.Source{URL: "http://" + s.address}, item.ID, item.Size, 0, item.Size))
	}
	megabytes := float64(len(s.items)) * typicalItem / 1e6
	row("a download, "+what, "%.0f MB/s, CPU %v a GB", megabytes/time.Since(began).Seconds(), rounded(time.Duration(float64(s.cpu()-before)*1000/megabytes)))
}

func (s *store) connections() {
	const workers = 16
	each, before := sized(2000, 4000), s.cpu()
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			for range each {
				s.challenge(s.items[rand.N(len(s.items))])
			}
		})
	}
	running.Wait()
	row("a cached challenge, on a new connection", "CPU %v", rounded((s.cpu()-before)/time.Duration(workers*each)))
}
