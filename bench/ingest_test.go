//go:build e2e

package bench

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
)

var (
	ingestMB   = flag.Int("ingest-mb", 64, "how many MB the tests of ingest store")
	ingestCode = flag.String("ingest-code", "4-of-8", "their `code`; they start a daemon for each shard, and a quarter more")
	stripeSize = flag.String("ingest-stripe", "8GiB", "the `size` of their stripes")
	ingestLine = flag.Float64("ingest-line", 1000, "the archive's line in TestIngestOverHomeLines, in Mbit/s each way")
)

func newIngestSite(t *testing.T) *site {
	var k, n int
	must(fmt.Sscanf(*ingestCode, "%d-of-%d", &k, &n))
	return &site{desk: newDesk(t), providerCount: n + n/4}
}

// writeLarge makes files of random bytes, of 32 MB each.
func (s *site) writeLarge(megabytes int) (files, total int) {
	const size = 32e6
	must(0, os.MkdirAll(s.path("files"), 0o700))
	for ; total < megabytes*1e6; files, total = files+1, total+size {
		var key [32]byte
		binary.BigEndian.PutUint64(key[:], s.rand.Uint64())
		file := must(os.Create(s.path(filepath.Join("files", fmt.Sprint(files)))))
		must(io.CopyN(file, rand.NewChaCha8(key), size))
		must(0, file.Close())
	}
	return files, total
}

// ingest imports and places the files, and returns what place took.
func (s *site) ingest(files, total int) (cost, place.Striped) {
	daemons := func() (sum time.Duration) {
		for _, p := range s.daemons {
			sum += p.cpu()
		}
		return sum
	}
	imported, before := s.run(nil, "archive", "import", "files", "--no-submit"), daemons()
	imported.print(fmt.Sprintf("archive import, %d files of %d MB", files, total/1e6))
	var out struct{ Details place.Copied }
	placed := s.run(&out, "archive", "place", "--code", *ingestCode, "--stripe-size", *stripeSize, "--allow", loopback)
	got := out.Details.Stripes
	s.expect(got.Items == uint64(files) && got.Bytes == uint64(total), "place reports %+v", got)
	placed.print(fmt.Sprintf("archive place, into %d stripes of %s", got.Count, *ingestCode))
	row("the daemons' CPU meanwhile", "%v", rounded(daemons()-before))
	row("both, for a second of the archive's CPU", "%.0f MB", float64(total)/1e6/(imported.cpu+placed.cpu).Seconds())
	row("both, a second", "%.0f MB, %.0f files", float64(total)/1e6/(imported.wall+placed.wall).Seconds(), float64(files)/(imported.wall+placed.wall).Seconds())
	row("uploaded for each byte", "%.3f", float64(got.Uploaded)/float64(total))
	return placed, got
}

// TestIngestOfLargeFiles times import and place on loopback. place reads every stripe back, so each run checks every byte.
func TestIngestOfLargeFiles(t *testing.T) {
	s := newIngestSite(t)
	s.enrol()
	s.ingest(s.writeLarge(*ingestMB))
}

// TestIngestOfSmallFiles does the same for files with a median of 3 KB.
func TestIngestOfSmallFiles(t *testing.T) {
	s, files := newIngestSite(t), sized(1000, 50_000)
	s.enrol()
	s.ingest(files, s.writeFiles(files))
}

// TestIngestOverHomeLines shows how full place keeps the archive's line. Each home has 50 Mbit/s down, and 2 to 20 up.
func TestIngestOverHomeLines(t *testing.T) {
	if !*large {
		t.Skip("it needs -large")
	}
	s := newIngestSite(t)
	own := homeline.New(homeline.Shape{Up: *ingestLine * homeline.Mbit, Down: *ingestLine * homeline.Mbit})
	s.behind = func(daemon string) string {
		home := homeline.New(homeline.Shape{Up: (2 + 18*s.rand.Float64()) * homeline.Mbit, Down: 50 * homeline.Mbit, RoundTrip: 50 * time.Millisecond})
		inner := s.forward(home.Listen(must(net.Listen("tcp", freeAddress()))), func() (net.Conn, error) { return net.Dial("tcp", daemon) })
		return s.forward(must(net.Listen("tcp", freeAddress())), func() (net.Conn, error) { return own.Dial(t.Context(), new(net.Dialer), inner) })
	}
	s.enrol()
	placed, got := s.ingest(s.writeLarge(*ingestMB))
	row("the archive's line, outwards, from start to end", "%.0f%% full", 100*float64(got.Uploaded)/placed.wall.Seconds()/(*ingestLine*homeline.Mbit))
}

// forward joins each connection that a listener accepts to a new one, and returns the listener's address.
func (s *site) forward(listener net.Listener, dial func() (net.Conn, error)) string {
	s.Cleanup(func() { listener.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		if far, err := dial(); err == nil {
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			_, _ = io.Copy(near, far)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
	return listener.Addr().String()
}
