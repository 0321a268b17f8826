package gateway

import (
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/limit-resume-elsewhere.md.
//
// Known issue (harm): A download that is resumed with no `If-Match` or `If-Range` can join two versions of a replaced
// file, if the gateway has no record of its start. That is so if another gateway or another program began it.
// To avoid it: Give gateways behind one address the same state folder, or read by ID.
func TestKnownBugADownloadThatAnotherGatewayBeganIsResumedIntoANewVersion(t *testing.T) {
	source, wget := newSource(), visitor{address: "10.0.0.1", program: "Wget"}
	source.publish("b/f", fileOf("a"))
	visitor{wget.address, wget.program, true}.ask(gatewayIn(t.TempDir(), source), "GET /files/b/f")
	source.publish("b/f", fileOf("b"))
	got := wget.ask(gatewayIn(t.TempDir(), source), "GET /files/b/f", "Range", "bytes=10-")
	knownbug.Expect(t, got.Code == http.StatusPartialContent, "the other gateway answers with %d", got.Code)
}
