package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// surveyTime is how long before its first upload the archive begins to ask the auditors what they hold.
// So the uploads begin at the scenario's moment on any network.
const surveyTime = 1500 * time.Millisecond

// earlyTime is how much sooner it begins if some uploads are early.
const earlyTime = 4 * time.Second

// Archive signs the scenario's changes, and sends each as `auditmesh archive submit` does. Its folder has the founding catalog.
func Archive(ctx context.Context, w *world.World, g *mesh.Genesis, dir string, log *record.Log) error {
	if err := os.WriteFile(filepath.Join(dir, archive.GenesisFile), g.Encode(), 0o644); err != nil {
		return err
	}
	a, err := archive.Open(dir, "")
	if err != nil {
		return err
	}
	uplink, seq := new(uplink), g.Catalog.Seq
	deliver.AuditorClient.Transport = uplink
	for change, draft := range w.Drafts {
		if seq++; seq <= a.Store.Head().Seq {
			continue // it was signed before a restart
		}
		if a.Version, err = a.Store.Commit(world.ArchiveKey(), draft); err != nil {
			return err
		}
		due, ahead := change.At.Time(w.Schedule), surveyTime
		if change.Early > 0 {
			ahead += earlyTime
		}
		if !wait.Until(ctx, due.Add(-ahead)) {
			break
		}
		uplink.begin(record.Delivery{Change: seq, Due: due}, change, g.Charter.Roster.Quorum())
		sent, err := deliver.Submit(ctx, a)
		delivery := uplink.end(sent, err)
		epoch, _, _ := w.Schedule.At(due)
		log.Add(record.Entry{Kind: record.Delivered, Epoch: epoch, Delivery: &delivery})
	}
	return nil
}

// uplink carries the archive's requests. It holds uploads back until they are due, slows them, and counts them.
type uplink struct {
	mu                  sync.Mutex
	delivery            record.Delivery
	kbit, quorum, taken int
	early               int // uploads that may yet begin before they are due
}

func (u *uplink) begin(delivery record.Delivery, change scenario.Change, quorum int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.delivery, u.kbit, u.early, u.quorum, u.taken = delivery, change.Kbit, change.Early, quorum, 0
}

func (u *uplink) end(sent *deliver.Delivery, err error) record.Delivery {
	u.mu.Lock()
	defer u.mu.Unlock()
	d := u.delivery
	if d.Done = time.Since(d.Due).Seconds(); err != nil {
		d.Failure = err.Error()
	} else if d.Accepted = sent.Accepted; !sent.Enough {
		d.Failure = fmt.Sprintf("too few hold it: %v", sent.Failed[:min(len(sent.Failed), 1)])
	}
	return d
}

func (u *uplink) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method != http.MethodPost {
		return http.DefaultTransport.RoundTrip(req)
	}
	u.mu.Lock()
	due, kbit, early := u.delivery.Due, u.kbit, u.early > 0
	u.early--
	u.mu.Unlock()
	if !early {
		wait.Until(req.Context(), due)
	}
	if kbit > 0 {
		req = req.Clone(req.Context())
		req.Body = &slowBody{ReadCloser: req.Body, ctx: req.Context(), perByte: 8 * time.Millisecond / time.Duration(kbit), next: time.Now()}
	}
	answer, err := http.DefaultTransport.RoundTrip(req)
	u.mu.Lock()
	defer u.mu.Unlock()
	d := &u.delivery
	d.Uploads, d.Bytes = d.Uploads+1, req.ContentLength
	if err != nil && !errors.Is(req.Context().Err(), context.Canceled) {
		d.Cut++
	} else if err == nil && answer.StatusCode/100 == 2 {
		if u.taken++; u.taken == 1 {
			d.First = time.Since(due).Seconds()
		}
		if u.taken == u.quorum {
			d.Quorum = time.Since(due).Seconds()
		}
	}
	return answer, err
}

// slowBody gives its bytes at a steady rate.
type slowBody struct {
	io.ReadCloser
	ctx     context.Context
	perByte time.Duration
	next    time.Time
}

func (b *slowBody) Read(p []byte) (int, error) {
	const most = 8 << 10
	wait.Until(b.ctx, b.next)
	n, err := b.ReadCloser.Read(p[:min(len(p), most)])
	b.next = b.next.Add(time.Duration(n) * b.perByte)
	return n, err
}
