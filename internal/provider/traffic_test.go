package provider

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheLimitOnRateSlowsDownloadsAndNoSmallRead(t *testing.T) {
	d, data := start(t, func(c *Config) { c.DownloadRate = 1 }), randomBytes(1, 100_000)
	id := d.add(data).ID
	resp, err := http.Get(d.source.URL + string(content.AppendRead(nil, id, content.Range{Length: 100_000, Grouped: true})))
	check(t, err)
	defer resp.Body.Close()
	_, err = io.CopyN(io.Discard, resp.Body, 1)
	check(t, err)
	for range 20 {
		_, err := fetcher.Read(t.Context(), io.Discard, d.source, id, 100_000, 5, content.GroupSize)
		check(t, err)
	}
	if sent := d.traffic.used(time.Now()); sent > pace.Piece {
		t.Errorf("%d bytes went out at a byte a second", sent)
	}
}

func TestTheMonthlyLimitRefusesDownloadsAndNoSmallReadAcrossRestarts(t *testing.T) {
	notes, data := t.TempDir(), randomBytes(1, 100_000)
	limited := func(c *Config) { c.MonthlyDownloads, c.Notes = 150_000, notes }
	d := start(t, limited)
	id := d.add(data).ID
	for i, want := range []mesh.Outcome{mesh.Pass, mesh.Pass, mesh.NoAnswer} {
		if got := d.serves(data); got != want {
			t.Errorf("download %d: %v", i, got)
		}
	}
	d.saveTraffic()
	restarted := start(t, func(c *Config) { limited(c); c.Store = d.folder })
	var part bytes.Buffer
	if _, err := fetcher.Read(t.Context(), &part, restarted.source, id, 100_000, 5, content.GroupSize); err != nil || restarted.serves(data) != mesh.NoAnswer {
		t.Errorf("after a restart, a small read gives %v and a download %v", err, restarted.serves(data))
	}
	header := http.Header{}
	if wantError(t, restarted.traffic.admit(header, time.Now()), "used up"); header.Get("Retry-After") == "" {
		t.Error("the refusal does not say when to come back")
	}
	check(t, restarted.traffic.admit(header, time.Now().AddDate(0, 0, 31)))
}

func TestAClockThatIsWrongForAWhileDoesNotResetTheMonthsCount(t *testing.T) {
	counter, now := new(traffic), time.Date(2027, 5, 9, 0, 0, 0, 0, time.UTC)
	counter.used(now)
	counter.add(100)
	for _, wrong := range []time.Time{time.Unix(0, 0), now.AddDate(1, 0, 0)} {
		if meanwhile, after := counter.used(wrong), counter.used(now); meanwhile != 0 || after != 100 {
			t.Errorf("%d bytes count in %v, and then %d", meanwhile, wrong, after)
		}
	}
}
