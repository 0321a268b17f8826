package place

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// thinLine answers one request after another, at 40 kbit/s, except those to hosts named dead.
type thinLine struct {
	mu       sync.Mutex
	idleFrom time.Time
}

func (l *thinLine) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	took := max(time.Until(l.idleFrom), 0) + 150*time.Millisecond
	if took < 2*transfer.AskTimeout { // or the router's queue is full
		l.idleFrom = time.Now().Add(took)
	}
	l.mu.Unlock()
	if strings.HasPrefix(r.URL.Host, "dead") {
		took = time.Hour
	}
	if !wait.For(r.Context(), took) {
		return nil, os.ErrDeadlineExceeded
	}
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

func TestTheProbeOfIdleProvidersGivesUpOnNoSoundOneOverAThinLine(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	var records []archive.Record
	for i := range 205 {
		name := fmt.Sprint("sound", i)
		if i%41 == 0 {
			name = fmt.Sprint("dead", i)
		}
		records = append(records, archive.Record{Role: archive.RoleProvider, Name: name, URL: "http://" + name + ".example", Keys: meshtest.Key(name).Public()})
	}
	check(t, f.Add(records...))
	c := newCopier(f.Archive, f.How)
	check(t, c.refresh(t.Context()))
	c.health.Store(&health.Health{Providers: make([]verdict.ProviderRow, 1)})
	c.uploader.HTTP = &http.Client{Transport: new(thinLine)}
	bubble.Test(t, func(t *testing.T) { c.probeIdle(t.Context()) })
	for _, s := range c.pool.providers {
		if c.pool.struckOut(s.ID) != strings.HasPrefix(s.Name, "dead") {
			t.Errorf("%s: struck out is %v", s.Name, c.pool.struckOut(s.ID))
		}
	}
	if c.pool.struck.Count != 5 {
		t.Errorf("%d were struck out, want 5", c.pool.struck.Count)
	}
}
