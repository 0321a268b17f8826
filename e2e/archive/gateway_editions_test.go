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

func filmName(edition int) string { return fmt.Sprint("film", edition) }

func newEditionsSite(t *testing.T) *gatewaySite {
	files := map[string][]byte{filmName(0): film(0)}
	for i := range editionNames {
		files[fmt.Sprint("edition0/", i)] = []byte{byte(i % 5)}
	}
	return newGatewaySite(t, 2, map[string]map[string][]byte{"data": files})
}

// publishEdition drops the film, adds the next, and renames the subfolder.
func (s *gatewaySite) publishEdition(n int) {
	s.run("archive", "drop", s.path("data", filmName(n-1)))
	s.check(os.Remove(s.path("data", filmName(n-1))))
	s.check(os.WriteFile(s.path("data", filmName(n)), film(n), 0o644))
	s.check(os.Rename(s.path("data", fmt.Sprint("edition", n-1)), s.path("data", fmt.Sprint("edition", n))))
	s.run("archive", "import", "data")
	s.run("archive", "place")
	s.refused("Add --withdraw", "archive", "publish", "data")
	s.run("archive", "publish", "data", "--withdraw")
	s.untilStatus(s.plain+"/files/data/"+filmName(n), "200")
}

func (s *gatewaySite) untilStatus(url, status string) {
	s.until(url+" has the status "+status, func(*client.Verdict, *client.Table) bool {
		got, _ := s.tool("curl", "-sI", "-o", "header", "-w", "%{http_code}", url).Output()
		return string(got) == status
	})
}

func isFilm(edition int) func([]byte) bool {
	return func(got []byte) bool {
		return len(got) == filmBytes && bytes.Count(got, []byte{byte(edition)}) == filmBytes
	}
}

var editionName = regexp.MustCompile(`edition\d+/\d+`)

func isOneListing(got []byte) bool {
	names := slices.Compact(editionName.FindAllString(string(got), -1))
	return len(names) == editionNames && filepath.Dir(names[0]) == filepath.Dir(names[editionNames-1])
}

func TestEveryAnswerIsWholeAndOfOneVersionWhileFilesAreDroppedAndRenamed(t *testing.T) {
	t.Parallel()
	s := newEditionsSite(t)
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for url, right := range map[string]func([]byte) bool{
		s.plain + "/files/data/film0": isFilm(0), s.s3 + "/data/film1": isFilm(1), s.plain + "/files/data/?recursive": isOneListing,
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
		download, file := s.begin("data/"+filmName(edition)), must(c.Open(ctx, content.ID(film(edition))))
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
for asked in dict(IfModifiedSince=own - 1), dict(IfUnmodifiedSince=own - 1), dict(IfModifiedSince=head["LastModified"]), dict(IfMatch=head["ETag"].strip('"')):
    try:
        print(s3.get_object(**film, **asked, Range="bytes=0-0", ResponseContentLanguage="sent")["ContentLanguage"])
    except botocore.exceptions.ClientError as e:
        print(e.response["Error"]["Code"])
`

// correctFilm gives the film other bytes of the same size and time, and imports and places them.
func (s *gatewaySite) correctFilm() {
	path := s.path("data", "film")
	modified := must(os.Stat(path)).ModTime()
	s.check(os.WriteFile(path, film(1), 0o644))
	s.check(os.Chtimes(path, modified, modified))
	s.run("archive", "import", "data")
	s.run("archive", "place")
}

func TestCommonToolsFinishTheirEditionAcrossACorrectionAndANewGateway(t *testing.T) {
	t.Parallel()
	s := newGatewaySite(t, 2, map[string]map[string][]byte{"data": {"film": film(0)}})
	url := s.plain + "/files/data/film"
	refresh := func(name string, edition int) (sent string) {
		kept := "kept-" + name
		s.use("wget", "-qN", "-P", kept, s.plain+"/files/"+name+"/film")
		s.use("rclone", "copy", "mesh:"+name, kept+"/s3")
		sent = s.use("curl", "-sfR", "-z", kept+"/curl", "-o", kept+"/curl", "-w", "%{http_code}", s.plain+"/files/"+name+"/film")
		s.wantFiles(kept, map[string][]byte{"film": film(edition), "curl": film(edition), "s3/film": film(edition)})
		return sent
	}
	refresh("data", 0)

	// Each tool is paused once it has some bytes, and resumes by itself at a gateway that has never seen it.
	var finish []func()
	for name, args := range map[string][]string{
		"wget":   {"-q", "--limit-rate=20m", "-P", "wget", url},
		"rclone": {"copy", "--bwlimit=20M", "--buffer-size=0", "mesh:data", "rclone"},
	} {
		tool := s.tool(name, args...)
		s.check(tool.Start())
		for deadline := time.Now().Add(patience); !hasBytes(s.path(name, "film*")) && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
		s.check(tool.Process.Signal(syscall.SIGSTOP))
		finish = append(finish, func() {
			s.check(tool.Process.Signal(syscall.SIGCONT))
			s.check(tool.Wait())
			s.wantFiles(name, map[string][]byte{"film": film(0)})
		})
	}
	s.correctFilm()
	s.refused(`"data/film"`, "archive", "publish", "data")
	s.refused("auditmesh archive publish data --as data-v2", "archive", "publish", "data", "--withdraw")
	s.run("archive", "publish", "data", "--as", "data-v2")
	s.kill("gateway")
	s.start("gateway", ":7900", "gateway", "--genesis", "archive/genesis.json", "--state", "another", "--s3-listen", strings.TrimPrefix(s.s3, "http://"))
	s.untilStatus(s.plain+"/files/data-v2/film", "200")
	for _, f := range finish {
		f()
	}
	s.check(os.WriteFile(s.path("part"), film(0)[:100], 0o644))
	s.use("curl", "-sf", "-C", "-", "-o", "part", url)
	if !isFilm(0)(must(os.ReadFile(s.path("part")))) {
		t.Error("curl resumed into other bytes")
	}
	if old, corrected := refresh("data", 0), refresh("data-v2", 1); old != "304" || corrected != "200" {
		t.Errorf("curl -z got %s for the old edition, and %s for the new", old, corrected)
	}
	if got := s.use(python, "-c", botoConditions, s.s3, s.path("data", "film")); got != "sent\nPreconditionFailed\n304\nsent\n" {
		t.Errorf("boto3 gave:\n%s", got)
	}

	s.run("archive", "unpublish", "data")
	s.untilStatus(url, "410")
	if got := s.use("curl", "-s", s.s3+"/data/film"); !strings.Contains(got, "<Code>NoSuchKey<") {
		t.Errorf("S3 answers with %s", got)
	}
	s.refused("--as data-v3", "archive", "publish", "data")
}

func hasBytes(pattern string) bool {
	return slices.ContainsFunc(must(filepath.Glob(pattern)), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	})
}
