//go:build e2e

package bench

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

const (
	siteAuditors  = 4
	siteProviders = 6
)

// site is a small mesh of real daemons, with real files.
type site struct {
	*desk
	files     []names.File
	auditors  [][2]string // addresses for clients and for peers
	providers []string
	daemons   []daemon // of the providers
	client    *client.Client
	// providerCount replaces siteProviders, unless it is 0.
	providerCount int
	// epoch replaces an epoch of 10 s, unless it is empty.
	epoch string
	// uplinks, unless nil, puts each provider behind a capped uplink, and counts the bytes that they send.
	uplinks *atomic.Int64
	// behind, unless nil, returns the public address of a provider's daemon.
	behind func(daemon string) string
}

// TestStorage follows files from a folder to the providers, and back.
func TestStorage(t *testing.T) {
	s := &site{desk: newDesk(t)}
	s.enrol()
	s.store(sized(300, 50_000))
	s.found()
	s.use()
	s.challenge("small items", s.providers[0], s.heldBy(0))
	s.repair()
}

func (s *site) enrol() {
	records := []any{"archive", "init", "client.json"}
	s.run(nil, "keys", "client", "--name", "client")
	for i := range siteAuditors {
		name, addr, peer := fmt.Sprint("auditor-", i), freeAddress(), freeAddress()
		s.run(nil, "keys", "auditor", "--name", name, "--url", "http://"+addr, "--peer", peer, "--out", name)
		s.auditors, records = append(s.auditors, [2]string{addr, peer}), append(records, name+".json")
	}
	for i := range cmp.Or(s.providerCount, siteProviders) {
		name, addr := fmt.Sprint("provider-", i), freeAddress()
		public := addr
		if s.uplinks != nil {
			public = s.behindUplink(addr)
		} else if s.behind != nil {
			public = s.behind(addr)
		}
		s.run(nil, "keys", "provider", "--name", name, "--url", "http://"+public, "--runs-jobs", "--out", name)
		s.providers, records = append(s.providers, addr), append(records, name+".json")
	}
	var made struct {
		Details struct {
			Key string `json:"archive_key"`
		}
	}
	s.run(&made, records...)
	s.startProviders("--archive-key", made.Details.Key)
}

func (s *site) startProviders(flags ...any) (slowest time.Duration) {
	for _, p := range s.daemons {
		p.stop()
	}
	s.daemons = nil
	for i, addr := range s.providers {
		name := fmt.Sprint("provider-", i)
		p, took := s.start(addr, append([]any{"provider", "serve", "--dir", name, "--key", name + ".key", "--allow", loopback}, flags...)...)
		s.daemons, slowest = append(s.daemons, p), max(slowest, took)
	}
	return slowest
}

// writeFiles makes distinct text files of log-normal sizes, a median of 3 KB and a few of many MB.
func (s *site) writeFiles(n int) (total int) {
	for i := range n {
		data := fmt.Appendf(nil, "file %d\n", i)
		for size := int(min(3000*math.Exp(1.8*s.rand.NormFloat64()), 32<<20)); len(data) < size; {
			data = fmt.Appendf(data, "%x %x\n", s.rand.Uint64(), s.rand.Uint64())
		}
		path := s.path(fmt.Sprintf("files/%d/%d.txt", hot(s.rand, 1000), i))
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, data, 0o600))
		total += len(data)
	}
	return total
}

func (s *site) store(n int) {
	total := s.writeFiles(n)
	s.run(nil, "archive", "import", "files").print(fmt.Sprintf("archive import, %d files of %d MB", n, total/1e6))
	s.run(nil, "archive", "import", "files").print("archive import, nothing changed")
	s.run(&s.files, "archive", "files")
	s.expect(len(s.files) == n, "%d files of %d were imported", len(s.files), n)
	s.rand.Shuffle(n, func(i, j int) { s.files[i], s.files[j] = s.files[j], s.files[i] })
	s.run(nil, "archive", "place", "--copies", 3, "--allow", loopback).print(fmt.Sprintf("archive place, %d copies", 3*n))
	s.expectCopies(0)
}

