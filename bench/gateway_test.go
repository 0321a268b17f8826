//go:build e2e

package bench

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

var smallOnly = flag.Bool("gateway-small", false, "leave the large item out of TestGateway")

// A checker is a writer that compares what it gets with the expected bytes.
type checker struct {
	left  []byte
	wrong bool
}

func (c *checker) Write(p []byte) (int, error) {
	rest, right := bytes.CutPrefix(c.left, p)
	c.left, c.wrong = rest, c.wrong || !right
	return len(p), nil
}

func (c *checker) right() bool { return !c.wrong && len(c.left) == 0 }

// TestGateway compares the gateway with get, and times the first byte of small items.
func TestGateway(t *testing.T) {
	s := &site{desk: newDesk(t)}
	s.enrol()
	random := rand.NewChaCha8([32]byte{byte(s.rand.Uint32()), byte(s.rand.Uint32())})
	large, small := make([]byte, sized(400<<20, 2<<30)), make([][]byte, 4000)
	if *smallOnly {
		large = large[:1]
	}
	must(random.Read(large))
	must(0, os.Mkdir(s.path("files"), 0o755))
	must(0, os.WriteFile(s.path("files/large"), large, 0o644))
	for i := range small {
		small[i] = make([]byte, 100+s.rand.IntN(16_000))
		must(random.Read(small[i]))
		must(0, os.WriteFile(s.path(fmt.Sprint("files/", i)), small[i], 0o644))
	}
	s.run(nil, "archive", "import", "files")
	s.run(nil, "archive", "place", "--copies", 3, "--allow", loopback)
	s.run(nil, "archive", "publish", "files", "--allow", loopback)
	s.found()
	addr := freeAddress()
	gateway, _ := s.start(addr, "gateway", "--s3-listen", "")
	files := "http://" + addr + "/files/files/"
	s.await("the names", func() bool { return ask(files+"0", nil) })

	byPath := func(i int) string { return fmt.Sprint(files, i) }
	byID := func(i int) string { return fmt.Sprint("http://", addr, "/items/", content.ID(small[i])) }
	unread, few := s.rand.Perm(len(small)), make([]int, 20_000)
	for i := range few {
		few[i] = hot(s.rand, len(small))
	}
	s.firstBytes("cold, by ID, 1 client", 1, unread[:1000], byID, small)
	s.firstBytes("cold, by path, 1 client", 1, unread[1000:2000], byPath, small)
	s.firstBytes("cold, by path, 8 clients", 8, unread[2000:], byPath, small)
	s.firstBytes("hot keys, by ID, 8 clients", 8, few[:10_000], byID, small)
	s.firstBytes("hot keys, by path, 8 clients", 8, few[10_000:], byPath, small)

	before := gateway.cpu()
	s.firstBytes("the same again, by path, 8 clients", 8, slices.Repeat(few[10_000:], 5), byPath, small)
	row("gateway, processor time for each of those", "%v", rounded((gateway.cpu()-before)/50_000))
	if *smallOnly {
		return
	}

	rate := func(d time.Duration) float64 { return float64(len(large)) / 1e6 / d.Seconds() }
	for range 7 {
		direct := s.getOverSocket(large)
		began, before := time.Now(), gateway.cpu()
		s.fetch(files+"large", large, make([]byte, 128<<10))
		took := time.Since(began)
		row("gateway, a large item", "%.0f MB/s (CPU %v), %.0f%% of get's %.0f MB/s (CPU %v)",
			rate(took), rounded(gateway.cpu()-before), 100*rate(took)/rate(direct.wall), rate(direct.wall), rounded(direct.cpu))
	}
	s.stall(gateway, files+"large", large)
}

// getOverSocket has get write to a socket, as the gateway does. A pipe would slow it.
func (s *site) getOverSocket(want []byte) cost {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer far.Close()
	out, got := must(near.(*net.TCPConn).File()), &checker{left: want}
	var reading sync.WaitGroup
	reading.Go(func() { must(io.CopyBuffer(got, struct{ io.Reader }{far}, make([]byte, 128<<10))) })
	took := s.run(out, "get", content.ID(want))
	must(0, errors.Join(out.Close(), near.Close()))
	reading.Wait()
	s.expect(got.right(), "get gave wrong bytes")
	return took
}

var gatewayClient = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

// fetch checks a URL's bytes, and returns how long the answer took to begin. The gateway sends its headers with the first bytes.
func (s *site) fetch(url string, want, buffer []byte) time.Duration {
	began := time.Now()
	answer, err := gatewayClient.Get(url)
	must(0, err)
	defer answer.Body.Close()
	first, got := time.Since(began), &checker{left: want}
	if _, err := io.CopyBuffer(got, answer.Body, buffer); err != nil || !got.right() {
		s.Errorf("%s is wrong: %s, %v", url, answer.Status, err)
	}
	return first
}

func (s *site) firstBytes(what string, clients int, picks []int, url func(int) string, files [][]byte) {
	times, began := make([]time.Duration, len(picks)), time.Now()
	var readers sync.WaitGroup
	for c := range clients {
		readers.Go(func() {
			buffer := make([]byte, 32<<10)
			for i := c; i < len(picks); i += clients {
				times[i] = s.fetch(url(picks[i]), files[picks[i]], buffer)
			}
		})
	}
	readers.Wait()
	slices.Sort(times)
	row("gateway, first byte, "+what, "median %v, 99%% %v, worst %v; %.0f a second",
		rounded(times[len(times)/2]), rounded(times[len(times)*99/100]), rounded(times[len(times)-1]), float64(len(times))/time.Since(began).Seconds())
}

// stall has clients ask for a large item and read none of it, while another reads it all.
func (s *site) stall(gateway daemon, url string, want []byte) {
	const clients = 200
	for range clients {
		answer, err := gatewayClient.Get(url)
		must(0, err)
		defer answer.Body.Close()
	}
	began := time.Now()
	s.fetch(url, want, make([]byte, 128<<10))
	peak := must(must(procfs.NewProc(gateway.Process.Pid)).NewStatus()).VmHWM
	row(fmt.Sprintf("gateway, beside %d stalled clients", clients), "%.0f MB/s; at most %d MB of memory", float64(len(want))/1e6/time.Since(began).Seconds(), peak/1e6)
}
