package fetch_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAStockServerMaySendARangeInParts(t *testing.T) {
	it := newItem(3 << 20)
	for most, want := range map[uint64]mesh.Outcome{1000: mesh.Pass, 16 << 10: mesh.Pass, 10: mesh.NoAnswer} {
		from := fetch.Source{Stock: true, URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var first, last uint64
			_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
			r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+most-1)))
			it.ServeHTTP(w, r)
		}))}
		var got bytes.Buffer
		_, err := fetch.New(patient()).Read(t.Context(), &got, from, it.id, it.size, 2<<20+5, 40_000)
		if fetch.OutcomeOf(err) != want || want == mesh.Pass && !bytes.Equal(got.Bytes(), it.data[2<<20+5:][:40_000]) {
			t.Errorf("parts of %d bytes gave %d bytes, %v", most, got.Len(), err)
		}
	}
}

func TestOnlyAStockServersOwnCopyIsBadData(t *testing.T) {
	page := "<html>" + strings.Repeat("Back at noon. ", 500)
	for _, size := range []int{100, 9000, 50_000} {
		it := newItem(size)
		short, flipped := it, it
		short.data, flipped.data = it.data[:size/2], append([]byte{^it.data[0]}, it.data[1:]...)
		for name, c := range map[string]struct {
			server http.HandlerFunc
			want   mesh.Outcome
		}{
			"a shortened copy": {short.ServeHTTP, mesh.BadData},
			"a damaged copy":   {flipped.ServeHTTP, mesh.BadData},
			"a page":           {func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page[:200]) }, mesh.NoAnswer},
			"a chunked page":   {func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page+page) }, mesh.NoAnswer},
			"a page in a file": {func(w http.ResponseWriter, r *http.Request) {
				http.ServeContent(w, r, "down.html", time.Time{}, strings.NewReader(page))
			}, mesh.NoAnswer},
		} {
			from := fetch.Source{Stock: true, URL: serve(t, c.server)}
			if _, err := fetch.New(patient()).Read(t.Context(), io.Discard, from, it.id, it.size, 0, it.size); fetch.OutcomeOf(err) != c.want {
				t.Errorf("%s for %d bytes gave %v, want %v", name, size, err, c.want)
			}
		}
	}
}

func TestAStockCopyOfAnotherSizeFailsAChallengeAndCanStillBeRescued(t *testing.T) {
	it := newItem(500_000)
	for _, data := range [][]byte{it.data[:it.size-1], append(it.data[:it.size:it.size], 0)} {
		other := it
		other.data = data
		from := fetch.Source{Stock: true, URL: serve(t, http.HandlerFunc(other.ServeHTTP))}
		if _, outcome, err := fetch.New(patient()).Challenge(t.Context(), from, it.id, it.size, 0, 1024); outcome != mesh.BadData {
			t.Errorf("a challenge of a copy with %d bytes of %d gave %v", len(data), it.size, err)
		}
		length := it.size
		if uint64(len(data)) < it.size {
			length /= 2
		}
		var got bytes.Buffer
		if _, err := fetch.New(patient()).Read(t.Context(), &got, from, it.id, it.size, 0, length); err != nil || !bytes.Equal(got.Bytes(), it.data[:length]) {
			t.Errorf("a download from a copy with %d bytes of %d gave %d, %v", len(data), it.size, got.Len(), err)
		}
	}
}
