//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAnAssignedCopyOutlastsKillsOfItsTargetAndItsSource(t *testing.T) {
	l, dir := newStorageLab(t), t.TempDir()
	data := l.files["deep/large"]
	l.files = map[string][]byte{"large": data}
	writeTestFile(t, dir+"/data/large", data)
	l.hash("lists 1 item", dir+"/data", "--dir", dir+"/source")
	archive, key := meshtest.Key("archive"), meshtest.Key("target")
	if err := key.Save(dir + "/target.key"); err != nil {
		t.Fatal(err)
	}
	from, to := fmt.Sprint("127.0.0.1:", stage.Port(t)), fmt.Sprint("127.0.0.1:", stage.Port(t))
	serve := func(address string, args ...string) func(os.Signal) error {
		return startServer(t, answersHTTP("http://"+address), l.program, append([]string{"provider", "serve", "--listen", address, "--state", dir + "/state"}, args...)...)
	}
	targetArgs := []string{"--dir", dir + "/target", "--key", dir + "/target.key", "--archive-key", fmt.Sprintf("%x", archive.Public().Sign), "--allow", "127.0.0.0/8", "--min-free", "1MB"}
	stopSource, stopTarget := serve(from, "--dir", dir+"/source", "--download-rate", "1MB"), serve(to, targetArgs...)

	orders, target := assign.Client{HTTP: l.fetcher.HTTPClient(), Secret: archive}, assign.Target{URL: "http://" + to, Key: key.Public().Sign}
	a := assign.Assignment{Item: content.ID(data), Size: uint64(len(data)), Sources: []download.Holder{{Name: "north", Source: fetch.Source{URL: "http://" + from}}}}
	status, err := orders.Assign(t.Context(), target, a)
	await := func(reached func() bool) {
		t.Helper()
		for ; err == nil && status.State.Active() && !reached(); time.Sleep(20 * time.Millisecond) {
			status, err = orders.Status(t.Context(), target, a.Item)
		}
		if !reached() {
			t.Fatalf("%+v, %v", status, err)
		}
	}
	await(func() bool { return status.Bytes >= 2<<20 })
	_ = stopTarget(syscall.SIGKILL)
	serve(to, targetArgs...)
	await(func() bool { return status.Bytes >= 3<<20 })
	_ = stopSource(syscall.SIGKILL)
	serve(from, "--dir", dir+"/source")
	await(func() bool { return status.State == assign.Done })

	l.audit(fetch.Source{URL: target.URL}, 20)
	if left, _ := filepath.Glob(dir + "/target/v1/scratch/assigned-*"); len(left) > 0 || status.Sources[0].Bytes > a.Size-1<<20 {
		t.Errorf("%v is left, or the target began again after its restart: %+v", left, status)
	}
}
