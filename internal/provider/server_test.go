package provider

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

var (
	own, client, stranger = meshtest.Key("provider"), meshtest.Key("client"), meshtest.Key("stranger")
	fetcher               = fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: 10 * time.Minute})
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want an error with %q", err, cause)
	}
}

func randomBytes(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// daemon is a running provider in a mesh with one authorized client.
type daemon struct {
	*Server
	*meshtest.Mesh
	t      *testing.T
	folder *folderstore.Folder
	source fetch.Source
	stop   func()
}

func start(t *testing.T, change func(*Config)) *daemon {
	d := &daemon{t: t, Mesh: meshtest.New(4)}
	d.Genesis.Schedule = mesh.NewSchedule(time.Now(), time.Hour)
	d.Genesis.Charter.Clients = []mesh.Client{{Name: "client", Key: client.Public().Sign}}
	d.Genesis.Charter.Params.JobMillis = 600_000
	var err error
	d.folder, err = folderstore.Open(t.TempDir())
	check(t, err)
	config := Config{Store: d.folder, Secret: own, Authority: NewAuthority(d.Genesis), Jobs: 1, Log: slog.New(slog.DiscardHandler)}
	if change != nil {
		change(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d.Server, d.source.URL = NewServer(config), "http://"+listener.Addr().String()
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- d.Serve(ctx, listener, nil) }()
	d.stop = stop
	t.Cleanup(func() { stop(); check(t, <-done); d.Close() })
	return d
}

func (d *daemon) send(as *keys.Secret, id mesh.ItemID, size int, data io.Reader) error {
	return upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: as}.Upload(d.t.Context(), d.source.URL, own.Public().Sign, id, uint64(size), data)
}

func (d *daemon) add(data []byte) selfcheck.Listed {
	d.t.Helper()
	check(d.t, d.send(d.Archive, content.ID(data), len(data), bytes.NewReader(data)))
	return selfcheck.Listed{ID: content.ID(data), Size: uint64(len(data))}
}

// serves reads data back whole, and returns the outcome.
func (d *daemon) serves(data []byte) mesh.Outcome {
	size := uint64(len(data))
	_, err := fetcher.Read(d.t.Context(), io.Discard, d.source, content.ID(data), size, 0, size)
	return fetch.OutcomeOf(err)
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

func TestUploadedItemsAreServed(t *testing.T) {
	d := start(t, nil)
	d.add([]byte("an empty store calls nothing missing"))
	for _, size := range []int{0, 1, content.GroupSize, content.GroupSize + 1, 3 << 20} {
		data := randomBytes(1, size)
		if got := d.serves(data); got != mesh.BadData {
			t.Errorf("%d bytes before the upload: %v", size, got)
		}
		if d.add(data); d.serves(data) != mesh.Pass {
			t.Errorf("%d bytes are not served", size)
		}
	}
}

func TestWhatACrashLeftOfAnUploadGoesWithoutAnotherRestart(t *testing.T) {
	d := start(t, nil) // restarted at once, while the files were still new
	for age, kept := range map[time.Duration]bool{2 * storage.AbandonedAfter: false, time.Minute: true} {
		left, err := storage.NewScratch(d.folder)
		check(t, err)
		check(t, errors.Join(left.Close(), os.Chtimes(left.Name(), time.Time{}, time.Now().Add(-age))))
		defer func() {
			if _, err := os.Stat(left.Name()); (err == nil) != kept {
				t.Errorf("a file untouched for %v: %v", age, err)
			}
		}()
	}
	d.add([]byte("the next upload"))
}

func TestOnlyAuthorizedKeysUpload(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200_000)
	send := func(d *daemon, as *keys.Secret) error {
		return d.send(as, content.ID(data), len(data), bytes.NewReader(data))
	}
	wantError(t, send(d, stranger), "not authorized")
	wantError(t, upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: client}.Upload(t.Context(), d.source.URL, stranger.Public().Sign,
		content.ID(data), uint64(len(data)), bytes.NewReader(data)), "not signed for")
	wantError(t, d.checkPermit("", content.ID(data), 1), upload.Header)
	old := upload.Permit{Expires: uint64(time.Now().Unix() - 10), Key: client.Public().Sign}
	old.Signature = client.Sign(old.Digest(own.Public().Sign, mesh.ItemID{}, 1))
	wantError(t, d.checkPermit(old.Encode(), mesh.ItemID{}, 1), "expired")
	wantError(t, send(start(t, func(c *Config) { c.Authority, c.Secret = nil, nil }), d.Archive), "read-only")
	wantError(t, send(start(t, func(c *Config) { c.MinFree = 1 << 62 }), d.Archive), "no room")
	if d.serves(data) == mesh.Pass {
		t.Fatal("a refused upload was stored")
	}
	check(t, send(d, client))
	d.config.Authority.Update(&mesh.Charter{Archive: d.Archive.Public().Sign})
	wantError(t, send(d, client), "not authorized")
}

