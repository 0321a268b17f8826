package gateway

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A visitor is one program at one address. It calls a gateway without a socket.
type visitor struct {
	address, program string
	hangsUp          bool
}

type hungUp struct{ *httptest.ResponseRecorder }

func (hungUp) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

// ask makes a request such as "GET /files/b/f". Paths outside /files/ go to S3.
func (v visitor) ask(g *Gateway, request string, headers ...string) (got *httptest.ResponseRecorder) {
	method, path, _ := strings.Cut(request, " ")
	r, handler := httptest.NewRequest(method, "http://localhost"+path, nil), g.S3()
	if strings.HasPrefix(path, filesRoute) {
		handler = g.HTTP()
	}
	r.RemoteAddr = v.address + ":1"
	for pair := range slices.Chunk(append(headers, "User-Agent", v.program), 2) {
		r.Header.Set(pair[0], pair[1])
	}
	got = httptest.NewRecorder()
	if !v.hangsUp {
		handler.ServeHTTP(got, r)
		return got
	}
	defer func() { _ = recover() }() // the gateway breaks the connection
	handler.ServeHTTP(hungUp{got}, r)
	return got
}

func gatewayIn(dir string, source Source) *Gateway {
	return New(Config{Source: source, StateDir: dir, Log: slog.New(slog.DiscardHandler)})
}

// fileOf returns one of some versions that have the same size.
func fileOf(letter string) []byte { return []byte(strings.Repeat(letter, 100_000)) }

func overBothProtocols(t *testing.T, test func(t *testing.T, source *fakeSource, path string)) {
	for name, path := range map[string]string{"http": "/files/b/f", "s3": "/b/f"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newSource()
				source.publish("b/f", fileOf("a"))
				test(t, source, path)
			})
		})
	}
}

func TestADownloadIsNotResumedIntoAnotherVersionEvenAfterARestart(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		dir, wget := t.TempDir(), visitor{address: "10.0.0.1", program: "Wget"}
		want := func(status int, when string, v visitor, headers ...string) {
			t.Helper()
			if got := v.ask(gatewayIn(dir, source), "GET "+path, headers...); got.Code != status {
				t.Errorf("%s, %q gave %d", when, headers, got.Code)
			}
		}
		want(200, "at first", visitor{wget.address, wget.program, true})
		want(206, "before the replacement", wget, "Range", "bytes=10-")
		tag := etag(source.publish("b/f", fileOf("b")))
		for _, rest := range []string{"bytes=10-", "bytes=10-99999"} {
			want(412, "after it", wget, "Range", rest)
			want(412, "from a new address", visitor{address: "10.0.0.2", program: "Wget"}, "Range", rest)
			want(206, "for a new reader", visitor{address: wget.address, program: "curl"}, "Range", rest)
			want(206, "with a condition", wget, "Range", rest, "If-Match", tag)
		}
		want(200, "for another behind the same proxy", wget)
		want(412, "after that one's download", wget, "Range", "bytes=10-")
		time.Sleep(24 * time.Hour)
		want(206, "a day later", wget, "Range", "bytes=10-")
	})
}

func TestAReaderOfPiecesGetsNoneOfANewVersionForAnHourWhoeverStartsOver(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		g, aws := gatewayIn(t.TempDir(), source), visitor{address: "10.0.0.1", program: "aws"}
		want := func(status int, headers ...string) {
			t.Helper()
			if got := aws.ask(g, "GET "+path, headers...); got.Code != status {
				t.Errorf("%q gave %d", headers, got.Code)
			}
		}
		want(206, "Range", "bytes=10-19")
		tag := etag(source.publish("b/f", fileOf("b")))
		for _, pause := range []time.Duration{piecesFor - time.Minute, time.Minute} {
			want(412, "Range", "bytes=10-19")
			want(200)
			want(206, "Range", "bytes=0-")
			want(206, "Range", "bytes=0-9", "If-Match", tag)
			want(412, "Range", "bytes=0-999999")
			want(412, "Range", "bytes=10-19")
			time.Sleep(pause)
		}
		want(206, "Range", "bytes=10-19")
	})
}

func TestADateStandsForOneVersionWhateverTheFilesOwnTimes(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		time.Sleep(20 * 365 * 24 * time.Hour) // to 2019
		dir := t.TempDir()
		ask := func(headers ...string) *httptest.ResponseRecorder {
			return visitor{}.ask(gatewayIn(dir, source), "GET "+path, headers...)
		}
		for i, year := range []int{2001, 1990, 2096, 2010, 2010} {
			old := ask().Header().Get("Last-Modified")
			source.publish("b/f", fileOf(fmt.Sprint(i%2)))
			source.change(func() {
				file := source.names["b/f"]
				file.Modified = file.Modified.AddDate(year-2001, 0, 0)
				source.names["b/f"] = file
			})
			date := ask().Header().Get("Last-Modified")
			if at := must(http.ParseTime(date)); !at.After(must(http.ParseTime(old))) || at.After(time.Now()) {
				t.Errorf("a file of %d has the date %s, after %s", year, date, old)
			}
			time.Sleep(time.Duration(i%2) * time.Hour)
			got := []int{ask("If-Modified-Since", old).Code, ask("If-Unmodified-Since", old).Code, ask("If-Range", old, "Range", "bytes=1-").Code, ask("If-Modified-Since", date).Code}
			if !slices.Equal(got, []int{200, 412, 200, 304}) {
				t.Errorf("conditions on a file of %d gave %v", year, got)
			}
		}
		if got := ask("If-Modified-Since", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)); got.Code != http.StatusOK {
			t.Errorf("a date in the future gave %d", got.Code)
		}
	})
}

func TestS3TakesABareTagAndOverridesButServesNoPage(t *testing.T) {
	g := newRig(t, 0)
	tag := etag(g.publish("b/f", []byte("<script>")))
	got := get(g.s3+"/b/f?response-content-disposition=attachment&response-content-type=Text/HTML", "If-Match", strings.Trim(tag, `"`))
	if got.status != http.StatusOK || got.header.Get("Content-Disposition") != "attachment" || !strings.HasPrefix(got.header.Get("Content-Type"), "text/plain") {
		t.Errorf("got %+v", got)
	}
}

func TestATableThatCannotBeWrittenRemembersAndWritesLater(t *testing.T) {
	dir, key, quiet := filepath.Join(t.TempDir(), "state"), []string{"key"}, slog.New(slog.DiscardHandler)
	must(0, os.WriteFile(dir, nil, 0o600))
	served, want := newTable(dir, quiet), record{At: 1, Count: 7}
	served.update(key, func(r *record) { *r = want })
	must(0, os.Remove(dir))
	if remembered, written := served.get(key), newTable(dir, quiet).get(key); remembered != want || written != want {
		t.Errorf("memory has %v, and the file %v", remembered, written)
	}
}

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

func TestAPageFromMemoryErasesNothingThatAnotherGatewayWrote(t *testing.T) {
	dir, key, quiet := filepath.Join(t.TempDir(), "state"), []string{"key"}, slog.New(slog.DiscardHandler)
	must(0, os.WriteFile(dir, nil, 0o600))
	first, want := newTable(dir, quiet), record{At: 2}
	first.update(key, func(r *record) { r.At = 1 })
	must(0, os.Remove(dir))
	newTable(dir, quiet).update(key, func(r *record) { *r = want })
	if saved, got := first.flush(), newTable(dir, quiet).get(key); !saved || got != want {
		t.Errorf("the file has %v, and memory is saved: %v", got, saved)
	}
}
