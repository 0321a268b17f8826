package fetch_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The starved process is this test binary again. It challenges a provider that
// lives in the parent, at a rate that it could keep up if it had its core.
const (
	starvedURL   = "FETCH_TEST_URL"
	starvedCert  = "FETCH_TEST_CERT"
	starvedHogs  = "FETCH_TEST_HOGS"
	starvedRate  = 200 // challenges a second
	starvedFor   = 6 * time.Second
	starvedBytes = 50_000
)

func TestAStarvedAuditorBlamesNoProvider(t *testing.T) {
	if os.Getenv(starvedURL) != "" {
		challengeSteadily(t)
	}
	server := httptest.NewUnstartedServer(newItem(starvedBytes))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, c := range map[string]struct {
		hogs    int           // goroutines that spin beside the challenges
		stopped time.Duration // between runs of 5 ms, as under a processor quota
	}{
		"busy process": {hogs: 150}, "slightly less busy process": {hogs: 40},
		"short stops": {stopped: 95 * time.Millisecond}, "long stops": {stopped: 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAStarvedAuditorBlamesNoProvider$")
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1", starvedURL+"="+server.URL+"/base", starvedCert+"="+string(cert), fmt.Sprint(starvedHogs, "=", c.hogs))
			counts := runStarved(t, cmd, c.stopped)
			t.Logf("%d passed, %d not asked, %d no answer", counts[mesh.Pass], counts[mesh.NotAsked], counts[mesh.NoAnswer])
			if counts[mesh.NoAnswer]+counts[mesh.BadData] > 0 || counts[mesh.Pass]+counts[mesh.NotAsked] == 0 {
				t.Error("a provider that answers everything was blamed, or nothing was asked")
			}
		})
	}
}

func runStarved(t *testing.T, cmd *exec.Cmd, stopped time.Duration) (counts [4]int) {
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var done atomic.Bool
	var stopping sync.WaitGroup
	stopping.Go(func() {
		for end := time.Now().Add(3 * starvedFor); stopped > 0 && !done.Load() && time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			_ = cmd.Process.Signal(syscall.SIGSTOP)
			time.Sleep(stopped)
			_ = cmd.Process.Signal(syscall.SIGCONT)
		}
	})
	err = json.NewDecoder(out).Decode(&counts)
	done.Store(true)
	stopping.Wait()
	if failed := cmd.Wait(); err != nil || failed != nil {
		t.Fatal(err, failed)
	}
	return counts
}

// challengeSteadily prints how many challenges had each outcome, and exits.
func challengeSteadily(t *testing.T) {
	roots, it := x509.NewCertPool(), newItem(starvedBytes)
	roots.AppendCertsFromPEM([]byte(os.Getenv(starvedCert)))
	f := fetch.New(fetch.Config{Allow: fetch.Loopback, TLS: &tls.Config{RootCAs: roots}})
	from := fetch.Source{URL: os.Getenv(starvedURL), Stock: true}
	var hogs int
	_, _ = fmt.Sscan(os.Getenv(starvedHogs), &hogs)
	began := time.Now()
	for range hogs {
		go func() {
			for time.Since(began) < 2*starvedFor { //nolint:revive // it is here to spin
			}
		}()
	}
	var counts [4]atomic.Int64
	var asking sync.WaitGroup
	for due := began; due.Sub(began) < starvedFor; due = due.Add(time.Second / starvedRate) {
		time.Sleep(time.Until(due))
		asking.Go(func() {
			_, outcome, _ := f.Challenge(t.Context(), from, it.id, it.size, 20_000, 1024)
			counts[outcome].Add(1)
		})
	}
	asking.Wait()
	fmt.Printf("[%d,%d,%d,%d]\n", counts[0].Load(), counts[1].Load(), counts[2].Load(), counts[3].Load())
	os.Exit(0)
}
