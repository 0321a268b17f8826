//go:build e2e

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"

	"github.com/minio/minio-go/v7"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// storageLab is the program, and some data that a provider already has.
type storageLab struct {
	*testing.T
	program, inventory string
	files              map[string][]byte
	fetcher            *fetch.Fetcher
}

func newStorageLab(t *testing.T) *storageLab {
	dir := t.TempDir()
	l := &storageLab{T: t, program: stage.Build(t, "auditmesh"), inventory: filepath.Join(dir, "inventory.csv"),
		files: map[string][]byte{}, fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: time.Minute})}
	for name, size := range map[string]int{"empty": 0, "one group": 16 << 10, "odd ?#%+näme": 100_001, "deep/large": 70<<20 + 5} {
		l.files[name] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(l.files[name])
	}
	return l
}

// provider runs a provider command, which must exit with code and print want.
func (l *storageLab) provider(code int, want string, args ...string) {
	l.Helper()
	cmd := exec.Command(l.program, append([]string{"provider"}, args...)...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
		l.Fatalf("%v exited with %d, want %d and %q:\n%s", args, cmd.ProcessState.ExitCode(), code, want, out)
	}
}

func (l *storageLab) hash(want string, args ...string) {
	l.Helper()
	l.provider(0, want, append([]string{"hash", "--name", "north", "--inventory", l.inventory}, args...)...)
}

func (l *storageLab) check(code int, want string, from fetch.Source) {
	l.Helper()
	l.provider(code, want, "check", "--url", from.URL, "--inventory", l.inventory, "--full", "--slow", "1m", fmt.Sprint("--stock=", from.Stock))
}

// audit makes many challenges, and reads every file whole.
func (l *storageLab) audit(from fetch.Source, challenges int) {
	l.Helper()
	for name, data := range l.files {
		id, size := content.ID(data), uint64(len(data))
		for range challenges {
			offset := rand.Uint64N(max(size, 1))
			length := min(size-offset, 4096)
			if got, outcome, err := l.fetcher.Challenge(l.Context(), from, id, size, offset, length); outcome != mesh.Pass || !bytes.Equal(got, data[offset:][:length]) {
				l.Fatalf("%q at %d: %v, %v", name, offset, outcome, err)
			}
		}
		var whole bytes.Buffer
		if _, err := l.fetcher.Read(l.Context(), &whole, from, id, size, 0, size); err != nil || !bytes.Equal(whole.Bytes(), data) {
			l.Fatalf("reading %q: %v", name, err)
		}
	}
	l.askForAbsentItem(from)
	l.check(0, "No problems", from)
}

// askForAbsentItem wants a provider to say that it lacks an item. A daemon says so to a challenge in words
// that prove no loss, since the copy may be on a disk that is away.
func (l *storageLab) askForAbsentItem(from fetch.Source) {
	l.Helper()
	const size = 1 << 20
	absent, want, cause := mesh.ItemID{1}, mesh.NoAnswer, fetch.ErrUnnamedMissing
	if from.Stock {
		want, cause = mesh.BadData, fetch.ErrMissing
	}
	if _, outcome, err := l.fetcher.Challenge(l.Context(), from, absent, size, 0, 10); outcome != want || !errors.Is(err, cause) {
		l.Errorf("a challenge of an absent item gave %v, %v", outcome, err)
	}
	if _, err := l.fetcher.Read(l.Context(), io.Discard, from, absent, size, 0, size); fetch.OutcomeOf(err) != mesh.BadData {
		l.Errorf("a whole read of an absent item gave %v", err)
	}
}

func TestStockNginxIsAProvider(t *testing.T) {
	l, data, store := newStorageLab(t), t.TempDir(), t.TempDir()
	for name, file := range l.files {
		writeTestFile(t, filepath.Join(data, name), file)
	}
	l.hash("4 items", data, "--dir", store)
	l.hash("0 B had to be read", data, "--dir", store)
	from := fetch.Source{URL: startNginx(t, store), Stock: true}
	l.audit(from, 250)

	writeTestFile(t, filepath.Join(data, "deep/large"), l.files["deep/large"][:1<<20])
	l.check(3, "missing", from)
	writeTestFile(t, filepath.Join(data, "odd ?#%+näme"), make([]byte, 100_001))
	l.check(3, "damaged", from)
}

func TestABucketIsAProvider(t *testing.T) {
	s3, url := startSeaweedFS(t)
	t.Setenv("AWS_ACCESS_KEY_ID", s3AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3SecretKey)
	put := func(t *testing.T, bucket, name string, data []byte) {
		if _, err := s3.PutObject(t.Context(), bucket, "old/"+name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}

	t.Run("with no daemon", func(t *testing.T) {
		l := newStorageLab(t)
		for name, data := range l.files {
			put(t, "public", name, data)
		}
		l.hash("4 items", "old/", "--bucket", url+"/public/store", "--copy")
		l.audit(fetch.Source{URL: url + "/public/store", Stock: true}, 50)
	})

	t.Run("behind the daemon", func(t *testing.T) {
		l, own, archive := newStorageLab(t), meshtest.Key("provider"), meshtest.Key("archive")
		for name, data := range l.files {
			put(t, "private", name, data)
		}
		l.hash("4 items", "*", "--bucket", url+"/private")
		l.hash("from 4 files; 0 B had to be read", "*", "--bucket", url+"/private")
		l.provider(1, "bucket absent", "serve", "--bucket", url+"/absent", "--listen", "127.0.0.1:0")

		dir, ports := t.TempDir(), stage.Ports(t, 2)
		if err := own.Save(filepath.Join(dir, "key")); err != nil {
			t.Fatal(err)
		}
		writeTestFile(t, filepath.Join(dir, "config.yaml"), fmt.Appendf(nil, "bucket: %s/private\nkey: %s/key\narchive-key: %q\nmin-free: 0\n",
			url, dir, fmt.Sprintf("%x", archive.Public().Sign)))
		t.Setenv("AUDITMESH_METRICS", fmt.Sprint("127.0.0.1:", ports[1]))
		stop := startServer(t, answersHTTP("http://"+os.Getenv("AUDITMESH_METRICS")+"/readyz"),
			l.program, "provider", "serve", "--config", filepath.Join(dir, "config.yaml"), "--listen", fmt.Sprint("127.0.0.1:", ports[0]))
		from := fetch.Source{URL: fmt.Sprint("http://127.0.0.1:", ports[0])}

		uploaded := bytes.Repeat([]byte("new "), 5<<20)
		l.files["uploaded"] = uploaded
		uploader := upload.Uploader{HTTP: l.fetcher.HTTPClient(), Secret: archive}
		if err := uploader.Upload(t.Context(), from.URL, own.Public().Sign, content.ID(uploaded), uint64(len(uploaded)), bytes.NewReader(uploaded)); err != nil {
			t.Fatal(err)
		}
		l.audit(from, 50)
		put(t, "private", "odd ?#%+näme", make([]byte, 100_001))
		l.check(3, "damaged", from)

		if err := stop(syscall.SIGTERM); err != nil {
			t.Errorf("the daemon did not stop cleanly: %v", err)
		}
	})
}
