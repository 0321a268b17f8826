package serve_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestSharedCachesMayKeepNewsForASecondAndNoError(t *testing.T) {
	items := catalogtest.Items(1, 3, 2)
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), items))
	expect := func(want string) {
		for _, path := range []string{layout.Bulletin, layout.Suspensions + "?providers=1", layout.Route + "?read=" + items[0].ID.String()} {
			w := httptest.NewRecorder()
			m.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/"+path, nil))
			if got := w.Header().Get("Cache-Control"); got != want {
				t.Errorf("%s: status %d with %q", path, w.Code, got)
			}
		}
	}
	expect("no-store")
	m.Close(publishtest.Epoch{})
	m.Published.Bulletins.Post(m.Bulletin(time.Now()))
	expect("public, max-age=0, s-maxage=1")
}

func TestTheFrontOfABulletinIsServedAsAnyRangeIs(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), nil))
	b := m.Bulletin(time.Now())
	m.Published.Bulletins.Post(b)
	for _, span := range []string{"0-0", "0-50", "0-1023", "0-70000", "0-", "0-x", "0--1", "5-9"} {
		got, want, r := httptest.NewRecorder(), httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+layout.Bulletin, nil)
		r.Header.Set("Range", "bytes="+span)
		m.Handler().ServeHTTP(got, r)
		http.ServeContent(want, r, "", time.Time{}, bytes.NewReader(b.Encode()))
		if got.Code != want.Code || got.Header().Get("Content-Range") != want.Header().Get("Content-Range") || !bytes.Equal(got.Body.Bytes(), want.Body.Bytes()) {
			t.Errorf("%s: status %d and %d bytes, not %d and %d", span, got.Code, got.Body.Len(), want.Code, want.Body.Len())
		}
	}
}
