package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A tool is one download by a program that sends no conditions. It gives up at a refusal.
type tool struct {
	visitor
	wants   []string // the Range headers that it has yet to be answered. The whole file is "".
	resumes string   // the form of the range with which it resumes a whole download
	version string   // the ETag of what it has
}

// newTool returns a download that asks as wget, boto3 or rclone does.
func newTool(random *rand.Rand, size int) *tool {
	tools := []tool{
		{visitor: visitor{program: "Wget"}, wants: []string{""}, resumes: "bytes=%d-"},
		{visitor: visitor{program: "Boto3"}, wants: []string{""}, resumes: "bytes=%d-"},
		{visitor: visitor{program: "Boto3"}, wants: []string{"bytes=0-9", "bytes=10-19", "bytes=20-"}},
		{visitor: visitor{program: "rclone"}, wants: []string{""}, resumes: fmt.Sprintf("bytes=%%d-%d", size-1)},
		{visitor: visitor{program: "rclone"}, wants: []string{"bytes=0-9", "bytes=5-9", fmt.Sprint("bytes=10-", size-1)}},
	}
	return &tools[random.IntN(len(tools))]
}

// step makes one of the tool's requests, and returns the ETag of the bytes that it got, if any.
// Half of the answers break after the gateway has sent them, as behind a proxy.
func (d *tool) step(random *rand.Rand, g *Gateway) string {
	if d.address == "" || random.IntN(4) == 0 {
		d.address = fmt.Sprint("10.0.0.", random.IntN(2))
	}
	i := random.IntN(len(d.wants))
	got := d.ask(g, "GET /b/f", "Range", d.wants[i])
	switch {
	case got.Code >= http.StatusBadRequest:
		d.wants = nil
	case random.IntN(2) == 0:
		d.wants = slices.Delete(d.wants, i, i+1)
	case d.resumes != "":
		d.wants[i] = fmt.Sprintf(d.resumes, 1+2*random.IntN(20)) // where a piece ends, it is a known bug
	}
	return got.Header().Get("ETag")
}

func TestNoOrderOfPiecesRetriesAddressesAndReplacementsJoinsTwoVersions(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, source, size := rand.New(rand.NewPCG(seed, 0)), newSource(), 0
			replace := func() {
				version := random.IntN(4)
				size = blockSize + 1 + version/2
				source.publish("b/f", fileOf(fmt.Sprint(version))[:size])
			}
			replace()
			g := gatewayIn("", source)
			for range 3 { // each round is shorter than piecesFor
				var tools [3]*tool
				for range 25 {
					if time.Sleep(time.Duration(random.IntN(120)) * time.Second); random.IntN(8) == 0 {
						replace()
					}
					i := random.IntN(len(tools))
					if tools[i] == nil || len(tools[i].wants) == 0 {
						tools[i] = newTool(random, size)
					}
					d := tools[i]
					before := d.version
					if d.version = d.step(random, g); before != "" && d.version != "" && d.version != before {
						t.Fatalf("seed %d: %s got bytes of two versions", seed, d.program)
					}
				}
				time.Sleep(piecesFor)
				for _, piece := range []string{"bytes=0-9", "bytes=10-19", "bytes=20-"} {
					if got := (visitor{address: "10.0.0.0", program: "Boto3"}).ask(g, "GET /b/f", "Range", piece); got.Code != http.StatusPartialContent {
						t.Fatalf("seed %d: after a quiet hour, %s gave %d", seed, piece, got.Code)
					}
				}
			}
		})
	}
}

func TestAReaderOfPiecesLetsNoOtherAtItsAddressJoinTwoVersions(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g, boto := gatewayIn(t.TempDir(), source), visitor{address: "10.0.0.1", program: "Boto3"}
		for _, letter := range []string{"a", "b"} {
			source.publish("b/f", fileOf(letter))
			boto.ask(g, "GET "+path, "Range", "bytes=0-9")
		}
		if got := boto.ask(g, "GET "+path, "Range", "bytes=10-"); got.Code != http.StatusPreconditionFailed {
			t.Errorf("the first reader's next piece gets %d", got.Code)
		}
	})
}

