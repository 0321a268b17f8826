//go:build e2e

package archive

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/upkeep/webhook"
)

// storedBytes adds up a provider's copies and tree files, with those that are set aside.
func (s *site) storedBytes(name string) (total int) {
	for _, folder := range []string{"items/*", "items/*/own", "trees/*"} {
		for _, path := range must(filepath.Glob(s.path(name, "v1", folder, "*"))) {
			if info, err := os.Stat(path); err == nil && !info.IsDir() { // it may have just been pruned
				total += int(info.Size())
			}
		}
	}
	return total
}

func TestADaemonReportsItsTroubleShowsItsPayAndFreesItsSpace(t *testing.T) {
	t.Parallel()
	const size, payee = 50_000, `<img src=x onerror="alert(1)">`
	const smaller = 5 * size / 2
	s := newSiteOf(t, shape{providers: 3, copies: 2, files: 8, size: size}, "--epoch", "2s")
	var told atomic.Value
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event webhook.Event
		if json.NewDecoder(r.Body).Decode(&event) == nil {
			told.Store(event.State)
		}
	}))
	defer hook.Close()
	invitation, page := s.invite(), s.host("page")+":7950"
	s.hosts["home"] = "127.0.0.1"
	s.start("home", freePort(), "provider", "join", invitation, "--dir", "home", "--capacity", "1MB", "--name", "attic", "--payee", payee,
		"--keep", "4s", "--page", page, "--webhook", hook.URL, "--monthly-downloads", "500GB")
	until := func(what string, satisfied func(row client.Provider, stored int) bool) {
		t.Helper()
		s.until(what, func(_ *client.Verdict, table *client.Table) bool {
			i := slices.IndexFunc(table.Providers, func(row client.Provider) bool { return row.Name == "attic" })
			return i >= 0 && satisfied(table.Providers[i], s.storedBytes("home"))
		})
	}
	until("it has data, and is paid", func(row client.Provider, stored int) bool { return row.Share > 0 && stored > smaller })

	s.check(os.Rename(s.path("home/v1/items"), s.path("unmounted")))
	until("the webhook says that it has failed", func(client.Provider, int) bool { return told.Load() == webhook.Failed })
	s.check(os.Rename(s.path("unmounted"), s.path("home/v1/items")))
	until("the webhook says that this is over", func(client.Provider, int) bool { return told.Load() == webhook.OK })

	s.run("provider", "set", "--dir", "home", "--capacity", fmt.Sprint(smaller))
	var id client.ProviderID
	until("its disk is within the smaller offer", func(row client.Provider, stored int) bool {
		id = row.ID
		return stored <= smaller
	})
	browser := exec.CommandContext(t.Context(), "node", "--import", "tsx", "--test-reporter", "spec", "explorer/browser/daemon.test.ts")
	browser.Dir = "../../web"
	browser.Env = append(s.command().Env, "PAGE=http://"+page, fmt.Sprintf("PROVIDER=%d", id), "AUDITOR=http://"+s.host("a0")+":7401", "PROGRAM="+s.program)
	if out, err := browser.CombinedOutput(); err != nil {
		t.Errorf("%v ('make e2e' installs the browser):\n%s", err, out)
	}

	s.run("provider", "leave", "--dir", "home")
	until("it has left, and stores nothing", func(row client.Provider, stored int) bool { return row.Standing == client.Retired && stored == 0 })
	for _, id := range s.items {
		must(s.client.Get(t.Context(), id, io.Discard))
	}
}
