package provider

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// lost puts what CheckCopy says of data into a word. "lost" is absent or damaged in a store that has proved itself.
func (d *daemon) lost(data []byte) string {
	switch err := d.CheckCopy(d.t.Context(), content.ID(data), uint64(len(data))); {
	case err == nil:
		return "intact"
	case fault.IsLoss(err):
		return "lost"
	}
	return "unknown"
}

func (d *daemon) admin(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	d.adminRoutes().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

// expect checks all that the daemon says about data and about itself.
func (d *daemon) expect(when string, data []byte, read mesh.Outcome, lost string, ready bool) {
	d.t.Helper()
	chunk, err := d.challenge(data, 0)
	got := d.serves(data)
	d.admin("/readyz") // it may share a check that began earlier
	readiness := d.admin("/readyz")
	if got != read || chunk == mesh.BadData || d.lost(data) != lost || (readiness.Code == http.StatusOK) != ready {
		d.t.Errorf("%s: a read gives %v, a chunk %v, the copy is %s, and /readyz says %q", when, got, err, d.lost(data), readiness.Body)
	}
}

func TestAStoreOnAnUnmountedDiskIsNotReadyAndHasLostNothing(t *testing.T) {
	ostest.NeedLinks(t)
	data, notes := randomBytes(1, 50_000), t.TempDir()
	mounted := start(t, func(c *Config) { c.Notes = notes })
	mounted.expect("a new store", data, mesh.NoAnswer, "unknown", true)
	mounted.add(data)
	for name, witness := range map[string]func(*Config){
		"its notes say that it held items": func(c *Config) { c.Notes = notes },
		"the verdict audits it":            func(c *Config) { c.Authority.standing.Store(&Standing{Row: &verdict.ProviderRow{Runs: 1}}) },
		"no verdict has been seen":         func(c *Config) { c.Authority.charter.Store(nil) },
		"nothing could fill it":            func(c *Config) { c.Authority = nil },
	} {
		d := start(t, witness)
		d.expect(name, data, mesh.NoAnswer, "unknown", false)
		if d.send(d.Archive, content.ID(data), len(data), bytes.NewReader(data)) == nil {
			t.Errorf("%s, and an upload went to the wrong disk", name)
		}
		link, knowsCharter := d.inStore(storage.ItemsDir), name != "no verdict has been seen"
		check(t, os.Symlink(mounted.inStore(storage.ItemsDir), link))
		check(t, os.Symlink(mounted.inStore(storage.TreesDir), d.inStore(storage.TreesDir)))
		d.expect(name+", and it is mounted", data, mesh.Pass, "intact", knowsCharter)
		check(t, os.Remove(link))
		d.expect(name+", and it is unmounted again", data, mesh.NoAnswer, "unknown", false)
		_, err := d.folder.AcceptLoss(t.Context())
		check(t, err)
		d.expect(name+", and the loss is accepted", data, mesh.BadData, "lost", knowsCharter)
	}
}

func TestEveryKindOfReadReportsTheDamageThatItMeets(t *testing.T) {
	data := randomBytes(1, 1<<20)
	const damagedChunk = 700
	for name, read := range map[string]func(d *daemon){
		"download": func(d *daemon) { d.serves(data) },
		"small read": func(d *daemon) {
			_, _ = fetcher.Read(t.Context(), io.Discard, d.source, content.ID(data), 1<<20, damagedChunk<<10, 100)
		},
		"challenge": func(d *daemon) { _, _ = d.challenge(data, damagedChunk) },
	} {
		d := start(t, nil)
		id := d.add(data).ID
		if read(d); len(d.Suspects()) > 0 || d.lost(data) != "intact" {
			t.Errorf("%s: an intact copy is suspected", name)
		}
		d.overwrite(content.ItemPath(id), damagedChunk<<10)
		if read(d); !slices.Equal(d.Suspects(), []mesh.ItemID{id}) || d.lost(data) != "lost" {
			t.Errorf("%s: the damage went unnoticed", name)
		}
		check(t, os.WriteFile(d.inStore(content.ItemPath(id)), data, 0o644)) // restored from a backup
		if d.lost(data) != "intact" || len(d.Suspects()) > 0 {
			t.Errorf("%s: a mended copy is still suspected", name)
		}
		if check(t, os.Truncate(d.inStore(content.ItemPath(id)), 100)); d.lost(data) != "lost" {
			t.Errorf("%s: a short copy is not lost", name)
		}
	}
}

func TestMetricsShowTheProvidersOwnStanding(t *testing.T) {
	d := start(t, nil)
	if body := d.admin("/metrics").Body.String(); strings.Contains(body, "auditmesh_provider_failed") {
		t.Error("there is a standing before any verdict")
	}
	d.config.Authority.standing.Store(&Standing{Epoch: 7, Row: &verdict.ProviderRow{Standing: verdict.FailedRate, Lost: 3, Score: verdict.Unit / 2}})
	for _, want := range []string{"failed 1", "lost_copies 3", "score 0.5", "verdict_epoch 7", `standing{standing="` + verdict.FailedRate.String() + `"} 1`} {
		if !strings.Contains(d.admin("/metrics").Body.String(), "\n"+metricPrefix+want+"\n") {
			t.Errorf("metrics lack %s", want)
		}
	}
	d.newScrubber() // a running daemon has one, and its metrics
	alerts, err := os.ReadFile("../../deploy/alerts.yaml")
	_, ours, found := strings.Cut(string(alerts), "- name: auditmesh-provider")
	if !found {
		t.Fatalf("found no alerts for providers: %v", err)
	}
	for _, name := range regexp.MustCompile(`auditmesh_[a-z_]+`).FindAllString(ours, -1) {
		if !strings.Contains(d.admin("/metrics").Body.String(), "# TYPE "+name+" ") {
			t.Errorf("an alert names %s, which is not exported", name)
		}
	}
}

func TestTheDaemonsOwnRoundsGetPastACallThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		defer close(back)
		server := NewServer(Config{Store: storage.Lent(func(mesh.ItemID) (content.Item, error) { <-back; return content.Item{}, context.Canceled })})
		if err := server.CheckCopy(t.Context(), mesh.ItemID{}, 1); !errors.Is(err, fault.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}
