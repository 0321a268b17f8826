//go:build e2e && linux

package bench

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

var farHang = flag.Bool("far-hang", false, "in TestSmallReads, the first daemon that gets each job goes silent")

// takingRecords is an auditor that takes jobs' records and modules, and does nothing with them.
func takingRecords(auditor http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", auditor)
	mux.HandleFunc("POST "+job.Path, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })
	mux.HandleFunc("PUT "+job.ModulePath+"{hash}", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	return mux
}

// prepareJobs writes the files that countWords needs.
func (m *farMesh) prepareJobs() {
	must(0, os.WriteFile(m.path("count.wasm"), job.WordCount, 0o600))
	must(0, m.Archive.Save(m.path("client.key")))
}

// countWords runs a small job on a file.
func (m *farMesh) countWords(file []byte) cost {
	var out bytes.Buffer
	m.hung.Store(nil)
	took := m.run(&out, "job", "run", "count.wasm", content.ID(file))
	counts := strings.Fields(out.String())
	m.expect(len(counts) == 3 && counts[0] == fmt.Sprint(bytes.Count(file, []byte("\n"))) && counts[2] == fmt.Sprint(len(file)), "the job gave %q", counts)
	m.expect(!*farHang || m.hung.Load() != nil, "no daemon went silent")
	return took
}

// A hangingListener belongs to a daemon. The first of them to get a job drops all that it is sent, until hung is cleared.
type hangingListener struct {
	net.Listener
	hung *atomic.Pointer[hangingListener]
}

func (l *hangingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hangingConn{conn, l}, err
}

type hangingConn struct {
	net.Conn
	of *hangingListener
}

func (c hangingConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if bytes.HasPrefix(p[:n], []byte("POST "+job.Path)) {
			c.of.hung.CompareAndSwap(nil, c.of)
		}
		if err != nil || c.of.hung.Load() != c.of {
			return n, err
		}
		_ = c.SetDeadline(time.Time{}) // or the daemon would hang up
	}
}
