//go:build e2e

package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Each edition of the folder has a film that is longer than the gateway reads ahead, and a subfolder of several pages of names.
const filmBytes, editionNames = 64 << 20, 2500

func film(edition int) []byte { return bytes.Repeat([]byte{byte(edition)}, filmBytes) }

func newEditionsSite(t *testing.T) *gatewaySite {
	files := map[string][]byte{"film": film(0)}
	for i := range editionNames {
		files[fmt.Sprint("edition0/", i)] = []byte{byte(i % 5)}
	}
	return newGatewaySite(t, 2, map[string]map[string][]byte{"data": files})
}

// publishEdition drops the film, puts one of the same size and time in its place, and renames the subfolder.
func (s *gatewaySite) publishEdition(n int) {
	path := s.path("data", "film")
	modified := must(os.Stat(path)).ModTime()
	s.run("archive", "drop", path)
	s.check(os.WriteFile(path, film(n), 0o644))
	s.check(os.Chtimes(path, modified, modified))
	s.check(os.Rename(s.path("data", fmt.Sprint("edition", n-1)), s.path("data", fmt.Sprint("edition", n))))
	s.run("archive", "import", "data")
	s.run("archive", "place")
	s.run("archive", "publish", "data")
	id := content.ID(film(n)).String()
	s.until("the gateway has the edition", func(*client.Verdict, *client.Table) bool {
		header, _ := s.tool("curl", "-sfI", s.plain+"/files/data/film").Output()
		return bytes.Contains(header, []byte(id))
	})
}

func isOneFilm(got []byte) bool {
	return len(got) == filmBytes && bytes.Count(got, got[:1]) == filmBytes
}

var editionName = regexp.MustCompile(`edition\d+/\d+`)

func isOneListing(got []byte) bool {
	names := slices.Compact(editionName.FindAllString(string(got), -1))
	return len(names) == editionNames && filepath.Dir(names[0]) == filepath.Dir(names[editionNames-1])
}

func TestEveryAnswerIsWholeAndOfOneVersionWhileFilesAreReplacedDroppedAndRenamed(t *testing.T) {
	t.Parallel()
	s := newEditionsSite(t)
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for url, right := range map[string]func([]byte) bool{
		s.plain + "/files/data/film": isOneFilm, s.s3 + "/data/film": isOneFilm, s.plain + "/files/data/?recursive": isOneListing,
	} {
		readers.Go(func() {
			answers := 0
			for wait.For(ctx, 300*time.Millisecond) {
				if got, ok := fetchWhole(url); ok && !right(got) {
					t.Errorf("%s gave %d bytes that are not one whole version", url, len(got))
				} else if ok {
					answers++
				}
			}
			if answers == 0 {
				t.Errorf("%s was never served", url)
			}
		})
	}

	// These readers begin before each publication, and end after it.
	c := must(client.New(must(client.LoadGenesis(s.path("archive", "genesis.json"))), client.Options{StateDir: t.TempDir()}))
	defer c.Close()
	for edition := range 2 {
		must(c.Latest(ctx))
		download, file := s.begin("data/film"), must(c.Open(ctx, content.ID(film(edition))))
		options := client.ListOptions{Prefix: "data/", Recursive: true}
		page := must(c.List(ctx, options))
		s.publishEdition(edition + 1)
		must(c.Latest(ctx))
		for name, reader := range map[string]io.Reader{"a download": download, "an open file": file} {
			if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, film(edition)) {
				t.Errorf("%s of edition %d gave %d bytes, %v", name, edition, len(got), err)
			}
		}
		s.check(file.Close())
		listed := fmt.Append(nil, page.Names)
		for page.Next != "" {
			options.After, options.Epoch = page.Next, page.Epoch
			page = must(c.List(ctx, options))
			listed = fmt.Append(listed, page.Names)
		}
		if !isOneListing(listed) {
			t.Errorf("the pages that began with edition %d are not one whole version", edition)
		}
	}
}

