package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAbandonedReadStopsNoNewDownloadInPieces(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g := gatewayIn(t.TempDir(), source)
		visitor{hangsUp: true}.ask(g, "GET "+path)
		source.publish("b/f", fileOf("b"))
		for _, piece := range []string{"bytes=0-9", "bytes=10-19", "bytes=20-"} {
			if got := (visitor{}).ask(g, "GET "+path, "Range", piece); got.Code != http.StatusPartialContent {
				t.Errorf("%s gave %d", piece, got.Code)
			}
		}
	})
}

func TestAHeadLetsNoReaderOfPiecesGoOnIntoANewVersion(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g, boto := gatewayIn(t.TempDir(), source), visitor{}
		boto.ask(g, "GET "+path, "Range", "bytes=0-9")
		source.publish("b/f", fileOf("b"))
		boto.ask(g, "HEAD "+path)
		if got := boto.ask(g, "GET "+path, "Range", "bytes=10-19"); got.Code != http.StatusPreconditionFailed {
			t.Errorf("the next piece gave %d", got.Code)
		}
	})
}

func TestADownloadThatAProxyTookWholeIsNotResumedIntoANewVersion(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g, proxy := gatewayIn(t.TempDir(), source), visitor{}
		proxy.ask(g, "GET "+path)
		source.publish("b/f", fileOf("b"))
		proxy.ask(g, "GET "+path)
		if got := proxy.ask(g, "GET "+path, "Range", "bytes=10-"); got.Code != http.StatusPreconditionFailed {
			t.Errorf("resuming gave %d", got.Code)
		}
	})
}

func TestManyReplacedFilesCostOneWaitInAll(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g, start := gatewayIn(t.TempDir(), source), time.Now()
		for _, text := range []string{"old", "new"} {
			for i := range 10 {
				source.publish(fmt.Sprint("b/f", i), []byte(text))
				if got := (visitor{}).ask(g, fmt.Sprint("GET ", path, i)).Body.String(); got != text {
					t.Errorf("file %d has %q", i, got)
				}
			}
		}
		if took := time.Since(start); took > time.Second {
			t.Errorf("they took %v", took)
		}
	})
}

func TestAnS3ListingGivesTheDateOfTheObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 2 { // at first, the file's own time is in the future
			source := newSource()
			g := gatewayIn(t.TempDir(), source)
			for _, text := range []string{"old", "new"} {
				source.publish("b/f", []byte(text))
				listing := visitor{}.ask(g, "GET /b").Body.String()
				time.Sleep(time.Minute)
				date := must(http.ParseTime(visitor{}.ask(g, "HEAD /b/f").Header().Get("Last-Modified")))
				if !strings.Contains(listing, date.Format(s3Time)) {
					t.Errorf("the %s object has %v, and the listing is %s", text, date, listing)
				}
			}
			time.Sleep(10 * 365 * 24 * time.Hour)
		}
	})
}
