package fetch_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// HTTP lets a server close an idle connection at any moment, without notice.
func TestAServerMayCloseAConnectionBetweenRequests(t *testing.T) {
	it := newItem(3 << 20)
	server := httptest.NewUnstartedServer(it)
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			_ = conn.Close()
		}
	}
	server.Start()
	defer server.Close()
	from := fetch.Source{URL: server.URL + "/base", Stock: true}
	if _, outcome, err := fetch.New(patient()).Challenge(t.Context(), from, it.id, it.size, 2<<20, 10); outcome != mesh.Pass {
		t.Errorf("got %v, %v", outcome, err)
	}
}

func TestClosingEarnsNoSecondTryAtARequestOnANewConnection(t *testing.T) {
	it := newItem(3 << 20)
	var refused atomic.Int32
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/base/"+content.TreePath(it.id) {
			refused.Add(1)
			panic(http.ErrAbortHandler)
		}
		it.ServeHTTP(w, r)
	}))
	for stock, want := range map[bool]int32{false: 1, true: 2} {
		refused.Store(0)
		_, outcome, _ := fetch.New(patient()).Challenge(t.Context(), fetch.Source{URL: url, Stock: stock}, it.id, it.size, 2<<20, 10)
		if outcome != mesh.NoAnswer || refused.Load() != want {
			t.Errorf("stock %v: %v after %d refusals", stock, outcome, refused.Load())
		}
	}
}

// gated is a writer that takes nothing until its gate is closed.
type gated struct {
	io.Writer
	gate <-chan struct{}
}

func (g gated) Write(p []byte) (int, error) {
	<-g.gate
	return g.Writer.Write(p)
}

func TestAReadOutlastsAServerThatGivesUpOnItsSlowWriter(t *testing.T) {
	it := newItem(48 << 20) // more than the sockets hold
	gaveUp := make(chan struct{})
	var requests atomic.Int32
	from := fetch.Source{URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, want, _ := content.ParseRead(r.URL.Path[len("/base"):], r.URL.RawQuery)
		slice := it.slice(want)
		if requests.Add(1) == 1 {
			defer close(gaveUp)
			_, _ = w.Write(slice[:3*content.GroupSize])
			slice = slice[3*content.GroupSize:]
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		}
		_, _ = w.Write(slice)
	}))}
	var got bytes.Buffer
	n, err := fetch.New(patient()).Read(t.Context(), gated{&got, gaveUp}, from, it.id, it.size, 0, it.size)
	if err != nil || !bytes.Equal(got.Bytes(), it.data) || requests.Load() != 2 {
		t.Errorf("read %d of %d bytes in %d requests: %v", n, it.size, requests.Load(), err)
	}
}
