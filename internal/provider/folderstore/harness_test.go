package folderstore_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
)

var (
	check, wantError = folderstore.Check, folderstore.WantError

	own     = meshtest.Key("provider")
	fetcher = fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: 10 * time.Minute})
)

func randomBytes(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writeFiles(t *testing.T, dir string, files map[string][]byte) {
	for name, data := range files {
		path := filepath.Join(dir, name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
	}
}

// daemon is a running provider on a new folder. The tests here use one to look inside the folder while it serves.
type daemon struct {
	*provider.Server
	*meshtest.Mesh
	t        *testing.T
	folder   *folderstore.Folder
	source   fetch.Source
	adminURL string
}

func start(t *testing.T, change func(*folderstore.Folder)) *daemon {
	folder, err := folderstore.Open(t.TempDir())
	check(t, err)
	if change != nil {
		change(folder)
	}
	d := &daemon{t: t, Mesh: meshtest.New(4), folder: folder}
	d.Genesis.Schedule = mesh.NewSchedule(time.Now(), time.Hour)
	d.Server = provider.NewServer(provider.Config{Store: folder, Secret: own, Authority: provider.NewAuthority(d.Genesis), Log: slog.New(slog.DiscardHandler)})
	public, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	admin, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d.source.URL, d.adminURL = "http://"+public.Addr().String(), "http://"+admin.Addr().String()
	done := make(chan error, 1)
	go func() { done <- d.Serve(t.Context(), public, admin) }()
	t.Cleanup(func() { check(t, <-done); d.Close() })
	return d
}

func (d *daemon) add(data []byte) mesh.ItemID {
	d.t.Helper()
	id, uploader := content.ID(data), upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: d.Archive}
	check(d.t, uploader.Upload(d.t.Context(), d.source.URL, own.Public().Sign, id, uint64(len(data)), bytes.NewReader(data)))
	return id
}

// ready returns the reason that /readyz gives, if the daemon is not ready.
func (d *daemon) ready() error {
	resp, err := fetcher.HTTPClient().Get(d.adminURL + "/readyz")
	check(d.t, err)
	defer resp.Body.Close()
	reason, err := io.ReadAll(resp.Body)
	check(d.t, err)
	if resp.StatusCode != http.StatusOK {
		return errors.New(string(reason))
	}
	return nil
}

// expect checks all that the daemon says about data and about itself.
func (d *daemon) expect(when string, data []byte, read mesh.Outcome, lost string, ready bool) {
	d.t.Helper()
	chunk, err := d.challenge(data, 0)
	got := d.serves(data)
	_ = d.ready() // it may share a check that began earlier
	unready := d.ready()
	if got != read || chunk == mesh.BadData || d.lost(data) != lost || (unready == nil) != ready {
		d.t.Errorf("%s: a read gives %v, a chunk %v, the copy is %s, and /readyz says %v", when, got, err, d.lost(data), unready)
	}
}

// serves reads data back whole, and returns the outcome.
func (d *daemon) serves(data []byte) mesh.Outcome {
	size := uint64(len(data))
	_, err := fetcher.Read(d.t.Context(), io.Discard, d.source, content.ID(data), size, 0, size)
	return fetch.OutcomeOf(err)
}

// challenge asks the daemon for one chunk of data, as an auditor does.
func (d *daemon) challenge(data []byte, chunk uint64) (mesh.Outcome, error) {
	_, outcome, err := fetcher.Challenge(d.t.Context(), d.source, content.ID(data), uint64(len(data)), chunk*content.ChunkSize, 1)
	return outcome, err
}

// lost puts what CheckCopy says of data into a word.
func (d *daemon) lost(data []byte) string {
	switch err := d.CheckCopy(d.t.Context(), content.ID(data), uint64(len(data))); {
	case err == nil:
		return "intact"
	case fault.IsLoss(err):
		return "lost"
	}
	return "unknown"
}

// inStore returns where a name in the store is on the disk. An item's name leads to its upload, unless it is linked.
func (d *daemon) inStore(name string) string {
	if id, err := mesh.ParseItemID(filepath.Base(name)); err == nil && name == content.ItemPath(id) {
		return folderstore.CopyPath(d.folder.String(), id)
	}
	return filepath.Join(d.folder.String(), name)
}

func (d *daemon) overwrite(path string, at int64) {
	f, err := os.OpenFile(d.inStore(path), os.O_WRONLY, 0)
	check(d.t, err)
	_, err = f.WriteAt([]byte("damage"), at)
	check(d.t, errors.Join(err, f.Close()))
}

func (d *daemon) hashConfig(under string) hashing.Config {
	return hashing.Config{
		Store: d.folder, Under: under, ProgressFile: filepath.Join(under, "progress"),
		Item:     func(mesh.ItemID, uint64) error { return nil },
		Failed:   func(name string, err error) { d.t.Errorf("%s: %v", name, err) },
		Progress: func(hashing.Totals) {},
	}
}

func (d *daemon) hash(under string, want hashing.Totals) {
	d.t.Helper()
	config := d.hashConfig(under)
	config.Workers = 3
	if got, err := hashing.Run(d.t.Context(), config); err != nil || got != want {
		d.t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func (d *daemon) proveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, ok bool) {
	proof, size, err := d.folder.ProveFromMemory(dst, id, chunk)
	return proof, size, err == nil
}
