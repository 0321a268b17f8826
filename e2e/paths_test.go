//go:build e2e && linux

package e2e

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/route"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var costs = flag.Bool("costs", false, "challenge an item of 160 MB for long enough to time each kind of provider")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// TestEveryKindOfProviderPasses also logs what a challenge costs each side.
func TestEveryKindOfProviderPasses(t *testing.T) {
	l, files, store := newStorageLab(t), t.TempDir(), t.TempDir()
	data, challenges := l.files["deep/large"][:5<<20], 200
	if *costs {
		data, challenges = make([]byte, 160e6), 5000
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	id, tree := content.TreeOf(data)
	writeTestFile(t, filepath.Join(files, "item"), data)
	l.hash("1 item", files, "--dir", store)

	daemon := fmt.Sprint("127.0.0.1:", stage.Ports(t, 1)[0])
	startServer(t, answersHTTP("http://"+daemon+"/healthz"), l.program, "provider", "serve", "--dir", store, "--listen", daemon)
	secure, config := startSecureNginx(t, store, daemon)
	s3, bucket := startSeaweedFS(t)
	for path, file := range map[string][]byte{content.ItemPath(id): data, content.TreePath(id): tree} {
		must(s3.PutObject(t.Context(), "public", path, bytes.NewReader(file), int64(len(file)), minio.PutObjectOptions{}))
	}

	for _, c := range []struct {
		name, url string
		kind      catalog.Kind
	}{
		{"daemon", "http://" + daemon, catalog.Daemon},
		{"daemon behind https", secure + "/daemon", catalog.Daemon},
		{"nginx", startNginx(t, store), catalog.Stock},
		{"nginx with https", secure, catalog.Stock},
		{"S3", bucket + "/public", catalog.Stock},
	} {
		providers := catalogtest.Providers(1)
		providers[0].URL, providers[0].Kind = c.url, c.kind
		m := meshtest.New(4)
		m.Genesis.Charter.Params.Rules = 3
		version := catalogtest.Found(t, m, providers, []catalog.Item{{ID: id, Size: uint64(len(data)), Holders: []catalog.Holder{{}}}}).Version
		router := route.New(&route.Network{Fetch: config}, slog.Default())
		askSteadily(t, router, version, id, data, 10)
		theirs, ours := serversTime(), ownTime()
		askSteadily(t, router, version, id, data, challenges)
		each := 1e6 / float64(challenges)
		t.Logf("%-20s auditor %4.0f µs, provider %4.0f µs", c.name, (ownTime()-ours)*each, (serversTime()-theirs)*each)
		router.Close()
	}
}

// askSteadily makes n challenges, at up to 2,000 a second, and all must pass.
func askSteadily(t *testing.T, router *route.Router, version *catalog.Version, id mesh.ItemID, data []byte, n int) {
	const atOnce, tick = 40, 20 * time.Millisecond
	view, reads := audit.View{Catalog: version, Charter: version.Charter()}, make([]audit.Read, n)
	for i := range reads {
		target := batch.Target{Item: id, Size: uint64(len(data))}
		reads[i] = audit.Read{ID: audit.ReadID(i), View: &view, Target: target.Around(rand.Uint64N(target.Size), 1), Patience: view.Charter.Params.AnswerTime()}
	}
	for begun, ended := 0, 0; ended < n; {
		router.Begin(t.Context(), reads[begun:min(ended+atOnce, n)])
		begun = min(ended+atOnce, n)
		router.Wait(t.Context(), tick, func(i audit.ReadID, outcome mesh.Outcome, got []byte, _ audit.Ways) {
			if ended++; outcome != mesh.Pass || !bytes.Equal(got, data[reads[i].Offset:][:reads[i].Length]) {
				t.Errorf("%s gave %v", version.Providers()[0].URL, outcome)
			}
		})
	}
}

// ownTime returns the seconds of processor that this process has used.
func ownTime() float64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// serversTime is ownTime for its running children.
func serversTime() (seconds float64) {
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// startSecureNginx serves root over https, and a daemon under /daemon. It returns
// its URL, and settings that trust it.
func startSecureNginx(t *testing.T, root, daemon string) (string, fetch.Config) {
	dir, port, lender := t.TempDir(), stage.Port(t), httptest.NewTLSServer(http.NotFoundHandler())
	defer lender.Close()
	writeTestFile(t, filepath.Join(dir, "tls.pem"), append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey))})...))
	writeTestFile(t, filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, `
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
	server {
		listen 127.0.0.1:%d ssl; ssl_certificate tls.pem; ssl_certificate_key tls.pem; root %q;
		location /daemon/ { proxy_pass http://%s/; }
	}
}`, port, root, daemon))
	startServer(t, answersHTTP(fmt.Sprint("http://127.0.0.1:", port)), "nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	return fmt.Sprint("https://127.0.0.1:", port), fetch.Config{Allow: fetch.Loopback, TLS: lender.Client().Transport.(*http.Transport).TLSClientConfig}
}