func TestABadUploadLosesNothingAndAGoodOneRepairs(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200_000)
	item := d.add(data)
	wantError(t, d.send(client, item.ID, len(data), bytes.NewReader(randomBytes(2, len(data)))), "do not match")
	broken := io.MultiReader(bytes.NewReader(data[:100_000]), iotest.ErrReader(errors.New("unplugged")))
	wantError(t, storage.Put(t.Context(), d.folder, item.ID, item.Size, broken), "unplugged")
	left, _ := os.ReadDir(d.folder.Scratch())
	left = slices.DeleteFunc(left, func(e os.DirEntry) bool { return e.Name() == ".lock" }) // see osfile.FolderLock
	if len(left) > 0 || d.serves(data) != mesh.Pass {
		t.Fatalf("the item was harmed, or %v was left", left)
	}
	for name, damage := range map[string]func(){
		"item":   func() { d.overwrite(content.ItemPath(item.ID), 150_000) },
		"length": func() { check(t, os.Truncate(d.inStore(content.ItemPath(item.ID)), 199_999)) },
		"item, and no tree": func() {
			d.overwrite(content.ItemPath(item.ID), 150_000)
			check(t, os.Remove(d.inStore(content.TreePath(item.ID))))
		},
	} {
		damage()
		d.settle(data)
		if d.serves(data) != mesh.BadData {
			t.Errorf("%s: the damage gave %v", name, d.serves(data))
		}
		if d.add(data); d.serves(data) != mesh.Pass {
			t.Errorf("%s: not repaired", name)
		}
	}
}

func TestBadReadsGetAClearStatus(t *testing.T) {
	d := start(t, nil)
	path := content.SlicePrefix + d.add([]byte("hello")).ID.String()
	for target, want := range map[string]int{
		path + "?offset=0&length=5":                    http.StatusOK,
		path + "?offset=1&length=5":                    http.StatusRequestedRangeNotSatisfiable,
		path + "?offset=18446744073709551615&length=2": http.StatusRequestedRangeNotSatisfiable,
		path + "?offset=0&length=99999999999":          http.StatusBadRequest,
		path + "?offset=x":                             http.StatusBadRequest,
		content.SlicePrefix + "..%2f..%2fkey?length=1": http.StatusBadRequest,
	} {
		w := httptest.NewRecorder()
		if d.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil)); w.Code != want {
			t.Errorf("%s: %d %s", target, w.Code, w.Body)
		}
	}
	w := httptest.NewRecorder()
	d.adminRoutes().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if want := `auditmesh_provider_requests_total{kind="read",result="refused"} 5`; !strings.Contains(w.Body.String(), want) {
		t.Errorf("metrics lack %s", want)
	}
}

func TestJobsAreRunOnceForAuthorizedClientsOnIntactInput(t *testing.T) {
	d, data := start(t, nil), bytes.Repeat([]byte("two words\n"), 10_000)
	item, meshID := d.add(data), d.Genesis.ID()
	newJob := func(as *keys.Secret) job.Job {
		return job.NewProgram(as.Public().Sign, job.WordCount, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
	}
	submit := func(as *keys.Secret, j job.Job, module []byte) error {
		caller := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: meshID, Secret: as}
		var output strings.Builder
		_, rec, err := caller.Submit(t.Context(), d.source.URL, own.Public().Sign, j, module, &output)
		if err == nil && (output.String() != "10000 20000 100000\n" || !rec.VerifyProvider(meshID, own.Public().Sign)) {
			t.Errorf("got %q", output.String())
		}
		return err
	}
	first := newJob(client)
	check(t, submit(client, first, job.WordCount))
	wantError(t, submit(client, first, job.WordCount), "taken before")
	wantError(t, submit(stranger, newJob(stranger), job.WordCount), "not authorized")
	wantError(t, submit(client, newJob(client), []byte("other")), "not the one")
	for cause, change := range map[string]func(*job.Job){
		"epoch 7":        func(j *job.Job) { j.Epoch = 7 },
		"over the limit": func(j *job.Job) { j.MemoryBytes = d.Genesis.Charter.Params.JobMemoryBytes + 1 },
		"no such item":   func(j *job.Job) { j.Input[0]++ },
		"bytes here":     func(j *job.Job) { j.InputSize-- },
	} {
		j := newJob(client)
		change(&j)
		wantError(t, submit(client, j, job.WordCount), cause)
	}
	d.overwrite(content.ItemPath(item.ID), 90_000)
	wantError(t, submit(client, newJob(client), job.WordCount), "damaged")
	d = start(t, func(c *Config) { c.Jobs = 0 })
	wantError(t, submit(client, newJob(client), job.WordCount), "runs no jobs")
}

func TestShutdownLetsAnUploadFinish(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200_000)
	body, feed := io.Pipe()
	done := make(chan error)
	go func() { done <- d.send(client, content.ID(data), len(data), body) }()
	_, _ = feed.Write(data[:100_000]) // taken only once the server has said to continue
	d.stop()
	_, _ = feed.Write(data[100_000:])
	check(t, <-done)
	if stored, _ := os.ReadFile(d.inStore(content.ItemPath(content.ID(data)))); !bytes.Equal(stored, data) {
		t.Error("the item is not stored")
	}
}