// heldBy returns the files of which a provider's disk has the right bytes.
func (s *site) heldBy(provider int) []names.File {
	return slices.DeleteFunc(slices.Clone(s.files), func(f names.File) bool {
		data, err := os.ReadFile(folderstore.CopyPath(s.path(fmt.Sprintf("provider-%d", provider)), f.ID))
		return err != nil || !bytes.Equal(data, must(os.ReadFile(f.Path)))
	})
}

// expectCopies checks that each file has three right copies, on providers from first on.
func (s *site) expectCopies(first int) {
	copies := map[mesh.ItemID]int{}
	for p := first; p < siteProviders; p++ {
		for _, f := range s.heldBy(p) {
			copies[f.ID]++
		}
	}
	for _, f := range s.files {
		s.expect(copies[f.ID] == 3, "%s has %d copies", f.Path, copies[f.ID])
	}
}

func (s *site) found() {
	s.run(nil, "archive", "found", "--name", "bench", "--test", "--start", "2s", "--epoch", cmp.Or(s.epoch, "10s"), "--param", "min_runs=40")
	must(0, os.Link(s.path("archive/genesis.json"), s.path("genesis.json")))
	row("provider serve, until it answers", "%v", rounded(s.startProviders("--genesis", "genesis.json", "--jobs", 2, "--allow", loopback)))
	for i, addr := range s.auditors {
		name := fmt.Sprint("auditor-", i)
		s.start(addr[0], "auditor", "--genesis", "genesis.json", "--key", name+".key", "--data-dir", name, "--peer-listen", addr[1], "--allow", loopback)
	}
	s.run(nil, "archive", "submit").print("archive submit")
	s.client = must(client.New(must(client.LoadGenesis(s.path("genesis.json"))), client.Options{StateDir: s.TempDir()}))
	s.awaitStanding(0, client.Standing.Passes)
}

func (s *site) awaitStanding(p client.ProviderID, want func(client.Standing) bool) {
	s.await("a verdict", func() bool {
		v, err := s.client.Latest(s.Context())
		return err == nil && want(must(v.Provider(s.Context(), p)).Standing)
	})
}

func (s *site) use() {
	must(0, os.WriteFile(s.path("count.wasm"), job.WordCount, 0o600))
	each := func(name string, n int, command []any, right func(file, out []byte) bool) {
		repeat(name, n, func() cost {
			var out bytes.Buffer
			f := s.files[hot(s.rand, len(s.files))]
			took := s.run(&out, append(command, f.ID)...)
			s.expect(right(must(os.ReadFile(f.Path)), out.Bytes()), "%s is wrong for %s: %.100q", name, f.Path, out.Bytes())
			return took
		})
	}
	each("get", sized(30, 300), []any{"get"}, bytes.Equal)
	each("job run", sized(10, 100), []any{"job", "run", "count.wasm"}, func(file, out []byte) bool {
		want := fmt.Sprint(bytes.Count(file, []byte("\n")), len(bytes.Fields(file)), len(file))
		return strings.Join(strings.Fields(string(out)), " ") == want
	})
}

// challenge reads random ranges as auditors do, on a new connection each.
func (s *site) challenge(what, addr string, files []names.File) {
	const workers = 16
	fetcher, source := fetch.New(fetch.Config{Allow: fetch.Loopback}), fetch.Source{URL: "http://" + addr}
	times, server := make([]time.Duration, sized(100, 2000)*workers), s.daemons[slices.Index(s.providers, addr)]
	before := server.cpu()
	var running sync.WaitGroup
	for share := range slices.Chunk(times, len(times)/workers) {
		running.Go(func() {
			for i := range share {
				f := files[rand.N(len(files))]
				offset, began := rand.N(f.Size), time.Now()
				if _, _, err := fetcher.Challenge(s.Context(), source, f.ID, f.Size, offset, min(f.Size-offset, 1+rand.N[uint64](4096))); err != nil {
					s.Error(err)
					return
				}
				share[i] = time.Since(began)
			}
		})
	}
	running.Wait()
	slices.Sort(times)
	row("a provider's challenges, "+what, "CPU %v each, slowest 1%% %v",
		rounded((server.cpu()-before)/time.Duration(len(times))), rounded(times[len(times)*99/100]))
}

