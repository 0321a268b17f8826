package place

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A jam holds the first so many transfers until all have come, and starves them.
type jam struct {
	left atomic.Int64
	full chan struct{}
}

func newJam(transfers int64) *jam {
	j := &jam{full: make(chan struct{})}
	j.left.Store(transfers)
	return j
}

func (j *jam) starves() bool {
	left := j.left.Add(-1)
	if left == 0 {
		close(j.full)
	}
	<-j.full
	return left >= 0
}

// dialing returns a Fetcher whose connections fail with the error that fault gives, if any.
func dialing(fault func(address string) error) *fetch.Fetcher {
	return fetch.New(fetch.Config{Allow: fetch.Loopback, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := fault(address); err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
}

func jammed(transfers int64, failure error) *fetch.Fetcher {
	j := newJam(transfers)
	return dialing(func(string) error {
		if j.starves() {
			return failure
		}
		return nil
	})
}

func TestTransfersThatStarveEachOtherCostNoCopyFileOrProvider(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{os.ErrDeadlineExceeded, syscall.ECONNRESET, io.EOF} {
		f := archivetest.NewFixture(t, 1)
		ids := f.ImportFiles(uploadsEach)
		f.How.Fetcher = jammed(uploadsEach, failure)
		if copied := must(Place(t.Context(), f.Archive, 1, f.How)); copied.Failed.Count+copied.StruckOut.Count > 0 {
			t.Fatalf("%v: %+v", failure, copied)
		}
		f.WantCopies(1, ids...)
		restored := must(files.Restore(t.Context(), f.Archive, f.Data, t.TempDir(), files.Restoring{Fetcher: jammed(uploadsEach, os.ErrDeadlineExceeded)}))
		if restored.Files != uploadsEach {
			t.Errorf("%+v", restored)
		}
	}
}

func TestItemsAtASilentHolderGoAfterTheOthers(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	var tasks []task
	for i := range 20 {
		data := bytes.Repeat([]byte{byte(i)}, 100)
		tasks = append(tasks, task{aim: aim{policy: health.Policy{Copies: 1}}, step: plan.Step{Add: 1}, owed: true, item: catalog.Item{ID: content.ID(data), Size: 100, Holders: []catalog.Holder{{Provider: 0}}}})
	}
	tasks = append(tasks, task{aim: aim{policy: health.Policy{Copies: 1}}, step: plan.Step{Add: 1}, owed: true, item: f.Item(f.ImportFiles(1)[0])})
	var items []catalog.Item
	for _, unreadable := range tasks[:20] {
		items = append(items, unreadable.item)
	}
	check(t, f.Begin())
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(items...)}))
	var dials, before atomic.Int64
	silent := f.Version.Providers()[0].URL
	f.How.Fetcher = dialing(func(address string) error {
		if strings.HasSuffix(silent, address) {
			dials.Add(1)
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	f.How.Parallel, f.How.Listed = 1, func() { before.Store(dials.Load()) }
	f.How.Targets = func(p mesh.ProviderID) bool { return p != 0 }
	c := newCopier(f.Archive, f.How)
	check(t, c.refresh(t.Context()))
	if asked := dials.Swap(0); asked != 1 {
		t.Errorf("the silent holder was asked %d times for the ID of its store", asked)
	}
	check(t, c.round(t.Context(), tasks))
	if f.WantCopies(1, tasks[20].item.ID); before.Load() != 1 || c.report.Failed.Count != 20 {
		t.Errorf("the readable item was listed after %d of %d timeouts; %d items failed", before.Load(), dials.Load(), c.report.Failed.Count)
	}
}

func TestAChangeWhoseUploadsStarveEachOtherIsDelivered(t *testing.T) {
	t.Parallel()
	const auditors = 4
	var a *archive.Archive
	var holding sync.Map
	j, records := newJam(auditors), archivetest.AuditorRecords(auditors)
	for i := range records {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				if _, _ = io.Copy(io.Discard, r.Body); j.starves() {
					http.Error(w, "the change did not arrive whole", http.StatusBadRequest)
				} else {
					holding.Store(i, true)
				}
				return
			}
			_, holds := holding.Load(i)
			for seq := uint64(1); seq < a.Store.Head().Seq || holds && seq == a.Store.Head().Seq; seq++ {
				if r.URL.Path == "/"+layout.Change(seq) {
					http.ServeFile(w, r, must(a.Store.ChangeFile(seq)))
					return
				}
			}
			http.NotFound(w, r)
		}))
		defer server.Close()
		records[i].URL = server.URL
	}
	a = must(archive.Init(t.TempDir(), "", records...))
	defer a.Close()
	must(founding.Found(a, founding.Founding{Name: "m"}))
	check(t, a.SetParams(map[string]uint64{"rerun_percent": 30}, 0))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough {
		t.Errorf("%+v", d)
	}
}
