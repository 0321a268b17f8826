package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/limits/resume-elsewhere.md.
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

// See journal/bugs/gateway/pieces-join-versions.md.
//
// Known issue (harm): A whole download can be resumed into a new version if it broke at the very byte where a
// piece of that version ends, which the same program has read at the same address.
// To avoid it: Send `If-Match` with each range, or read by ID.
func TestKnownBugADownloadThatBrokeWhereAPieceEndsIsTakenForALastPiece(t *testing.T) {
	source, boto := newSource(), visitor{address: "10.0.0.1", program: "Boto3"}
	g := gatewayIn(t.TempDir(), source)
	source.publish("b/f", fileOf("a"))
	boto.ask(g, "GET /b/f")
	source.publish("b/f", fileOf("b"))
	boto.ask(g, "GET /b/f", "Range", "bytes=0-9")
	got := boto.ask(g, "GET /b/f", "Range", "bytes=10-")
	knownbug.Expect(t, got.Code == http.StatusPartialContent, "the rest of the first download gets %d", got.Code)
}

// The proxy here does what nginx does. See journal/bugs/gateway/ranges-behind-nginx.md.
//
// Known issue (harm): Behind a proxy that hides ranges from the gateway, as nginx does with `proxy_cache`,
// `wget -c` can join two versions of a replaced file.
// To avoid it: Cache only `/items/`.
func TestKnownBugAProxyThatHidesRangesLetsADownloadResumeIntoANewVersion(t *testing.T) {
	source := newSource()
	g := gatewayIn(t.TempDir(), source)
	throughProxy := func(ranges string) int {
		got, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Range", ranges)
		whole := visitor{program: "Wget"}.ask(g, "GET /files/b/f")
		if whole.Code != http.StatusOK {
			return whole.Code
		}
		http.ServeContent(got, r, "", time.Time{}, bytes.NewReader(whole.Body.Bytes()))
		return got.Code
	}
	source.publish("b/f", fileOf("a"))
	throughProxy("")
	source.publish("b/f", fileOf("b"))
	status := throughProxy("bytes=10-")
	knownbug.Expect(t, status == http.StatusPartialContent, "the rest gets %d", status)
}
