package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// runTool runs another program in a folder, with none of the user's settings.
func runTool(t *testing.T, dir, program string, args ...string) error {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skip("this needs " + program)
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + t.TempDir(), "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true"}
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	return err
}

func TestRcloneDeletesNothingWhenItsQuestionsAboutFilesFail(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"no answer": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"an error":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		source, local := newSource(), t.TempDir()
		source.publish("data/notes", []byte("notes"))
		must(0, os.WriteFile(filepath.Join(local, "notes"), []byte("notes"), 0o600))
		routes := http.NewServeMux()
		routes.Handle("GET /", newGateway(source, 0).HTTP())
		routes.Handle("HEAD /", fail)
		server := httptest.NewServer(routes)
		err := runTool(t, local, "rclone", "sync", "--http-url", server.URL+"/files/data/", ":http:", ".", "--retries", "1", "--low-level-retries", "1")
		server.Close()
		if left := len(must(os.ReadDir(local))); left != 1 || err == nil {
			t.Errorf("with %s, %d files are left, and rclone's error is: %v", name, left, err)
		}
	}
}

func TestRcloneGetsFilesButNoListingThatItCouldSaveAsOne(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", []byte("notes"))
	for path, want := range map[string]int{"b/f": 200, "b": 302, "b/": 403, "": 403} {
		if got := get(g.plain+"/files/"+path, "User-Agent", "rclone/v1"); got.status != want {
			t.Errorf("%q gave %d", path, got.status)
		}
	}
}

func TestWgetMirrorsAPublishedIndexAndLaterFiles(t *testing.T) {
	g, local, want := newRig(t, 0), t.TempDir(), map[string]string{}
	for _, added := range [][]string{{"site/index.html", "site/a", "site/sub/index.html"}, {"site/b", "site/sub/c"}} {
		for _, path := range added {
			want[path] = "this is " + path
			g.publish(path, []byte(want[path]))
		}
		if err := runTool(t, local, "wget", "-nv", "--mirror", "--no-parent", "-nH", "--cut-dirs=1", g.plain+"/files/site/"); err != nil {
			t.Fatal(err)
		}
		for path, text := range want {
			if got, err := os.ReadFile(filepath.Join(local, path)); string(got) != text {
				t.Errorf("%s has %q, %v", path, got, err)
			}
		}
	}
}

// s5cmdSync syncs the folder "data" with --delete and no retries, and returns how many files are left.
func s5cmdSync(t *testing.T, endpoint, local string) (files int, _ error) {
	err := runTool(t, local, "s5cmd", "--no-sign-request", "--endpoint-url", endpoint, "--retry-count", "0", "sync", "--delete", "s3://data/*", local+"/")
	return len(must(os.ReadDir(local))), err
}

func TestS5cmdWaitsOutAnOutageAndDeletesOnlyWhatWasWithdrawn(t *testing.T) {
	t.Parallel()
	source, local := newSource(), t.TempDir()
	source.publish("data/notes", []byte("notes"))
	source.publish("data/draft", []byte("draft"))
	server := httptest.NewServer(newGateway(source, 0).S3())
	defer server.Close()
	if files, err := s5cmdSync(t, server.URL, local); files != 2 || err != nil {
		t.Fatalf("the first sync gives %d files: %v", files, err)
	}
	source.withdraw("data/draft")
	calls := 0
	source.change(func() {
		source.fault = func() error {
			if calls++; calls <= 2 {
				return errOutage
			}
			return nil
		}
	})
	files, err := s5cmdSync(t, server.URL, local)
	if _, errNotes := os.Stat(filepath.Join(local, "notes")); files != 1 || err != nil || errNotes != nil {
		t.Errorf("%d files are left: %v, %v", files, err, errNotes)
	}
}

func TestOnlyAListingLikeS5cmdsWaitsAndOnlyWhileItsClientDoes(t *testing.T) {
	const sdk, patience = "aws-sdk-go/1.44.298 (go1.22; linux; amd64)", time.Hour
	for _, c := range []struct {
		agent, target string
		outage        bool
		want          int // the status, or 0 for no answer
	}{
		{sdk, "/data?list-type=2&prefix=", true, 0},
		{sdk, "/data?list-type=2&prefix=&delimiter=/", true, http.StatusServiceUnavailable},
		{sdk, "/data?list-type=2&max-keys=1000", true, http.StatusServiceUnavailable},
		{"aws-sdk-go-v2/1.30.0", "/data?list-type=2", true, http.StatusServiceUnavailable},
		{sdk, "/absent?list-type=2", false, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			source, began := newSource(), time.Now()
			if source.publish("data/notes", []byte("notes")); c.outage {
				source.fault = func() error { return errOutage }
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			request, status := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+c.target, nil), 0
			request.Header.Set("User-Agent", c.agent)
			defer func() {
				aborted := recover() != nil
				if took := time.Since(began); status != c.want || aborted != (c.want == 0) || aborted != (took == patience) {
					t.Errorf("%s asks for %s, and gets %d after %v", c.agent, c.target, status, took)
				}
			}()
			answer := httptest.NewRecorder()
			newGateway(source, 0).S3().ServeHTTP(answer, request)
			status = answer.Code
		})
	}
}

// A gateway that runs makes s5cmd wait. One that is down cannot: see journal/limits/s5cmd-without-a-gateway.md.
//
// Known issue (harm): `s5cmd sync --delete` takes a listing that fails for an empty bucket, and deletes all of the reader's copies.
// That happens in s5cmd 2.3.0 if the gateway is down or cannot be reached, or if a proxy before it gives up during an outage.
// To avoid it: Leave out `--delete`, or use `rclone sync`.
func TestKnownBugS5cmdDeletesAllCopiesWhenTheGatewayIsDown(t *testing.T) {
	source, local := newSource(), t.TempDir()
	source.publish("data/notes", []byte("notes"))
	var down atomic.Bool
	gateway := newGateway(source, 0).S3()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		gateway.ServeHTTP(w, r)
	}))
	defer server.Close()
	if files, err := s5cmdSync(t, server.URL, local); files != 1 || err != nil {
		t.Fatalf("the first sync gives %d files: %v", files, err)
	}
	down.Store(true)
	files, err := s5cmdSync(t, server.URL, local)
	knownbug.Expect(t, files == 0, "%d files are left, and its error is %v", files, err)
}
