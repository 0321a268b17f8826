//go:build e2e

package archive

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

// invite starts the reception and the service, and returns a personal invitation.
func (s *site) invite() string {
	s.start("reception", ":7800", "reception", "--genesis", "archive/genesis.json")
	s.run("archive", "policy", "--reception", "http://"+s.host("reception")+":7800")
	s.launch("service", ":7602", "repair", "--follow", "--metrics", s.host("service")+":7602")
	var issued struct{ Details struct{ Invitation string } }
	s.check(json.Unmarshal([]byte(s.run("archive", "invite", "--json")), &issued))
	return issued.Details.Invitation
}

// freePort returns one at the address that the reception sees this machine call from.
func freePort() string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	return fmt.Sprint(":", l.Addr().(*net.TCPAddr).Port)
}

func TestAVolunteerJoinsRestsMovesShrinksAndLeavesWithNoCommandAtTheArchive(t *testing.T) {
	t.Parallel()
	const copies, size = 2, 50_000
	s := newSiteOf(t, shape{providers: 3, copies: copies, files: 8, size: size}, "--epoch", "2s")
	invitation := s.invite()
	s.hosts["home"] = "127.0.0.1"

	// until follows the volunteer's row. No verdict on the way may list an item short of copies.
	until := func(what string, satisfied func(row client.Provider, held int) bool) client.Epoch {
		t.Helper()
		return s.until(what, func(v *client.Verdict, table *client.Table) bool {
			held := 0
			for _, id := range s.items {
				holders := must(v.Item(t.Context(), id)).Holders
				if len(holders) < copies {
					t.Fatalf("verdict %d lists %d copies of %s", v.Epoch, len(holders), id)
				}
				for _, h := range holders {
					if h.Provider.Name == "attic" {
						held++
					}
				}
			}
			i := slices.IndexFunc(table.Providers, func(row client.Provider) bool { return row.Name == "attic" })
			return i >= 0 && satisfied(table.Providers[i], held)
		}).Epoch
	}

	s.refused("another provider has the name", "provider", "join", invitation, "--dir", "home", "--capacity", "1GB", "--name", "p0", "--listen", "127.0.0.1:0")
	s.start("home", freePort(), "provider", "join", invitation, "--dir", "home", "--capacity", "1GB", "--name", "attic", "--payee", "ann@example.org")
	paid := until("it has data, and is paid", func(row client.Provider, held int) bool { return row.Share > 0 && held > 2 })

	s.refused("the archive refused", "provider", "away", "30d", "--dir", "home")
	s.run("provider", "away", "3d", "--dir", "home")
	s.kill("home", "reception")
	s.start("reception", ":7800", "reception", "--genesis", "archive/genesis.json")
	until("it is away", func(row client.Provider, _ int) bool { return row.FailedEpochs >= 3 })

	port := freePort()
	s.start("home", port, "provider", "serve", "--dir", "home")
	until("it passes at its new address", func(row client.Provider, held int) bool {
		return strings.Contains(row.URL, port) && row.Standing.Passes() && held > 2
	})

	s.run("provider", "set", "--dir", "home", "--capacity", fmt.Sprint(2*size), "--payee", "thief")
	until("it has shrunk", func(row client.Provider, held int) bool { return row.Payee == "thief" && held <= 2 })
	pay := s.run("rewards", "--genesis", "archive/genesis.json", "--budget", "1000.00", "--from", fmt.Sprint(paid), "--to", fmt.Sprint(paid))
	if !strings.Contains(pay, "ann@example.org") || strings.Contains(pay, "thief") {
		t.Errorf("the pay from before the change of payee is:\n%s", pay)
	}

	const switchOff = "You may switch it off"
	if status := s.run("provider", "status", "--dir", "home"); strings.Contains(status, switchOff) {
		t.Errorf("before it leaves, its status is:\n%s", status)
	}
	if out := s.run("provider", "leave", "--wait", "--dir", "home"); !strings.Contains(out, switchOff) {
		t.Errorf("leave said:\n%s", out)
	}
	until("it is retired, and its daemon says so", func(row client.Provider, held int) bool {
		return row.Standing == client.Retired && held == 0 && strings.Contains(string(must(os.ReadFile(s.path("home.log")))), switchOff)
	})

	s.kill("home")
	s.check(os.Rename(s.path("home"), s.path("unmounted")))
	s.refused("mount its disk", "provider", "serve", "--dir", "home", "--listen", "127.0.0.1:0")
}
