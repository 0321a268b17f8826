package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// published returns the files that a mirror serves, by name.
func published(dir string) map[string][]byte {
	files := map[string][]byte{}
	must(0, fs.WalkDir(os.DirFS(dir), "v1", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return files
}

func wantPublished(t *testing.T, dir string, want map[string][]byte) {
	t.Helper()
	got := published(dir)
	for name := range want {
		if !bytes.Equal(got[name], want[name]) {
			t.Fatalf("%s is missing or wrong", name)
		}
	}
}

func flipLastBit(path string) {
	data := must(os.ReadFile(path))
	data[len(data)-1] ^= 1
	must(0, os.WriteFile(path, data, 0o644))
}

// grow adds items that provider 0 holds, in one change.
func (w *world) grow(count int) {
	var items []catalog.Item
	for i := range count {
		data := fmt.Append(nil, w.Version.Ref().Seq, " ", i)
		items = append(items, catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}})
	}
	w.Change(w.t, catalog.Draft{Items: catalog.Sorted(items...)})
}

// refuseBefore makes each auditor answer with its status for the files of older epochs, unless that is 0.
func (w *world) refuseBefore(epoch client.Epoch, statuses ...int) {
	honest := w.Handler()
	for i, status := range statuses {
		w.auditors[i].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			var e client.Epoch
			if _, err := fmt.Sscanf(r.URL.Path, "/v1/epochs/%d/", &e); err == nil && e < epoch && status != 0 {
				out.WriteHeader(status)
			} else {
				honest.ServeHTTP(out, r)
			}
		}))
	}
}

func TestAMirrorMendsAnyDamagedFile(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	charter := *w.Genesis.Charter
	charter.Params.CheatEpochs++
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(3)
	w.grow(5)
	w.pass(2)
	c, dir := w.open(client.Options{}), t.TempDir()
	options := client.MirrorOptions{Keep: time.Hour} // the handover is older
	must(c.Mirror(t.Context(), dir, options))
	want := published(dir)
	for name := range want {
		if name == layout.Genesis || name == layout.Latest || strings.HasPrefix(name, layout.Epoch(6)) && strings.HasSuffix(name, "head") {
			continue // publish.Open sees to those
		}
		flipLastBit(filepath.Join(dir, name))
		if got, err := c.Mirror(t.Context(), dir, options); err != nil || len(got.Missing) > 0 {
			t.Fatalf("with %s damaged: %+v, %v", name, got, err)
		}
		wantPublished(t, dir, want)
	}
	if got := must(c.Mirror(t.Context(), dir, options)); got.Mended+got.Copied != 0 {
		t.Errorf("with nothing damaged: %+v", got)
	}
}

func TestAMirrorMendsTheFilesThatItOpensBy(t *testing.T) {
	w := newWorld(t)
	w.grow(5)
	w.pass(3)
	c, dir := w.open(client.Options{}), t.TempDir()
	must(c.Mirror(t.Context(), dir, client.MirrorOptions{}))
	want := published(dir)
	mend := func(what string) {
		t.Helper()
		if _, err := c.Mirror(t.Context(), dir, client.MirrorOptions{}); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		wantPublished(t, dir, want)
	}
	for seq := w.Version.Ref().Seq; seq > 0; seq-- {
		for _, at := range []int{0, 20, 60, 100} { // in the header
			damaged := bytes.Clone(want[layout.Change(seq)])
			damaged[at] ^= 1
			must(0, os.WriteFile(filepath.Join(dir, layout.Change(seq)), damaged, 0o644))
			mend(fmt.Sprint("byte ", at, " of change ", seq))
		}
	}
	must(0, os.Remove(filepath.Join(dir, layout.Genesis)))
	mend("no genesis")
}

