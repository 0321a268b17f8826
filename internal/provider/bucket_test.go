package provider

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
)

const (
	sessionToken = "made-up-token"
	keysPerPage  = 3
)

// fakeS3 is a bucket "data" that wants a session token, and marks every object as expired.
type fakeS3 struct {
	config  bucketstore.Config // that opens it
	mu      sync.Mutex
	objects map[string][]byte
	meddler func(http.ResponseWriter, *http.Request) (answered bool)
}

func (s *fakeS3) meddle(meddler func(http.ResponseWriter, *http.Request) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.meddler = meddler
}

func (s *fakeS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	meddler := s.meddler
	key := strings.TrimPrefix(r.URL.Path, "/data/")
	data, found := s.objects[key]
	s.mu.Unlock()
	switch {
	case r.Header.Get("X-Amz-Security-Token") != sessionToken:
		w.WriteHeader(http.StatusForbidden)
	case meddler != nil && meddler(w, r):
	case r.Method == http.MethodPut:
		data = readSigned(r.Body)
		s.set(key, data)
		w.Header().Set("ETag", etag(data))
	case r.Method == http.MethodDelete:
		s.set(key, nil)
		w.WriteHeader(http.StatusNoContent)
	case key == "":
		s.list(w, r.URL.Query().Get("prefix"), r.URL.Query().Get("continuation-token"))
	case found:
		w.Header().Set("Expires", "0")
		w.Header().Set("ETag", etag(data))
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func etag(data []byte) string { return fmt.Sprintf(`"%.16s"`, content.ID(data)) }

// readSigned returns the bytes of a body that is signed in pieces.
func readSigned(body io.Reader) []byte {
	data := []byte{}
	for in := bufio.NewReader(body); ; _, _ = in.Discard(len("\r\n")) {
		var size int
		line, _ := in.ReadString('\n')
		if _, _ = fmt.Sscanf(line, "%x;", &size); size == 0 {
			return data
		}
		piece := make([]byte, size)
		_, _ = io.ReadFull(in, piece)
		data = append(data, piece...)
	}
}

// set stores an object, or deletes it if data is nil.
func (s *fakeS3) set(key string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.objects[key] = data; data == nil {
		delete(s.objects, key)
	}
}

func (s *fakeS3) list(w io.Writer, prefix, after string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
	fmt.Fprint(w, "<ListBucketResult>")
	if len(keys) > keysPerPage {
		keys = keys[:keysPerPage]
		fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", keys[keysPerPage-1])
	}
	for _, key := range keys {
		fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>", key, len(s.objects[key]), etag(s.objects[key]))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

// startBucket serves a bucket that holds data as an item, and seven other objects.
func startBucket(t *testing.T, data []byte) (*fakeS3, *daemon) {
	id, tree := content.TreeOf(data)
	s3 := &fakeS3{objects: map[string][]byte{content.ItemPath(id): data, content.TreePath(id): tree}}
	for i := range byte(7) {
		s3.objects[fmt.Sprint("films/", i)] = randomBytes(i, 100)
	}
	server := httptest.NewServer(s3)
	t.Cleanup(server.Close)
	s3.config = bucketstore.Config{URL: server.URL + "/data", Region: "test", AccessKey: "a", SecretKey: "s", SessionToken: sessionToken}
	bucket, err := bucketstore.Open(t.Context(), s3.config)
	check(t, err)
	d := start(t, func(c *Config) { c.Store = bucket })
	check(t, d.identify(t.Context()))
	return s3, d
}

func TestAStalledRequestToTheBucketLosesNoChallenge(t *testing.T) {
	data := randomBytes(1, 100_000)
	for name, stall := range map[string]func(http.ResponseWriter){
		"before its header": func(http.ResponseWriter) {},
		"in its body": func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "100")
			w.WriteHeader(http.StatusPartialContent)
			_ = http.NewResponseController(w).Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s3, d := startBucket(t, data)
			s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
				if r.Header.Get("Range") == "" {
					return false
				}
				s3.meddle(nil)
				stall(w)
				<-r.Context().Done() // for as long as the daemon waits
				return true
			})
			_, err := d.challenge(data, 50)
			check(t, err)
		})
	}
}

func TestABucketsItemIsMissingOnlyIfItsListingAgrees(t *testing.T) {
	data, absent := randomBytes(1, 100_000), randomBytes(2, 100)
	s3, d := startBucket(t, data)
	if d.serves(data) != mesh.Pass || d.serves(absent) != mesh.BadData || d.lost(data) != "intact" || d.lost(absent) != "lost" {
		t.Fatal("a healthy bucket gives wrong answers")
	}
	for name, refused := range map[string]string{"everything": "/data/", "objects": "/data/v1/", "tree files": "/data/v1/trees/"} {
		s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
			if strings.HasPrefix(r.URL.Path, refused) {
				http.NotFound(w, r)
			}
			return strings.HasPrefix(r.URL.Path, refused)
		})
		if got := d.serves(data); got != mesh.NoAnswer || d.lost(data) != "unknown" {
			t.Errorf("a gateway says 404 to %s: a read gives %v, and the copy is %s", name, got, d.lost(data))
		}
	}
}

func TestAFailedPageOfAListingFailsTheHashing(t *testing.T) {
	s3, d := startBucket(t, randomBytes(1, 100_000))
	config := d.hashConfig("films/")
	config.Store, config.ProgressFile = d.config.Store, filepath.Join(t.TempDir(), "progress")
	if got, err := hashing.Run(t.Context(), config); err != nil || got.Items != 7 {
		t.Fatalf("got %+v, %v", got, err)
	}
	s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("continuation-token") {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.URL.Query().Has("continuation-token")
	})
	_, err := hashing.Run(t.Context(), config)
	wantError(t, err, "listing")
}