func TestCheckFindsMissingDamagedAndSlowItems(t *testing.T) {
	d := start(t, nil)
	good, middle, tail := d.add(randomBytes(1, 5)), d.add(randomBytes(2, 1<<20)), d.add(randomBytes(3, 1<<20))
	missing := selfcheck.Listed{ID: mesh.ItemID{1}, Size: 100}
	d.overwrite(content.ItemPath(middle.ID), 500_000)
	d.overwrite(content.ItemPath(tail.ID), 1<<20-10)
	check := func(config selfcheck.Config, items ...selfcheck.Listed) (selfcheck.Report, string) {
		config.Fetcher, config.Source, config.Progress = fetcher, d.source, func(uint64) {}
		report, err := selfcheck.Run(t.Context(), config, func(_ context.Context, visit func(selfcheck.Listed) error) (err error) {
			for i := 0; i < len(items) && err == nil; i++ {
				err = visit(items[i])
			}
			return err
		})
		check(t, err)
		var problems []string
		for _, f := range report.Findings {
			problems = append(problems, f.Problem)
		}
		return report, strings.Join(problems, ",")
	}
	if _, got := check(selfcheck.Config{}, good, missing, tail); got != "slow,missing,damaged" {
		t.Errorf("sampling found %s", got)
	}
	if report, got := check(selfcheck.Config{Full: true, Slow: time.Hour}, good, middle); got != "damaged" || report.Findings[0].Listed != middle {
		t.Errorf("a full read found %+v", report)
	}
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer busy.Close()
	d.source.URL = busy.URL
	if report, _ := check(selfcheck.Config{}, make([]selfcheck.Listed, 1000)...); !report.GaveUp || report.Checked > 2*selfcheck.GiveUpAfter {
		t.Errorf("checked %d items of a dead provider", report.Checked)
	}
}

func TestAnOldFoundingCharterAdmitsNobodyUntilAVerdictIsSeen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis := meshtest.New(4).Genesis
		genesis.Schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
		genesis.Charter.Clients = []mesh.Client{{Key: stranger.Public().Sign}}
		charters := make(chan *mesh.Charter)
		a := Follow(t.Context(), genesis, slog.New(slog.DiscardHandler), func(ctx context.Context) (*mesh.Charters, Standing, error) {
			select {
			case c := <-charters:
				return mesh.Unchanging(c), Standing{}, nil
			case <-ctx.Done():
				return nil, Standing{}, ctx.Err()
			}
		})
		_, err := a.admit(stranger.Public().Sign)
		wantError(t, err, "no verdict")

		charters <- &mesh.Charter{Clients: []mesh.Client{{Key: client.Public().Sign}}}
		time.Sleep(5 * time.Hour) // and the auditors stay silent
		_, err = a.admit(stranger.Public().Sign)
		wantError(t, err, "not authorized")
		_, err = a.admit(client.Public().Sign)
		check(t, err)
	})
}

func TestADaemonGoesByTheCharterOfTheRunningEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis := meshtest.New(4).Genesis
		genesis.Schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
		running, _, _ := genesis.Schedule.At(time.Now())
		of := func(key *keys.Secret, output uint64) *mesh.Charter {
			return &mesh.Charter{Clients: []mesh.Client{{Key: key.Public().Sign}}, Params: mesh.Params{JobOutputBytes: output}}
		}
		named := &mesh.Charters{Epoch: running - 1, Own: of(stranger, 3), Next: of(client, 2), After: of(stranger, 1)}
		a := Follow(t.Context(), genesis, slog.New(slog.DiscardHandler), func(context.Context) (*mesh.Charters, Standing, error) {
			return named, Standing{}, nil
		})
		time.Sleep(time.Second)
		for i, key := range []*keys.Secret{client, stranger} {
			if limits, err := a.admit(key.Public().Sign); err != nil || limits.JobOutputBytes != uint64(3-i) {
				t.Fatalf("%d epochs later: got %+v, %v", i, limits, err)
			}
			_, err := a.admit([]*keys.Secret{stranger, client}[i].Public().Sign)
			wantError(t, err, "not authorized")
			time.Sleep(time.Hour)
		}
	})
}

// challenge asks the daemon for one chunk of data, as an auditor does.
func (d *daemon) challenge(data []byte, chunk uint64) (mesh.Outcome, error) {
	_, outcome, err := fetcher.Challenge(d.t.Context(), d.source, content.ID(data), uint64(len(data)), chunk*content.ChunkSize, 1)
	return outcome, err
}

// Only this answer ends the hold on a job whose input the archive has dropped.
func TestADownloadOfAnAbsentItemIsToldSoHoweverSmall(t *testing.T) {
	d := start(t, nil)
	d.add(randomBytes(1, 100))
	for _, size := range []int{1, 4096, 4097, 50_000} {
		if got := d.serves(randomBytes(2, size)); got != mesh.BadData {
			t.Errorf("a download of %d bytes gives %v", size, got)
		}
	}
}