func TestAMirrorNamesDamageThatNoServerCanMend(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	c, dir := w.open(client.Options{}), t.TempDir()
	must(c.Mirror(t.Context(), dir, client.MirrorOptions{}))
	flipLastBit(filepath.Join(dir, layout.Inputs(1)))
	w.refuseBefore(3, 404, 404, 404, 404)
	if got := must(c.Mirror(t.Context(), dir, client.MirrorOptions{})); !slices.Equal(got.Missing, []client.Epoch{1}) {
		t.Errorf("got %+v", got)
	}
}

func TestAFollowingMirrorFillsItsHolesAndMendsInTime(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	w.refuseBefore(3, 404, 503, 503, 503)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dir, passes, mended := t.TempDir(), 0, 0
	_, err := w.open(client.Options{}).Mirror(ctx, dir, client.MirrorOptions{Follow: func(got client.MirrorResult, err error) {
		if passes++; (passes == 1) != (err != nil) || (passes == 1) != (len(got.Missing) > 0) {
			t.Errorf("pass %d: %+v, %v", passes, got, err)
		}
		if w.refuseBefore(0, 0, 0, 0, 0); passes == 2 && got.Copied == 3 {
			flipLastBit(filepath.Join(dir, layout.Table(1)))
		}
		if mended += got.Mended; mended > 0 || passes == 30 {
			stop()
		} else {
			w.pass(1)
		}
	}})
	wantError(t, err, context.Canceled)
	if !bytes.Equal(published(dir)[layout.Table(1)], published(w.Root)[layout.Table(1)]) || mended != 1 {
		t.Errorf("after %d passes %d verdicts were mended, and the first must be", passes, mended)
	}
}

func TestAMirrorThatKeepsMoreGetsTheOlderCatalogsBack(t *testing.T) {
	w := newWorld(t)
	for range 7 {
		w.pass(1)
		w.grow(80)
	}
	w.pass(8)
	c, dir, fresh := w.open(client.Options{}), t.TempDir(), t.TempDir()
	must(c.Mirror(t.Context(), dir, client.MirrorOptions{Keep: time.Hour}))
	if _, kept := published(dir)[layout.Tree(1)]; kept {
		t.Fatal("no version was pruned")
	}
	must(c.Mirror(t.Context(), dir, client.MirrorOptions{}))
	must(c.Mirror(t.Context(), fresh, client.MirrorOptions{}))
	wantPublished(t, dir, published(fresh))
}

func TestAMirrorThatIsCutOffOrLateSaysSo(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c, dir := w.open(client.Options{}), t.TempDir()
	w.skew.Store(int64(3 * time.Hour))
	if got := must(c.Mirror(t.Context(), dir, client.MirrorOptions{})); !got.Late {
		t.Errorf("two epochs late: %+v", got)
	}
	w.skew.Store(0)
	for _, s := range w.auditors {
		s.stop()
	}
	if got, err := c.Mirror(t.Context(), dir, client.MirrorOptions{}); err == nil {
		t.Errorf("with no server: %+v", got)
	}
}

func TestOneServersWordDoesNotEndHistory(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	v := w.latest()
	w.refuseBefore(2, 404, 503, 503, 503)
	if got, err := v.Results(t.Context(), 0, 2); err == nil {
		t.Errorf("with three servers busy: %+v", got)
	}
	w.refuseBefore(2, 404, 404, 404, 503)
	if got := must(v.Results(t.Context(), 0, 2)); !slices.Equal(got.Missing, []client.Epoch{1}) {
		t.Errorf("with one server busy: %+v", got)
	}
}

func TestACopyIsExplainedInEveryEpochAfterAChange(t *testing.T) {
	w := newWorld(t)
	charter := *w.Genesis.Charter
	charter.Params.Rules = 3
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(2)
	w.grow(5)
	for range 4 {
		adopted := w.Last.After.Catalog.Seq
		w.Close(publishtest.Epoch{Edit: func(h *batch.Header, b *batch.Body) { h.Version, b.Newest = batch.V2, adopted }})
		if _, err := w.latest().Explain(t.Context(), client.Subject{Item: new(content.ID(w.data)), SearchEpochs: 1}); err != nil {
			t.Error(err)
		}
	}
}