func (s *site) repair() {
	lost := s.heldBy(0)
	s.daemons[0].stop()
	s.awaitStanding(0, client.Standing.Failed)
	s.run(nil, "repair", "--patience", 1).print(fmt.Sprintf("repair, a dead provider's %d copies", len(lost)))
	s.expectCopies(1)
	s.prune(lost)
}

// prune deletes the copies that repair replaced. An absent provider keeps them listed until they are released.
func (s *site) prune(released []names.File) {
	s.run(nil, "archive", "release", "provider-0", "--all").print("archive release, those copies")
	args := []any{"provider", "prune", "provider-0", "--dir", "provider-0", "--key", "provider-0.key", "--keep", 0, "--allow", loopback}
	s.await("the release to take force", func() bool {
		var would struct{ Items []mesh.ItemID }
		time.Sleep(time.Second)
		s.run(&would, append(args, "--dry-run")...)
		return !slices.ContainsFunc(released, func(f names.File) bool { return !slices.Contains(would.Items, f.ID) })
	})
	s.run(nil, args...).print("provider prune, those copies")
	s.expect(len(s.heldBy(0)) == 0, "some released copies are left")
	s.expectCopies(1)
}

// TestManyFiles shows how memory grows with the number of files.
func TestManyFiles(t *testing.T) {
	s := &site{desk: newDesk(t)}
	s.enrol()
	n := sized(2000, 1_000_000)
	for i := range n {
		path := s.path(fmt.Sprintf("files/%d/a-name-of-usual-length-%d.txt", i%1000, i))
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, fmt.Append(nil, i), 0o600))
	}
	s.run(nil, "archive", "import", "files").print(fmt.Sprintf("archive import, %d tiny files", n))
	must(0, os.WriteFile(s.path("files/7/new"), []byte("new"), 0o600))
	s.run(nil, "archive", "import", "files/7").print("archive import, a thousandth of them again")
	var plan bytes.Buffer
	s.run(&plan, "archive", "place", "--dry-run", "--copies", "3").print("archive place --dry-run, all of them")
	items := n + 1 + len(must(names.Items(must(archive.Open(s.path("archive"), "")))))
	s.expect(strings.Contains(plan.String(), fmt.Sprintf("Would make %d copies", 3*items)), "the plan is not for 3 copies of each file, and of the names")
}

// TestLargeItem hashes one file where it lies, and reads it back through a mesh.
func TestLargeItem(t *testing.T) {
	s := &site{desk: newDesk(t)}
	s.enrol()
	size, written := sized[int64](100e6, 10e9), crc32.NewIEEE()
	must(0, os.Mkdir(s.path("files"), 0o700))
	file := must(os.Create(s.path("files/large")))
	defer file.Close()
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], *seed)
	must(io.CopyN(io.MultiWriter(file, written), rand.NewChaCha8(key), size))
	must(0, file.Sync())
	evict := func() { must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) }

	evict()
	s.run(nil, "provider", "hash", "files", "--dir", "provider-0", "--name", "provider-0").print(fmt.Sprintf("provider hash, %d MB from disk", size/1e6))
	s.run(nil, "archive", "inventory", "inventory.csv")
	hash, _, _ := strings.Cut(strings.Fields(string(must(os.ReadFile(s.path("inventory.csv")))))[1], ",")
	item := names.File{ID: must(mesh.ParseItemID(hash)), Size: uint64(size)}
	s.found()
	evict()
	s.challenge("that item from disk", s.providers[0], []names.File{item})
	evict()
	read := crc32.NewIEEE()
	s.run(read, "get", item.ID).print("get, that item from disk")
	s.expect(read.Sum32() == written.Sum32(), "the item came back with other bytes")
}