func fetchWhole(url string) (body []byte, ok bool) {
	answer, err := http.Get(url)
	if err != nil {
		return nil, false
	}
	defer answer.Body.Close()
	body, err = io.ReadAll(answer.Body)
	return body, err == nil && answer.StatusCode == http.StatusOK
}

const botoConditions = `
import boto3, botocore, os, sys
s3, film = boto3.client("s3", endpoint_url=sys.argv[1]), dict(Bucket="data", Key="film")
own, head = int(os.path.getmtime(sys.argv[2])), s3.head_object(**film)
assert s3.list_objects_v2(Bucket="data", Prefix="film")["Contents"][0]["LastModified"] == head["LastModified"]
for asked in dict(IfModifiedSince=own), dict(IfUnmodifiedSince=own), dict(IfModifiedSince=head["LastModified"]), dict(IfMatch=head["ETag"].strip('"')):
    try:
        print(s3.get_object(**film, **asked, Range="bytes=0-0", ResponseContentLanguage="sent")["ContentLanguage"])
    except botocore.exceptions.ClientError as e:
        print(e.response["Error"]["Code"])
`

func TestCommonToolsNeitherJoinNorKeepAReplacedFileAcrossARestart(t *testing.T) {
	t.Parallel()
	s := newEditionsSite(t)
	url := s.plain + "/files/data/film"
	refresh := func(edition int) (sent string) {
		s.use("wget", "-qN", "-P", "kept", url)
		s.use("rclone", "copy", "--max-depth=1", "--http-url", s.plain+"/files/data/", ":http:", "kept/http")
		s.use("rclone", "copy", "--max-depth=1", "mesh:data", "kept/s3")
		sent = s.use("curl", "-sfR", "-z", "kept/curl", "-o", "kept/curl", "-w", "%{http_code}", url)
		s.wantFiles("kept", map[string][]byte{"film": film(edition), "curl": film(edition), "http/film": film(edition), "s3/film": film(edition)})
		return sent
	}
	refresh(0)

	// Each tool is paused once it has some bytes, and resumes by itself after the restart.
	var finish []func()
	for name, args := range map[string][]string{
		"wget":   {"-q", "--limit-rate=20m", "-P", "wget", url},
		"rclone": {"copy", "--max-depth=1", "--bwlimit=20M", "--buffer-size=0", "mesh:data", "rclone"},
	} {
		tool := s.tool(name, args...)
		s.check(tool.Start())
		for deadline := time.Now().Add(patience); !hasBytes(s.path(name, "film*")) && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
		s.check(tool.Process.Signal(syscall.SIGSTOP))
		finish = append(finish, func() {
			if s.check(tool.Process.Signal(syscall.SIGCONT)); tool.Wait() == nil && !isOneFilm(must(os.ReadFile(s.path(name, "film")))) {
				t.Errorf("%s succeeded with a file that is not one whole version", name)
			}
		})
	}
	s.publishEdition(1)
	s.kill("gateway")
	s.start("gateway", ":7900", "gateway", "--genesis", "archive/genesis.json", "--state", "gateway", "--s3-listen", strings.TrimPrefix(s.s3, "http://"))
	for _, f := range finish {
		f()
	}
	s.check(os.WriteFile(s.path("part"), film(0)[:100], 0o644))
	if s.tool("curl", "-sf", "-C", "-", "-o", "part", url).Run() == nil {
		t.Error("curl resumed into the new version")
	}
	if first, again := refresh(1), refresh(1); first != "200" || again != "304" {
		t.Errorf("curl -z got %s, and then %s", first, again)
	}
	if got := s.use(python, "-c", botoConditions, s.s3, s.path("data", "film")); got != "sent\nPreconditionFailed\n304\nsent\n" {
		t.Errorf("boto3 gave:\n%s", got)
	}
}

func hasBytes(pattern string) bool {
	return slices.ContainsFunc(must(filepath.Glob(pattern)), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	})
}
