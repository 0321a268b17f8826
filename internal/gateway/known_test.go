package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestARepublishedFileFailsConditionsOnItsOldDate(t *testing.T) {
	r := newRig(t, 0)
	r.publish("notes", []byte("withdrawn"))
	url := r.plain + "/files/notes"
	old := get(url).header
	r.publish("notes", []byte("corrected"))
	if got := get(url, "If-Range", old.Get("ETag"), "Range", "bytes=4-"); got.body != "corrected" {
		t.Fatalf("resuming by the ETag gives %+v", got)
	}
	for condition, ranges := range map[string]string{"If-Modified-Since": "", "If-Range": "bytes=4-"} {
		t.Run(condition, func(t *testing.T) {
			got := get(url, condition, old.Get("Last-Modified"), "Range", ranges)
			if got.body != "corrected" {
				t.Errorf("the answer is %d, with %q", got.status, got.body)
			}
		})
	}
}

// No browser runs here. By the HTML standard, a sandbox blocks downloads unless it has allow-downloads. It also gives
// a page an origin of its own unless it has allow-same-origin, and the player may then not load its file.
//
// Known issue (delay): In a browser, a click on a `.gz`, a `.bin` or a file with no extension in the gateway's listing
// does nothing, and audio does not play.
// To avoid it: Fetch the link with `curl` or `wget`.
func TestKnownBugTheSandboxForbidsDownloadsAndAudio(t *testing.T) {
	r := newRig(t, 0)
	r.publish("data/all.gz", []byte("bytes"))
	r.publish("data/talk.mp3", []byte("sound"))
	for name, needed := range map[string]string{"data/": "allow-downloads", "data/talk.mp3": "allow-same-origin"} {
		t.Run(needed, func(t *testing.T) {
			got := get(r.plain+"/files/"+name, "Accept", "text/html")
			if got.status != http.StatusOK {
				t.Fatalf("%s gives %+v", name, got)
			}
			policy := got.header.Get("Content-Security-Policy")
			knownbug.Expect(t, strings.Contains(policy, "sandbox") && !strings.Contains(policy, needed), "%s has the policy %q", name, policy)
		})
	}
}
