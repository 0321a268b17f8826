package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// manyNames publishes paths that take several nodes, with providers 0 and 1 as the holders of the names.
// It returns a state folder that has looked up the first path, and the last path.
func manyNames(w *codedWorld) (o client.Options, last string) {
	var pack []byte
	paths := strings.Split("a b c d e f g h i j k l m n o p q r s t u v w x y z", " ")
	root := must(nametree.Tree{}.Edit(func(node []byte) (uint64, error) {
		pack = append(pack, node...)
		return uint64(len(pack) - len(node)), nil
	}, func(put func(string, []byte) error) error {
		for i := range paths {
			paths[i] = "files/" + strings.Repeat(paths[i], 2000)
			must(0, put(paths[i], nametree.PublicFile{ID: content.ID(w.data), Size: uint64(len(w.data))}.Encode()))
		}
		return nil
	}))
	head := nametree.PublicHead{Packs: nametree.Packs{{ID: content.ID(pack), Size: uint64(len(pack))}}, Root: root}.Encode()
	var items []catalog.Item
	for _, data := range [][]byte{pack, head} {
		w.put(0, data)
		w.put(1, data)
		items = append(items, catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}})
	}
	draft := catalog.Draft{Items: catalog.Sorted(items...)}
	nametree.Published.Put(&draft, catalog.RecordID{}, content.ID(head))
	w.Change(w.t, draft)
	w.pass(4)
	w.post(client.Down)
	o = client.Options{StateDir: w.t.TempDir()}
	must(w.open(o).Lookup(w.t.Context(), paths[0]))
	return o, paths[len(paths)-1]
}

// holdAuditors keeps every auditor from answering until a holder of the names has been asked.
func holdAuditors(w *codedWorld, auditor http.Handler) {
	asked := make(chan struct{})
	note := sync.OnceFunc(func() { close(asked) })
	for i, p := range w.providers[:2] {
		p.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			note()
			w.daemons[i].ServeHTTP(out, r)
		}))
	}
	w.watch(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		select {
		case <-asked:
			auditor.ServeHTTP(out, r)
		case <-r.Context().Done():
		}
	}))
}

func TestAReturningClientReadsTheNamesBeforeAnyAuditorAnswers(t *testing.T) {
	w := newCodedWorld(t)
	o, path := manyNames(w)
	holdAuditors(w, w.Handler())
	if name, err := w.open(o).Lookup(t.Context(), path); err != nil || name.ID != content.ID(w.data) {
		t.Errorf("got %+v and %v", name, err)
	}
}

func TestNamesThatWereReadAheadVouchForNoPath(t *testing.T) {
	w := newCodedWorld(t)
	o, path := manyNames(w)
	slowClock := w.now()
	w.publishIn(w.Mesh, "files/other", w.small)
	w.pass(1)
	w.skew.Add(int64(slowClock.Sub(w.now())))
	holdAuditors(w, w.Handler())
	wantError(t, second(w.open(o).Lookup(t.Context(), path)), client.ErrNotFound)
}

func TestDamagedNotesOnTheNamesCostOnlyTime(t *testing.T) {
	w := newCodedWorld(t)
	o, path := manyNames(w)
	for _, file := range must(filepath.Glob(filepath.Join(o.StateDir, "names", "*"))) {
		data := must(os.ReadFile(file))
		must(0, os.WriteFile(file, data[:len(data)-1], 0o600))
	}
	must(w.open(o).Lookup(t.Context(), path))
}

func TestAJobLooksUpItsInputBesideItsSearch(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.post(client.Down)
	routed, mux := make(chan struct{}), http.NewServeMux()
	note, auditor := sync.OnceFunc(func() { close(routed) }), new(intake).before(w.Handler())
	mux.Handle("/", auditor)
	mux.HandleFunc("/"+layout.Route, func(out http.ResponseWriter, r *http.Request) {
		auditor.ServeHTTP(out, r)
		note()
	})
	mux.HandleFunc("/"+layout.Latest, func(out http.ResponseWriter, r *http.Request) {
		select {
		case <-routed:
			auditor.ServeHTTP(out, r)
		case <-r.Context().Done():
		}
	})
	w.watch(mux)
	must(w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)}))
}

// A folder that keeps no names stands for one in which two nodes of a path have the same file.
func TestAClientFetchesNoRangeOfTheNamesTwice(t *testing.T) {
	w := newCodedWorld(t)
	_, path := manyNames(w)
	o := client.Options{StateDir: t.TempDir()}
	must(0, os.WriteFile(filepath.Join(o.StateDir, "names"), nil, 0o600))
	c := w.open(o)
	must(c.Lookup(t.Context(), path))
	for _, p := range w.providers {
		p.stop()
	}
	w.pass(1) // so that it reads the head of the names again
	must(c.Latest(t.Context()))
	must(c.Lookup(t.Context(), path))
}
