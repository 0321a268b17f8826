package provider

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
)

// s3Refusal answers some requests with an error of S3.
func s3Refusal(status int, code string, asked func(*http.Request) bool) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !asked(r) {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		return true
	}
}

func TestUploadsOutlastThrottlingAndCarryAChecksum(t *testing.T) {
	s3, d := startBucket(t, randomBytes(1, 100))
	for i, method := range []string{http.MethodGet, http.MethodPut} {
		var asked atomic.Int32
		s3.meddle(s3Refusal(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool { return r.Method == method && asked.Add(1) <= 4 }))
		d.add(randomBytes(byte(2+i), 100))
	}
	s3.meddle(s3Refusal(http.StatusBadRequest, "InvalidRequest", func(r *http.Request) bool {
		return r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "" // as under Object Lock
	}))
	d.add(randomBytes(4, 50_000))
}

func TestTheUploadOfAnEmptyFileStatesItsLength(t *testing.T) {
	s3, d := startBucket(t, randomBytes(1, 100))
	s3.meddle(s3Refusal(http.StatusLengthRequired, "MissingContentLength", func(r *http.Request) bool {
		return r.Method == http.MethodPut && r.ContentLength < 0
	}))
	d.add(nil)
}

func TestKeysThatAreLimitedToAPrefixAndRenewedInAFileOpenTheBucket(t *testing.T) {
	s3 := &fakeS3{objects: map[string][]byte{}}
	s3.meddle(s3Refusal(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		return !strings.HasPrefix(r.URL.Path, "/data/team/") && !strings.HasPrefix(r.URL.Query().Get("prefix"), "team/")
	}))
	server, file := httptest.NewServer(s3), filepath.Join(t.TempDir(), "credentials")
	defer server.Close()
	give := func(token string) {
		check(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=a\naws_secret_access_key=s\naws_session_token="+token+"\n"), 0o600))
	}
	t.Setenv("AWS_PROFILE", "")
	give(sessionToken)
	bucket, err := bucketstore.Open(t.Context(), bucketstore.Config{URL: server.URL + "/data/team", Region: "test", CredentialsFile: file})
	check(t, err)
	for _, token := range []string{"expired", sessionToken} {
		if give(token); (bucket.Health(t.Context()) == nil) != (token == sessionToken) {
			t.Errorf("with the token %q: %v", token, bucket.Health(t.Context()))
		}
	}
}

func TestHashingListsOnlyWhatABucketStillGivesAsItIsListed(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>one/film</Key><Size>100</Size><LastModified>%s</LastModified><StorageClass>%s</StorageClass></Contents></ListBucketResult>"
	s3, d := startBucket(t, randomBytes(9, 100))
	config := d.hashConfig("one/")
	config.Store, config.ProgressFile, config.Failed = d.config.Store, filepath.Join(t.TempDir(), "progress"), func(string, error) {}
	for _, step := range []struct {
		name, class string
		day         int
		given       []byte // nil if it is archived
		want        hashing.Totals
	}{
		{"at first", "STANDARD", 1, randomBytes(1, 100), hashing.Totals{Files: 1, Items: 1, Bytes: 100, BytesHashed: 100}},
		{"in another class", "STANDARD_IA", 1, randomBytes(1, 100), hashing.Totals{Files: 1, Items: 1, Bytes: 100}},
		{"archived", "DEEP_ARCHIVE", 1, nil, hashing.Totals{Failed: 1}},
		{"replaced, with no ETag", "STANDARD", 2, randomBytes(2, 100), hashing.Totals{Files: 1, Items: 1, Bytes: 100, BytesHashed: 100}},
		{"unpacked on the way", "STANDARD", 3, randomBytes(3, 400), hashing.Totals{Failed: 1}},
	} {
		modified := time.Date(2020, 1, step.day, 0, 0, 0, 0, time.UTC)
		s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case strings.HasPrefix(r.URL.Query().Get("prefix"), "one/"):
				fmt.Fprintf(w, listing, modified.Format(time.RFC3339), step.class)
			case r.URL.Path != "/data/one/film":
				return false
			case step.given == nil:
				w.WriteHeader(http.StatusForbidden)
			default:
				w.Header().Set("Last-Modified", modified.Format(http.TimeFormat))
				_ = http.NewResponseController(w).Flush() // so that the answer has no length
				_, _ = w.Write(step.given)
			}
			return true
		})
		if got, err := hashing.Run(t.Context(), config); err != nil || got != step.want {
			t.Errorf("%s: got %+v, %v; want %+v", step.name, got, err, step.want)
		}
	}
}

func TestHashingFindsAKeyInsideALargeBackup(t *testing.T) {
	d, dir, path := start(t, nil), t.TempDir(), filepath.Join(t.TempDir(), "key")
	check(t, own.Save(path))
	key, err := os.ReadFile(path)
	check(t, err)
	var backup bytes.Buffer
	packed := gzip.NewWriter(&backup)
	files := tar.NewWriter(packed)
	for _, data := range [][]byte{randomBytes(1, 200_000), key} {
		check(t, files.WriteHeader(&tar.Header{Name: "file", Size: int64(len(data))}))
		_, err = files.Write(data)
		check(t, err)
	}
	check(t, errors.Join(files.Close(), packed.Close()))
	writeFiles(t, dir, map[string][]byte{"backup": backup.Bytes()})
	config := d.hashConfig(dir)
	config.Failed = func(string, error) {}
	if got, err := hashing.Run(t.Context(), config); err != nil || got != (hashing.Totals{SecretKeys: 1}) || d.serves(backup.Bytes()) == mesh.Pass {
		t.Errorf("got %+v, %v", got, err)
	}
}
