package archivecmd

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestTheArchiveAsksTheAuditorsThatItHasSeatedForVerdicts(t *testing.T) {
	var asked atomic.Bool
	founders := httptest.NewServer(http.NotFoundHandler())
	newcomer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked.Store(true); http.NotFound(w, r) }))
	defer founders.Close()
	defer newcomer.Close()
	var records []archive.Record
	for id := range mesh.AuditorID(5) {
		a, _ := meshtest.Auditor(id)
		records = append(records, archive.Record{Role: archive.RoleAuditor, Name: a.Name, Keys: a.Keys, Peer: a.Peer, URL: founders.URL + "/" + a.Name})
	}
	records[4].URL = newcomer.URL
	a, err := archive.Init(t.TempDir(), "", records[:4]...)
	if err == nil {
		defer a.Close()
		_, err = founding.Found(a, founding.Founding{Name: "m"})
	}
	if err == nil {
		err = a.Add(records[4])
	}
	if err != nil {
		t.Fatal(err)
	}
	cmd, f := new(cobra.Command), new(connect.ArchiveFlags)
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	f.Options.StateDir, f.Allow = filepath.Join(t.TempDir(), "state"), []string{"127.0.0.0/8"}
	if _, err := watchVerdicts(cmd, f, a).latest(); err == nil || !asked.Load() {
		t.Errorf("the newcomer was asked: %v, %v", asked.Load(), err)
	}
}

func TestAClockFromBeforeTheFoundingWaivesNoVerdict(t *testing.T) {
	var asked atomic.Bool
	auditors := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked.Store(true); http.NotFound(w, r) }))
	defer auditors.Close()
	records := archivetest.AuditorRecords(4)
	for i := range records {
		records[i].URL = auditors.URL + "/" + records[i].Name
	}
	a, err := archive.Init(t.TempDir(), "", records...)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	archivetest.FoundMesh(t, a)
	a.Now = func() time.Time { return a.Genesis.Schedule.Start(1).Add(-24 * time.Hour) }
	look := func() *health.Health {
		cmd, f := new(cobra.Command), new(connect.ArchiveFlags)
		cmd.SetContext(t.Context())
		cmd.SetErr(io.Discard)
		f.Options.StateDir, f.Allow = t.TempDir(), []string{"127.0.0.0/8"}
		return watchVerdicts(cmd, f, a).latestOrLate()
	}
	if h := look(); h != nil || !asked.Load() {
		t.Errorf("with no sign of a verdict it goes by %+v; it asked the auditors: %v", h, asked.Load())
	}
	a.Skew.Store(int64(48 * time.Hour))
	if h := look(); h == nil || !h.Late {
		t.Errorf("when a verdict is due by the auditors' clocks, it goes by %+v", h)
	}
	a.Skew.Store(0)
	if err := deliver.NoteVerdict(a, 1); err != nil {
		t.Fatal(err)
	}
	if h := look(); h == nil || !h.Late {
		t.Errorf("after it has verified a verdict, it goes by %+v", h)
	}
}
