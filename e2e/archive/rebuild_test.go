//go:build e2e

package archive

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

// In the end the file is read with none of its first holders left.
func TestAStripeOutlivesAllItsFirstHolders(t *testing.T) {
	t.Parallel()
	s, data := newSiteOf(t, shape{providers: 11, copies: 3, files: 11, size: 20_000}, "--epoch", "2s"), stripetest.Bytes(1, 3<<20)
	id := content.ID(data)
	s.check(os.WriteFile(s.path("files", "coded"), data, 0o644))
	s.run("archive", "import", "files")
	s.run("archive", "place", "--code", "2-of-5")
	var passing []string
	untilWhole := func(what string, without ...string) {
		t.Helper()
		s.until(what, func(v *client.Verdict, _ *client.Table) bool {
			passing = nil
			if item, err := v.Item(t.Context(), id); err == nil && len(item.Stripes) == 1 {
				for _, shard := range item.Stripes[0].Shards {
					passing = append(passing, s.passing(v, shard.ID)...)
				}
			}
			return len(passing) == 5 && !slices.ContainsFunc(passing, func(name string) bool { return slices.Contains(without, name) })
		})
	}
	untilWhole("its five shards pass")
	first := slices.Clone(passing)

	var keys struct{ Working []struct{ Key string } }
	s.check(json.Unmarshal([]byte(s.run("archive", "keys", "--json")), &keys))
	s.start("worker", ":7603", "repair", "work", "--key", keys.Working[0].Key, "--allow", "127.0.0.0/8")
	serve := func() {
		s.launch("service", ":7602", "repair", "--follow", "--patience", "3", "--worker", "http://"+s.host("worker")+":7603", "--metrics", s.host("service")+":7602")
	}
	serve()
	s.kill(first[:2]...)
	untilWhole("the worker has replaced two", first[:2]...)
	if log := string(must(os.ReadFile(s.path("worker.log")))); !strings.Contains(log, "rebuilt") {
		t.Errorf("the worker has not done it: %s", log)
	}

	s.kill("service", "worker", first[2], first[3])
	serve()
	untilWhole("the service has replaced two more by itself", first[:4]...)

	s.run("archive", "move", first[4], "--all", "--later")
	untilWhole("the last has moved", first...)
	s.kill(first[4], passing[0], passing[1], passing[2])
	s.run("get", id.String(), "--genesis", "archive/genesis.json", "-o", "got")
	if !bytes.Equal(must(os.ReadFile(s.path("got"))), data) {
		t.Error("the file has other bytes")
	}
	if _, status, _ := s.try("repair", "status"); !strings.Contains(status, "1 stripes hold") {
		t.Errorf("the status is %s", status)
	}
	if risk := s.run("repair", "risk", "--sample", "50"); !strings.Contains(risk, "stripes of 2-of-5, rebuilt at 4") {
		t.Errorf("the risk is %s", risk)
	} else {
		t.Log(risk)
	}
}
