package fetch

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This runs again in a network of its own, which has nothing but loopback.
func TestThisMachinesRoutesAndFirewallBlameNoProvider(t *testing.T) {
	const inside = "FETCH_TEST_OWN_NETWORK"
	if os.Getenv(inside) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		out, err := cmd.CombinedOutput()
		if t.Logf("%s", out); cmd.Process == nil {
			t.Skip("no network namespace: ", err)
		} else if err != nil {
			t.Error(err)
		}
		return
	}
	for _, c := range []struct {
		setup, host string
		want        mesh.Outcome
	}{
		{"ip link set lo up", "127.0.0.1", mesh.NoAnswer}, // a closed port
		{"true", "10.0.0.1", mesh.NotAsked},
		{"ip route add prohibit 10.0.0.2", "10.0.0.2", mesh.NotAsked},
		{"ip route add unreachable 10.0.0.3", "10.0.0.3", mesh.NotAsked},
		{"ip route add blackhole 10.0.0.4", "10.0.0.4", mesh.NotAsked},
		{"nft 'table ip t { chain c { type filter hook output priority 0; ip daddr 127.0.0.5 tcp dport 80 reject; }; }'", "127.0.0.5", mesh.NotAsked},
	} {
		t.Run(c.setup, func(t *testing.T) {
			if out, err := exec.CommandContext(t.Context(), "sh", "-c", c.setup).CombinedOutput(); err != nil {
				t.Skipf("%v: %s", err, out)
			}
			f := New(Config{Allow: Anywhere, Timeout: time.Minute})
			if _, got, err := f.Challenge(t.Context(), Source{URL: "http://" + c.host}, mesh.ItemID{}, 9, 0, 9); got != c.want {
				t.Errorf("got %v: %v", got, err)
			}
		})
	}
}
