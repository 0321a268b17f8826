package provider

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const s3Error = `<?xml version="1.0"?><Error><Code>InternalError</Code></Error>`

// pageFor answers some requests as a web server does with a static page.
func pageFor(page string, asked func(*http.Request) bool) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !asked(r) {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", fmt.Sprintf(`"5f3a-%x"`, len(page)))
		w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", fmt.Sprint(len(page)))
		_, _ = io.WriteString(w, page)
		return true
	}
}

func TestAnUploadToABucketIsConfirmedOnlyOnceItIsThere(t *testing.T) {
	for _, page := range []string{"<html>Back soon.<br></html>", s3Error, ""} {
		data, damaged := randomBytes(1, 100), randomBytes(2, 100)
		s3, d := startBucket(t, damaged)
		s3.set(content.ItemPath(content.ID(damaged)), make([]byte, 100))
		s3.meddle(pageFor(page, func(r *http.Request) bool { return r.Method == http.MethodPut }))
		for _, data := range [][]byte{data, damaged} {
			if d.send(d.Archive, content.ID(data), len(data), bytes.NewReader(data)) == nil {
				t.Errorf("an upload was confirmed on the page %q", page)
			}
		}
		s3.meddle(nil)
		d.add(damaged)
		d.expect("uploaded", damaged, mesh.Pass, "intact", true)
	}
}

func TestNoOtherPageMakesABucketsCopyLost(t *testing.T) {
	page := strings.Repeat("Back soon.", 10)
	for _, size := range []int{len(page), 5000, 100_000} {
		data := randomBytes(1, size)
		s3, d := startBucket(t, data)
		item := "/data/" + content.ItemPath(content.ID(data))
		for name, asked := range map[string]func(*http.Request) bool{
			"everything":        func(*http.Request) bool { return true },
			"the item":          func(r *http.Request) bool { return r.URL.Path == item },
			"the item's length": func(r *http.Request) bool { return r.URL.Path == item && r.Method == http.MethodHead },
			"the item's bytes":  func(r *http.Request) bool { return r.URL.Path == item && r.Method == http.MethodGet },
			"tree files":        func(r *http.Request) bool { return strings.Contains(r.URL.Path, storage.TreesDir) },
		} {
			s3.meddle(pageFor(page, asked))
			chunk, err := d.challenge(data, uint64(size-1)/content.ChunkSize)
			if got := d.serves(data); got == mesh.BadData || chunk == mesh.BadData || d.lost(data) == "lost" {
				t.Errorf("%d bytes, with a page for %s: a read gives %v, a chunk %v, and the copy is %s", size, name, got, err, d.lost(data))
			}
		}
		s3.meddle(nil)
		s3.set(content.ItemPath(content.ID(data)), randomBytes(2, size))
		if d.serves(data) != mesh.BadData || d.lost(data) != "lost" {
			t.Errorf("%d bytes: real damage is not a loss", size)
		}
	}
}

func TestABucketIsServedThroughWhateverHTTPAllows(t *testing.T) {
	data := randomBytes(1, 300_000)
	for name, meddler := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"ranges are ignored": func(_ http.ResponseWriter, r *http.Request) bool { r.Header.Del("Range"); return false },
		"ranges stop short": func(_ http.ResponseWriter, r *http.Request) bool {
			var first, last int
			if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
				r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+70_000)))
			}
			return false
		},
		"HEAD has no length": func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
			return r.Method == http.MethodHead
		},
	} {
		s3, d := startBucket(t, data)
		s3.meddle(meddler)
		d.expect(name, data, mesh.Pass, "intact", true)
		if _, err := d.challenge(data, 250); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnEmptiedBucketComesBackOnceThatIsAccepted(t *testing.T) {
	data := randomBytes(1, 100)
	s3, d := startBucket(t, data)
	bucket := d.config.Store.(*bucketstore.Bucket)
	s3.set(content.ItemPath(content.ID(data)), nil)
	s3.set(storage.ItemsDir+"/"+storage.IdentityFile, nil)
	d.expect("emptied", data, mesh.NoAnswer, "unknown", false)
	d.refusesUploads("emptied")
	check(t, bucket.AcceptLoss(t.Context()))
	d.expect("accepted", data, mesh.BadData, "lost", true)
	d.add(data)
}

func (d *daemon) hashBucket(under string) (hashing.Totals, error) {
	config := d.hashConfig(under)
	config.Store, config.ProgressFile, config.Failed = d.config.Store, filepath.Join(d.t.TempDir(), "progress"), func(string, error) {}
	return hashing.Run(d.t.Context(), config)
}

func TestCopyingMendsADamagedCopyOfTheRightSize(t *testing.T) {
	s3, d := startBucket(t, randomBytes(9, 100))
	config, film := d.hashConfig("films/1"), randomBytes(1, 100)
	s3.config.Copy = true
	copying, err := bucketstore.Open(t.Context(), s3.config)
	check(t, err)
	config.Store, config.ProgressFile = copying, filepath.Join(t.TempDir(), "progress")
	key := content.ItemPath(content.ID(film))
	var touched atomic.Int32
	s3.meddle(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, key) {
			touched.Add(1)
		}
		return false
	})
	hash := func() {
		touched.Store(0)
		_, err := hashing.Run(t.Context(), config)
		check(t, err)
	}
	hash()
	hash()
	if hash(); touched.Load() != 0 {
		t.Error("a copy that was checked is read or written again")
	}
	s3.set(key, randomBytes(2, len(film)))
	if hash(); d.serves(film) != mesh.Pass {
		t.Error("the copy is still damaged")
	}
}

