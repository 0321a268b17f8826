package providercmd

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/member"
)

func TestAMemberWithoutItsDiskNeitherServesNorJoins(t *testing.T) {
	store, state, key := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "key")
	noError(t, meshtest.Key("provider").Save(key))
	_, err := member.Create(store, meshtest.New(4).Genesis, meshtest.Key("provider"))
	noError(t, err)
	start := func(flags ...string) (serve, join error) {
		f := new(providerServeFlags)
		cmd := f.command()
		ended, end := context.WithCancel(t.Context()) // so that it asks no reception
		end()
		cmd.SetContext(ended)
		cmd.SetErr(io.Discard)
		noError(t, cmd.ParseFlags(append(flags, "--dir", store, "--state", state)))
		join = f.prepareJoin(cmd, &invitation.Invitation{Reception: "http://reception.invalid"}, request.Change{Join: new(request.Join)})
		return f.recallMember(cmd), join
	}
	refuses := func(err error) bool { return err != nil && strings.Contains(err.Error(), "mount its disk") }
	if serve, join := start(); serve != nil || refuses(join) {
		t.Fatalf("with its disk, serve gives %v, and join %v", serve, join)
	}
	noError(t, os.RemoveAll(filepath.Join(store, member.FolderName)))
	for _, flags := range [][]string{nil, {"--key", key}} {
		if serve, join := start(flags...); !refuses(serve) || !refuses(join) {
			t.Errorf("with the flags %q, serve gives %v, and join %v", flags, serve, join)
		}
	}
}