type slowLine struct{ http.ResponseWriter }

func (l slowLine) Write(p []byte) (int, error) {
	time.Sleep(2 * resumedFor)
	return l.ResponseWriter.Write(p)
}

func TestALongAnswerIsRememberedFromItsEnd(t *testing.T) {
	for _, first := range []string{"", "bytes=0-9"} {
		synctest.Test(t, func(t *testing.T) {
			source, dir := newSource(), t.TempDir()
			source.publish("b/f", fileOf("a"))
			r := httptest.NewRequest(http.MethodGet, "http://localhost/b/f", nil)
			r.Header.Set("Range", first)
			gatewayIn(dir, source).S3().ServeHTTP(slowLine{httptest.NewRecorder()}, r)
			source.publish("b/f", fileOf("b"))
			if got := (visitor{}).ask(gatewayIn(dir, source), "GET /b/f", "Range", "bytes=5-"); got.Code != http.StatusPreconditionFailed {
				t.Errorf("after %q, the rest gave %d", first, got.Code)
			}
		})
	}
}

func TestASmallFileIsNotResumedIntoItsReplacement(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g := gatewayIn(t.TempDir(), source)
		for _, letter := range []string{"a", "b"} {
			source.publish("b/f", fileOf(letter)[:100])
			visitor{address: "10.0.0.1", program: "Wget"}.ask(g, "GET "+path)
		}
		for _, address := range []string{"10.0.0.1", "10.0.0.2"} {
			got := visitor{address: address, program: "Wget"}.ask(g, "GET "+path, "Range", "bytes=10-")
			if got.Code != http.StatusPreconditionFailed {
				t.Errorf("the first download, resumed from %s, gets %d", address, got.Code)
			}
		}
	})
}

func TestNoDownloadBeginsThatARestartWouldForget(t *testing.T) {
	source, wget, dir := newSource(), visitor{address: "10.0.0.1", program: "Wget"}, filepath.Join(t.TempDir(), "state")
	must(0, os.WriteFile(dir, nil, 0o600))
	g := gatewayIn(dir, source)
	source.publish("b/f", fileOf("a"))
	if got := wget.ask(g, "GET /files/b/f"); got.Code != http.StatusServiceUnavailable {
		t.Errorf("a download that cannot be recorded gets %d", got.Code)
	}
	must(0, os.Remove(dir))
	if got := wget.ask(g, "GET /files/b/f"); got.Code != http.StatusOK {
		t.Errorf("once it can be recorded, it gets %d", got.Code)
	}
	source.publish("b/f", fileOf("b"))
	if got := wget.ask(gatewayIn(dir, source), "GET /files/b/f", "Range", "bytes=10-"); got.Code != http.StatusPreconditionFailed {
		t.Errorf("after a restart, its rest gets %d", got.Code)
	}
}

func TestATableThatCannotBeOpenedForAMomentForgetsNothing(t *testing.T) {
	source, boto, dir := newSource(), visitor{address: "10.0.0.1", program: "Boto3"}, t.TempDir()
	g, path := gatewayIn(dir, source), filepath.Join(dir, tableName)
	source.publish("b/f", fileOf("a"))
	boto.ask(g, "GET /b/f", "Range", "bytes=0-9")
	source.publish("b/f", fileOf("b"))
	must(0, os.Rename(path, path+".away"))
	must(0, os.Mkdir(path, 0o700))
	during := boto.ask(g, "GET /b/f", "Range", "bytes=10-19").Code
	must(0, os.Remove(path))
	must(0, os.Rename(path+".away", path))
	if after := boto.ask(g, "GET /b/f", "Range", "bytes=10-19").Code; during != http.StatusServiceUnavailable || after != http.StatusPreconditionFailed {
		t.Errorf("the next piece gets %d, and then %d", during, after)
	}
}