func TestOnlyTheStoresUnfinishedUploadsAreAborted(t *testing.T) {
	s3, d := startBucket(t, randomBytes(1, 100))
	aborted := make(chan string, 4)
	s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			aborted <- r.URL.Query().Get("uploadId")
			w.WriteHeader(http.StatusNoContent)
		} else {
			_, _ = io.WriteString(w, `<ListMultipartUploadsResult><Upload><Key>v1/notes.tar</Key><UploadId>theirs</UploadId><Initiated>2020-01-01T00:00:00Z</Initiated></Upload>
				<Upload><Key>v1/items/ab/abcd</Key><UploadId>ours</UploadId><Initiated>2020-01-01T00:00:00Z</Initiated></Upload>
				<Upload><Key>v1/items/ab/ab00</Key><UploadId>undated</UploadId></Upload>
				<Upload><Key>v1/items/ab/abef</Key><UploadId>running</UploadId><Initiated>`+time.Now().UTC().Format(time.RFC3339)+`</Initiated></Upload></ListMultipartUploadsResult>`)
		}
		return true
	})
	check(t, d.config.Store.(*bucketstore.Bucket).AbortUploads(t.Context()))
	if len(aborted) != 1 || <-aborted != "ours" {
		t.Error("not just the store's own upload was aborted")
	}
}

func TestHashingABucketBelievesNoOtherPage(t *testing.T) {
	s3, d := startBucket(t, randomBytes(1, 100))
	s3.meddle(pageFor(s3Error, func(r *http.Request) bool { return r.URL.Query().Has("continuation-token") }))
	_, err := d.hashBucket("films/")
	wantError(t, err, "listing")
	s3.meddle(pageFor(strings.Repeat("Back soon.", 10), func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "films/3") }))
	if got, err := d.hashBucket("films/"); err != nil || got.Items != 6 || got.Failed != 1 {
		t.Errorf("with a page in an object's place: %+v, %v", got, err)
	}
}

func TestHashingGoesOnWhereABucketsAnswerBrokeOff(t *testing.T) {
	data := randomBytes(1, 300_000)
	s3, d := startBucket(t, randomBytes(2, 100))
	s3.set("long/film", data)
	s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "long/film") {
			return false
		}
		s3.meddle(nil)
		w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "300000")
		_, _ = w.Write(data[:150_000])
		return true
	})
	if got, err := d.hashBucket("long/"); err != nil || got.Items != 1 || d.serves(data) != mesh.Pass {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestHashingABucketsFolderLeavesOutThoseThatBeginAlike(t *testing.T) {
	s3, d := startBucket(t, randomBytes(9, 100))
	for i, key := range []string{"films-private/0", "films.tar", "scan_1", "scan_2"} {
		s3.set(key, randomBytes(byte(20+i), 100))
	}
	for under, want := range map[string]uint64{"films": 7, "films/": 7, "films.tar": 1, "film": 0, "scan_": 2, "": 11} {
		if totals, err := d.hashBucket(under); err != nil || totals.Files != want {
			t.Errorf("%q gives %+v, %v; want %d files", under, totals, err, want)
		}
	}
}

func TestAStarHashesTheWholeBucket(t *testing.T) {
	s3, d := startBucket(t, randomBytes(9, 100))
	s3.set("top", randomBytes(8, 100))
	if got, err := d.hashBucket("*"); err != nil || got.Files != 8 {
		t.Errorf("got %+v, %v", got, err)
	}
}
