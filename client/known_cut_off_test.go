package client_test

import (
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/gateway"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Known issue (harm): A gateway that is cut off lists its old names until the next verdict is late, a slot after that
// one's cutoff. A sync from it meanwhile can delete newer files.
func TestKnownBugACutOffGatewayGoesByItsOldVerdictUntilTheNextIsLate(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	source := gateway.NewMesh(w.open(client.Options{}))
	must(source.Current(t.Context()))
	for _, auditor := range w.auditors {
		auditor.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	}
	w.pass(1)
	v, err := source.Current(t.Context())
	knownbug.Expect(t, err == nil && v.Epoch < w.Last.Epoch, "it has verdict %d of %d, and its error is %v", v.Epoch, w.Last.Epoch, err)
}
