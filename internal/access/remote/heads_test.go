package remote_test

import (
	"net/http"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// verifiedEpochs is an Observer that lists the heads which it is told are verified.
type verifiedEpochs []mesh.Epoch

func (*verifiedEpochs) Offered(remote.Server, *verdict.Head)         {}
func (*verifiedEpochs) OfferedHandover(remote.Server, *verdict.Head) {}

func (v *verifiedEpochs) Verified(found *remote.Found) {
	for _, h := range found.Handovers {
		*v = append(*v, h.Epoch)
	}
	*v = append(*v, found.Head.Epoch)
}

func TestAWalkThatFailsReportsTheHandoversBeforeTheFailure(t *testing.T) {
	epochs := []mesh.Epoch{1, 2, 3, 4}
	for i, bad := range epochs {
		h, files := newHistory(4, 4), fstest.MapFS{}
		h.heads[bad].Certificate.Signature = h.heads[bad%4+1].Certificate.Signature
		for _, e := range epochs {
			files[layout.Head(e)] = &fstest.MapFile{Data: h.heads[e].Encode()}
		}
		var verified verifiedEpochs
		mirror := &http.Client{Transport: handlers{"http://mirror.test": http.FileServerFS(files)}}
		p := remote.New(h.genesis, remote.Options{Servers: []string{"http://mirror.test"}, Only: true, HTTP: mirror, RosterHTTP: mirror, Observer: &verified})
		if _, err := p.Head(t.Context(), p.Origin(), 4); err == nil || !slices.Equal(verified, epochs[:i]) {
			t.Errorf("with a bad certificate in epoch %d it verified %v, and returned %v", bad, verified, err)
		}
	}
}
