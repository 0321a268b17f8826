//go:build e2e

package archive

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/upkeep/webhook"
)

func TestTheStatusRingsForTroubleAndNotForAnIngest(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var mu sync.Mutex
	var events []webhook.ArchiveEvent
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event webhook.ArchiveEvent
		if err := json.NewDecoder(r.Body).Decode(&event); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		events = append(events, event)
	}))
	defer hook.Close()
	heard := func() []webhook.ArchiveEvent {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(events)
	}
	untilHeard := func(text string) {
		t.Helper()
		s.until("the webhook says "+text, func(*client.Verdict, *client.Table) bool {
			all := heard()
			return len(all) > 0 && strings.Contains(all[len(all)-1].Text, text)
		})
	}
	untilStatus := func(wantCode int, want string) {
		t.Helper()
		s.until("the status says "+want, func(*client.Verdict, *client.Table) bool {
			code, out, _ := s.try("archive", "status")
			return code == wantCode && strings.Contains(strings.Join(strings.Fields(out), " "), want)
		})
	}
	untilPage := func(want string) {
		t.Helper()
		s.until("the page says "+want, func(*client.Verdict, *client.Table) bool {
			answer, err := http.Get("http://" + s.host("repair") + ":7951/") //nolint:noctx // a test
			if err != nil {
				return false
			}
			defer answer.Body.Close()
			return strings.Contains(string(must(io.ReadAll(answer.Body))), want)
		})
	}

	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.Mkdir(s.path("maps"), 0o755))
	s.check(os.WriteFile(s.path("maps", "<b>"), []byte("a map"), 0o644))
	s.run("archive", "import", "maps")
	untilStatus(0, "/maps/ 5 B 1 being placed")
	s.launch("repair", ":7951", "repair", "--follow", "--no-inspections", "--page", s.host("repair")+":7951", "--webhook", hook.URL)
	untilStatus(0, "/maps/ 5 B 1 sound")
	untilPage("1 sound")
	if all := heard(); len(all) > 0 {
		t.Fatalf("an ingest rang: %+v", all)
	}

	s.run("archive", "drop", "maps/<b>")
	untilHeard("dropped 1 items")

	s.kill("p1", "p2", "p3")
	untilHeard("cannot be read")
	untilStatus(3, "A person is needed")
	untilPage("A person is needed")
	for _, name := range []string{"p1", "p2", "p3"} {
		s.startProvider(name)
	}
	untilHeard("needs nobody")

	s.check(s.running["repair"].Process.Signal(os.Interrupt))
	untilStatus(3, "The service has stopped")
	t.Log(s.try("archive", "status"))
}
