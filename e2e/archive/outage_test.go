//go:build e2e

package archive

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// downForLong stops the running auditors for four epochs, and starts the given ones. It returns the last verdict once they wait.
func (s *site) downForLong(returning ...string) (last client.Epoch) {
	s.Helper()
	for _, name := range []string{"a0", "a1", "a2", "a3"} {
		if s.running[name] != nil {
			s.kill(name)
		}
	}
	time.Sleep(13 * time.Second)
	for _, name := range returning {
		s.startAuditor(name)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		finals := map[client.Epoch]int{}
		for _, name := range returning {
			var status struct {
				Final client.Epoch `json:"final_epoch"`
				Why   string
			}
			_, text, _ := s.try("status", "--json", "http://"+s.host(name)+":7401")
			if json.Unmarshal([]byte(text), &status) == nil && strings.Contains(status.Why, fmt.Sprint("archive vouch --epoch ", status.Final)) {
				finals[status.Final], last = finals[status.Final]+1, status.Final
			}
		}
		if finals[last] == len(returning) {
			return last
		}
	}
	s.Fatal("the auditors do not say that they wait")
	return 0
}

func (s *site) untilPast(epoch client.Epoch) {
	s.Helper()
	s.until("the mesh has gone on", func(v *client.Verdict, _ *client.Table) bool { return v.Epoch > epoch+4 })
}

func TestAfterALongOutageTheMeshGoesOnByTheArchivesWord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.until("there is a verdict", func(*client.Verdict, *client.Table) bool { return true })

	// With every auditor back, submit is enough.
	last := s.downForLong("a0", "a1", "a2", "a3")
	s.run("archive", "submit")
	s.untilPast(last)

	// With one missing, it takes a person who names the right epoch.
	last = s.downForLong("a0", "a1", "a2")
	s.refused(fmt.Sprintf("no answer from a3; if you know that verdict %d", last), "archive", "submit", "--wait", "0s")
	s.refused("is not the last", "archive", "vouch", "--epoch", fmt.Sprint(last-1))
	s.refused("no server proves", "archive", "vouch", "--epoch", fmt.Sprint(last+1))
	s.run("archive", "vouch", "--epoch", fmt.Sprint(last))
	s.untilPast(last)

	// The service waits for the missing one too.
	s.launch("repair", ":7602", "repair", "--follow", "--allow", "127.0.0.0/8", "--metrics", s.host("repair")+":7602")
	last = s.downForLong("a0", "a1", "a2")
	time.Sleep(6 * time.Second)
	if code, text, _ := s.try("status", "http://"+s.host("a0")+":7401"); code != 3 || !strings.Contains(text, "waiting for the archive") {
		t.Fatalf("status exits with %d:\n%s", code, text)
	}
	s.startAuditor("a3")
	s.untilPast(last)
}
