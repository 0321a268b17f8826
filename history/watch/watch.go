// Package watch records what auditors serve over HTTP. It shares no code with the product.
package watch

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// Watcher records everything that one auditor serves.
type Watcher struct {
	Log     *record.Writer
	Genesis *format.Genesis
	Seat    int
	URL     string
	Changes bool // whether to record the catalog, which must then be small

	latest   atomic.Int64
	restarts atomic.Int64 // a restarted auditor may serve other files, so all are fetched again
}

// Roster returns a watcher for each auditor of the genesis.
func Roster(log *record.Writer, g *format.Genesis) (watchers []*Watcher) {
	for _, a := range g.Charter.Roster {
		watchers = append(watchers, &Watcher{Log: log, Genesis: g, Seat: a.ID, URL: a.URL})
	}
	return watchers
}

// Latest returns the epoch that the auditor last called its latest.
func (w *Watcher) Latest() int { return int(w.latest.Load()) }

// Restarted says that the auditor has begun a new life.
func (w *Watcher) Restarted() { w.restarts.Add(1) }

// Run records until ctx ends. It calls done once the auditor has served the last epoch, and its receipts are in.
func (w *Watcher) Run(ctx context.Context, last int, done func() error) error {
	go w.follow(ctx, 20*time.Millisecond, func(epoch int, _ []byte) {
		w.fetch(ctx, record.Table, epoch, fmt.Sprintf("epochs/%d/table", epoch))
	})
	var have map[string]bool
	for life, round := int64(-1), 0; sleep(ctx, record.Tick); round++ {
		if now := w.restarts.Load(); now != life {
			life, have = now, map[string]bool{}
		}
		latest := int(w.latest.Load())
		w.collect(ctx, have, latest, round%8 == 0 || latest >= last)
		if round%4 == 0 && latest < last {
			w.fetch(ctx, record.Bulletin, 0, "bulletin")
		}
		if latest >= last {
			if err := done(); err != nil {
				return err
			}
		}
	}
	return nil
}

// follow records each head that the auditor calls its latest, and passes it on at once.
func (w *Watcher) follow(ctx context.Context, retry time.Duration, got func(epoch int, head []byte)) {
	const epochAt = 33 // after the version and the mesh ID
	for after := uint64(0); ctx.Err() == nil; {
		head := w.fetch(ctx, record.Latest, 0, fmt.Sprint("latest?after=", after))
		if len(head) <= epochAt {
			after = 0
			sleep(ctx, retry)
			continue
		}
		after, _ = binary.Uvarint(head[epochAt:])
		got(int(after), head)
		w.latest.Store(int64(after))
	}
}

// collect asks for the files that it lacks: recent ones, or all if it is to sweep.
func (w *Watcher) collect(ctx context.Context, have map[string]bool, latest int, sweep bool) {
	want := func(file string, epoch int, path string) {
		have[path] = have[path] || w.fetch(ctx, file, epoch, path) != nil
	}
	for seq, more := 1, w.Changes; more; seq++ {
		path := fmt.Sprint("changes/", seq)
		want(record.Changed, seq, path)
		more = have[path]
	}
	first := w.Genesis.Schedule.FirstEpoch
	if !sweep {
		first = max(first, latest)
	}
	for epoch := first; epoch <= w.Genesis.EpochAt(w.Log.Now()); epoch++ {
		for slot := 0; slot < w.Genesis.Schedule.Slots && epoch >= latest-1 && epoch <= latest+2; slot++ {
			want(record.Receipt, epoch, fmt.Sprintf("receipts/%d/%d", epoch, slot))
		}
		// One epoch more than the latest, in case it is served before it is announced.
		for _, file := range []string{record.Head, record.Inputs} {
			if epoch <= latest+1 {
				want(file, epoch, fmt.Sprintf("epochs/%d/%s", epoch, file))
			}
		}
		if have[fmt.Sprintf("epochs/%d/head", epoch)] {
			want(record.Table, epoch, fmt.Sprintf("epochs/%d/table", epoch))
		}
	}
}

// fetch records a file, or that a table is missing, and returns nil unless it got one.
func (w *Watcher) fetch(ctx context.Context, file string, epoch int, path string) []byte {
	served := &record.Served{Asked: w.Log.Now(), File: file, Epoch: epoch}
	status, body := Get(ctx, w.URL+"/v1/"+path)
	if served.Status = status; status != http.StatusOK {
		body = nil
	}
	if served.Data = body; body != nil || file == record.Table && status == http.StatusNotFound {
		w.Log.Write(record.Event{Machine: w.Seat, Served: served})
	}
	if file == record.Latest || file == record.Head {
		for _, hash := range w.Genesis.Unknown(body) {
			_ = w.Genesis.Learn(w.fetch(ctx, record.Charter, 0, fmt.Sprint("charters/", hash))) // the checker finds a false one in the record
		}
	}
	return body
}

// Get returns the status 0 if no whole answer came.
func Get(ctx context.Context, url string) (status int, body []byte) {
	return ask(ctx, url, http.Header{})
}

// getRange returns nil unless it got that part of a file.
func getRange(ctx context.Context, url string, from, size int) (status int, body []byte) {
	if status, body = ask(ctx, url, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", from, from+size-1)}}); status != http.StatusPartialContent {
		return status, nil
	}
	return http.StatusOK, body
}

func ask(ctx context.Context, url string, header http.Header) (status int, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	request.Header = header
	response, err := Direct.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// Direct is the client for all requests. It uses no proxy.
var Direct = &http.Client{Timeout: 40 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Second}}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
