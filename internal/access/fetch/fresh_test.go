package fetch_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
)

// cache keeps every good answer, under its whole address or else under its path
// alone. One of the second kind says that an answer is old, as CDNs do.
func cache(origin http.Handler, byPath bool) http.HandlerFunc {
	var kept sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		key := r.URL.String()
		if byPath {
			key = r.URL.Path
		}
		key += r.Header.Get("Range")
		answer := httptest.NewRecorder()
		if old, hit := kept.Load(key); hit {
			if answer = old.(*httptest.ResponseRecorder); byPath {
				w.Header().Set("Age", "60")
			}
		} else if origin.ServeHTTP(answer, r); answer.Code/100 == 2 {
			kept.Store(key, answer)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
	}
}

func TestNoCacheAnswersAFreshReadOfACopyThatIsGone(t *testing.T) {
	for _, c := range []struct{ stock, byPath bool }{{false, false}, {true, false}, {true, true}} {
		it := newItem(50_000)
		var gone atomic.Bool
		from := fetch.Source{Stock: c.stock, URL: serve(t, cache(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if gone.Load() {
				http.NotFound(w, r)
			} else {
				it.ServeHTTP(w, r)
			}
		}), c.byPath))}
		read := func(f *fetch.Fetcher) error {
			_, err := f.Read(t.Context(), io.Discard, from, it.id, it.size, 0, it.size)
			return err
		}
		plain := fetch.New(patient())
		if fresh, usual := read(plain.Fresh()), read(plain); fresh != nil || usual != nil {
			t.Fatalf("%+v: the copy is there: %v, %v", c, fresh, usual)
		}
		gone.Store(true)
		if fresh, usual := read(plain.Fresh()), read(plain); fresh == nil || usual != nil {
			t.Errorf("%+v: a fresh read gave %v, and the cache %v", c, fresh, usual)
		}
	}
}
