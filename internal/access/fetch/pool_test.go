package fetch_test

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAPoolKeepsOneProvidersConnectionUntilEitherSideClosesIt(t *testing.T) {
	it := newItem(3 << 20)
	for _, stock := range []bool{false, true} {
		var opened atomic.Int32
		server := httptest.NewUnstartedServer(it)
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				opened.Add(1)
			}
		}
		server.StartTLS()
		defer server.Close()
		config, pool := patient(), fetch.NewPool(1, time.Hour)
		defer pool.CloseIdle()
		config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
		plain := fetch.New(config)
		read := func(f *fetch.Fetcher, path string, connections int32) {
			t.Helper()
			got, outcome, err := f.Challenge(t.Context(), fetch.Source{URL: server.URL + path, Stock: stock}, it.id, it.size, 2<<20, 1024)
			if outcome != mesh.Pass || !bytes.Equal(got, it.data[2<<20:][:1024]) || opened.Load() != connections {
				t.Errorf("stock %v: %v after %d connections, want %d: %v", stock, outcome, opened.Load(), connections, err)
			}
		}
		keeping := plain.Keeping(pool)
		read(keeping, "/base", 1)
		read(keeping, "/base", 1)
		read(plain, "/base", 2)
		read(keeping, "", 3) // another provider on the host, for which there is no room
		read(keeping, "", 4)
		read(keeping, "/base", 4)
		server.CloseClientConnections()
		read(keeping, "/base", 5)
		pool.CloseIdle()
		read(keeping, "/base", 6)
	}
}
