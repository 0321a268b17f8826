package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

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

// No other answer helps. With the codes AccessDenied and NoSuchBucket s5cmd exits with 1, but keeps the files only if the error
// comes before it has listed its own folder. It also deletes them if the connection breaks.
//
// Known issue (harm): `s5cmd sync --delete` takes a listing that fails for an empty bucket, and deletes all of the reader's copies.
// That happens in s5cmd 2.3.0 while the gateway answers 503 or is down.
// To avoid it: Leave out `--delete`, or use `rclone sync`.
func TestKnownBugS5cmdDeletesAllCopiesWhenAListingFails(t *testing.T) {
	source, local := newSource(), t.TempDir()
	source.publish("data/notes", []byte("notes"))
	server := httptest.NewServer(newGateway(source, 0).S3())
	defer server.Close()
	syncs := func() (files int, _ error) {
		err := runTool(t, local, "s5cmd", "--no-sign-request", "--endpoint-url", server.URL, "--retry-count", "0", "sync", "--delete", "s3://data/*", local+"/")
		return len(must(os.ReadDir(local))), err
	}
	if files, err := syncs(); files != 1 || err != nil {
		t.Fatalf("the first sync gives %d files: %v", files, err)
	}
	source.change(func() { source.fault = func() error { return errOutage } })
	files, err := syncs()
	knownbug.Expect(t, files == 0, "%d files are left, and its error is %v", files, err)
}
