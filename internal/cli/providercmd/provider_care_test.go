package providercmd

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/member"
)

func TestADaemonPrunesUnaskedOnlyAfterJoin(t *testing.T) {
	for _, c := range []struct {
		joined bool
		flags  string
		prunes bool
	}{
		{true, "", true},
		{true, "--prune=false", false},
		{true, "--prune", true},
		{false, "", false},
		{false, "--keep 1h", false},
		{false, "--prune", true},
	} {
		f := new(providerServeFlags)
		cmd := f.command()
		if c.joined {
			f.member = new(member.Folder)
		}
		if noError(t, cmd.ParseFlags(strings.Fields(c.flags))); f.prunes(cmd) != c.prunes {
			t.Errorf("%+v: it prunes: %v", c, !c.prunes)
		}
	}
}
