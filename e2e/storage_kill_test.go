//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// interruptWhen runs a command, and signals it as soon as due says so. It
// reports whether that came before the command's own end.
func interruptWhen(t *testing.T, cmd *exec.Cmd, signal syscall.Signal, due func() bool) bool {
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for len(ended) == 0 && !due() {
		time.Sleep(100 * time.Microsecond)
	}
	_ = cmd.Process.Signal(signal)
	return <-ended != nil
}

func TestAKilledHashServesNothingWrongAndIsFinishedByTheNext(t *testing.T) {
	l, data, store := newStorageLab(t), t.TempDir(), t.TempDir()
	l.inventory = filepath.Join(data, "inventory.csv") // so that its leftovers could be taken for data
	for i := range 400 {
		name := fmt.Sprint("many/", i)
		l.files[name] = make([]byte, 20_000+100*i)
		_, _ = rand.NewChaCha8([32]byte{1, byte(i), byte(i >> 8)}).Read(l.files[name])
	}
	trees, sizes := map[mesh.ItemID][]byte{}, map[mesh.ItemID]uint64{}
	for name, file := range l.files {
		writeTestFile(t, filepath.Join(data, name), file)
		id, tree := content.TreeOf(file)
		trees[id], sizes[id] = tree, uint64(len(file))
	}
	address := fmt.Sprint("127.0.0.1:", stage.Port(t))
	from := fetch.Source{URL: "http://" + address}
	startServer(t, answersHTTP(from.URL), l.program, "provider", "serve", "--dir", store, "--listen", address)

	count := func(pattern string) int { found, _ := filepath.Glob(filepath.Join(store, pattern)); return len(found) }
	served := func() (n int) {
		for id, want := range trees {
			if got, err := os.ReadFile(filepath.Join(store, content.TreePath(id))); err == nil && !bytes.Equal(got, want) {
				t.Fatalf("the store has a wrong tree for %s", id)
			}
			if _, err := os.Lstat(filepath.Join(store, content.ItemPath(id))); err != nil {
				continue
			}
			n++
			if _, _, err := l.fetcher.Challenge(t.Context(), from, id, sizes[id], sizes[id]/2, min(sizes[id]/2, 4096)); err != nil {
				t.Fatalf("%s is in the store, but: %v", id, err)
			}
		}
		return n
	}
	largeTreeBegun := func() bool {
		parts, _ := filepath.Glob(filepath.Join(store, "v1/scratch/*"))
		return slices.ContainsFunc(parts, func(path string) bool { info, err := os.Stat(path); return err == nil && info.Size() > 4096 })
	}
	links := func(n int) func() bool { return func() bool { return count("v1/items/*/*") >= n } }
	interrupted := 0
	for _, step := range []struct {
		when   string
		signal syscall.Signal
		due    func() bool
	}{
		{"as the progress file appears", syscall.SIGKILL, func() bool { _, err := os.Stat(l.inventory + ".progress"); return err == nil }},
		{"with a tree half written", syscall.SIGKILL, largeTreeBegun},
		{"after 100 items", syscall.SIGKILL, links(100)},
		{"after 200 items, politely", syscall.SIGINT, links(200)},
		{"after 300 items", syscall.SIGKILL, links(300)},
		{"after the last item", syscall.SIGKILL, links(len(trees))},
	} {
		cmd := exec.Command(l.program, "provider", "hash", data, "--dir", store, "--name", "north", "--inventory", l.inventory)
		early := interruptWhen(t, cmd, step.signal, step.due)
		t.Logf("%s: interrupted %t, %d items served, %d unfinished files", step.when, early, served(), count("v1/scratch/*"))
		if early {
			interrupted++
		}
		if rows, err := os.ReadFile(l.inventory); err == nil && strings.Count(string(rows), "\n") != 1+len(trees) {
			t.Fatalf("%s: the inventory has %d lines for %d items", step.when, strings.Count(string(rows), "\n"), len(trees))
		}
	}
	if interrupted == 0 {
		t.Fatal("no run was interrupted")
	}

	l.hash(fmt.Sprintf("lists %d items", len(trees)), data, "--dir", store)
	l.hash(fmt.Sprintf("from %d files; 0 B had to be read", len(l.files)), data, "--dir", store)
	if n := served(); n != len(trees) || count("v1/items/*/*") != n {
		t.Errorf("%d of %d items are served, from %d entries", n, len(trees), count("v1/items/*/*"))
	}
	l.check(0, "No problems", from)
}

func TestPruneExplainsThatItLeavesBucketsAlone(t *testing.T) {
	l := newStorageLab(t)
	l.provider(2, "cannot prune a bucket", "prune", "north", "--bucket", "http://127.0.0.1:1/items")
	t.Setenv("AUDITMESH_BUCKET", "http://127.0.0.1:1/items")
	l.provider(2, "cannot prune a bucket", "prune", "north")
}
