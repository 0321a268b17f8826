package client_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A keeper is an auditor's side of package parts, apart from fetching from others.
type keeper struct {
	kept  sync.Map
	lies  atomic.Bool // it says that it has each part, and serves other bytes
	sends atomic.Int32
}

func (k *keeper) before(rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, has := k.kept.Load(r.URL.Path)
		switch {
		case !strings.HasPrefix(r.URL.Path, job.ModulePath):
			rest.ServeHTTP(w, r)
		case k.lies.Load():
			_, _ = w.Write([]byte("other bytes"))
		case r.Method == http.MethodPut:
			k.kept.Store(r.URL.Path, must(io.ReadAll(r.Body)))
		case !has:
			w.WriteHeader(map[string]int{http.MethodPost: http.StatusAccepted, http.MethodGet: http.StatusNotFound}[r.Method])
		case r.Method == http.MethodGet:
			k.sends.Add(1)
			_, _ = w.Write(data.([]byte))
		}
	})
}

// keeping makes each auditor a keeper that takes records too.
func (w *jobWorld) keeping() map[string]*keeper {
	w.pass(1)
	keepers := map[string]*keeper{}
	for _, s := range w.auditors {
		keepers[s.URL] = new(keeper)
		s.serve(keepers[s.URL].before(new(intake).before(w.Handler())))
	}
	return keepers
}

func jobWithFiles(w *jobWorld) client.Job {
	files := must(client.NewJobFiles(client.JobFile{Name: "a", Data: []byte("attached")}, client.JobFile{Name: "b", Item: content.ID(w.text), Size: uint64(len(w.text))}))
	return client.Job{Module: job.WordCount, NoInput: true, Files: files}
}

func TestAJobRunsThoughTheFirstKeepersOfAPartLie(t *testing.T) {
	w := newJobWorld(t)
	keepers := w.keeping()
	for _, s := range (parts.Auditors{Roster: w.Genesis.Charter.Roster}).Keepers(job.ModuleHash([]byte("attached")))[:parts.FewKeepers] {
		keepers[s.URL].lies.Store(true)
	}
	run, err := w.open(client.Options{}).Run(t.Context(), w.Archive, jobWithFiles(w))
	if err != nil || string(run.Result.Output) != "0 0 0\n" || !strings.Contains(run.Attempts[0].Error, job.NoPart) {
		t.Fatalf("got %+v, %v", run, err)
	}
}

func TestARunnerFetchesAPartOnceAndAgainIfItIsDamaged(t *testing.T) {
	w := newJobWorld(t)
	keepers, c, j := w.keeping(), w.open(client.Options{}), jobWithFiles(w)
	j.Avoid = []client.ProviderID{1, 2, 3}
	fetches := func() (sends int32) {
		t.Helper()
		if run, err := c.Run(t.Context(), w.Archive, j); err != nil || string(run.Result.Output) != "0 0 0\n" {
			t.Fatalf("got %+v, %v", run, err)
		}
		for _, k := range keepers {
			sends += k.sends.Swap(0)
		}
		return sends
	}
	if first, second := fetches(), fetches(); first < 2 || second != 0 {
		t.Errorf("the runner fetched %d parts, and then %d", first, second)
	}
	kept := must(filepath.Glob(filepath.Join(w.notes, "*", "job-modules", job.ModuleHash(job.WordCount).String()+"*")))
	must(0, os.WriteFile(kept[0], bytes.ToUpper(job.WordCount), 0o600))
	j.MemoryBytes = 1 << 20 // so that it is compiled again
	if again := fetches(); again == 0 {
		t.Error("the damaged part was not fetched again")
	}
}

func TestASignedOutputWithAPathThatLeavesTheFolderIsRefused(t *testing.T) {
	w := newJobWorld(t)
	w.keeping()
	index := append([]byte{1, 4}, "../x\x01"...)
	forged := binary.BigEndian.AppendUint32(slices.Concat([]byte("x"), index), uint32(len(index)))
	for p, host := range w.providers {
		host.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if asked, err := job.DecodeRequest(r.Header.Get(job.Header)); err == nil {
				_, _ = out.Write(job.Reply(catalogtest.ProviderKey(mesh.ProviderID(p)), w.Genesis.ID(), asked.Job, job.Result{Output: forged}))
			}
		}))
	}
	run, err := w.open(client.Options{}).Run(t.Context(), w.Archive, jobWithFiles(w))
	if run != nil || strings.Count(err.Error(), "stay inside its folder") != len(w.providers) {
		t.Errorf("got %+v, %v", run, err)
	}
}
