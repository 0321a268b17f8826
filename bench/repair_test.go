//go:build e2e

package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// uplinkRate is 20 Mbit/s, in bytes.
const uplinkRate = 20e6 / 8

// TestRepairOverUplinks kills a provider, and times its repair by daemons that each send 20 Mbit/s.
func TestRepairOverUplinks(t *testing.T) {
	for _, survivors := range sized([]int{6}, []int{6, 12, 24}) {
		t.Run(fmt.Sprint(survivors), func(t *testing.T) {
			s := &site{desk: newDesk(t), providerCount: 1 + survivors, uplinks: new(atomic.Int64)}
			s.enrol()
			s.repairOverUplinks(sized(2, 4)*survivors, sized(2e6, 12e6))
		})
	}
}

// TestRepairOfOneItem shows whether a large item gets the uplinks of all three holders.
func TestRepairOfOneItem(t *testing.T) {
	s := &site{desk: newDesk(t), providerCount: 5, uplinks: new(atomic.Int64)}
	s.enrol()
	s.repairOverUplinks(1, sized(2e6, 270e6))
}

// repairOverUplinks puts each item on provider 0 and on three others.
func (s *site) repairOverUplinks(items int, size float64) {
	var inventory bytes.Buffer
	contents, held := map[client.ItemID][]byte{}, map[int]client.ItemID{}
	for range items {
		data := make([]byte, int(size))
		must(rand.Read(data))
		id := content.ID(data)
		contents[id] = data
		must(0, os.WriteFile(s.path(id.String()), data, 0o600))
		for _, p := range append(s.rand.Perm(len(s.providers) - 1)[:3], -1) {
			held[p+1] = id
			folder := s.path(fmt.Sprint("files-", p+1))
			must(0, os.MkdirAll(folder, 0o700))
			must(0, os.Link(s.path(id.String()), folder+"/"+id.String()))
			fmt.Fprintf(&inventory, "%s,%d,provider-%d\n", id, len(data), p+1)
		}
	}
	for p := range s.providers {
		name, folder := fmt.Sprint("provider-", p), fmt.Sprint("files-", p)
		if _, err := os.Stat(s.path(folder)); err == nil {
			s.run(nil, "provider", "hash", folder, "--dir", name, "--name", name)
			must(0, os.Remove(s.path("inventory.csv")))
		}
	}
	must(0, os.WriteFile(s.path("inventory.csv"), inventory.Bytes(), 0o600))
	s.run(nil, "archive", "inventory", "inventory.csv")
	s.found()
	s.daemons[0].stop()
	delete(held, 0)
	s.awaitStanding(0, client.Standing.Failed)

	s.uplinks.Store(0)
	slowestChallenge := s.keepChallenging(held, uint64(size))
	took := s.run(nil, "repair", "--patience", 1, "--copies", 4)
	row("the slowest challenge meanwhile", "%v", rounded(slowestChallenge()))
	lost, survivors := float64(items)*size, len(s.providers)-1
	row(fmt.Sprintf("repair of %.0f MB by %d providers", lost/1e6, survivors), "%v: %.1f MB/s, or %.0f%% of their uplinks; they sent %.2f times the bytes",
		rounded(took.wall), lost/1e6/took.wall.Seconds(), 100*lost/took.wall.Seconds()/uplinkRate/float64(survivors), float64(s.uplinks.Load())/lost)
	for id, want := range contents {
		copies := 0
		for p := 1; p <= survivors; p++ {
			if got, _ := os.ReadFile(folderstore.CopyPath(s.path(fmt.Sprintf("provider-%d", p)), id)); bytes.Equal(got, want) {
				copies++
			}
		}
		s.expect(copies == 4, "%v has %d copies", id, copies)
	}
}

// keepChallenging reads a little of one item from each provider, twice a second, until slowest is called.
func (s *site) keepChallenging(held map[int]client.ItemID, size uint64) (slowest func() time.Duration) {
	ctx, stop := context.WithCancel(s.Context())
	fetcher, v := fetch.New(fetch.Config{Allow: fetch.Loopback}), must(s.client.Latest(ctx))
	times := make([]time.Duration, len(s.providers))
	var running sync.WaitGroup
	s.Cleanup(running.Wait)
	for p, id := range held {
		source := fetch.Source{URL: must(v.Provider(ctx, client.ProviderID(p))).URL}
		running.Go(func() {
			for wait.For(ctx, time.Second/2) {
				began := time.Now()
				if _, _, err := fetcher.Challenge(ctx, source, id, size, size/2, 1024); err != nil && ctx.Err() == nil {
					s.Error(err)
				}
				times[p] = max(times[p], time.Since(began))
			}
		})
	}
	return func() time.Duration { stop(); running.Wait(); return slices.Max(times) }
}

// behindUplink returns an address that leads to a daemon, and passes on its answers at uplinkRate in all.
func (s *site) behindUplink(daemon string) string {
	const packet = 16 << 10
	listener, pace := must(net.Listen("tcp", freeAddress())), rate.NewLimiter(uplinkRate, 4*packet)
	s.Cleanup(func() { listener.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", daemon)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		for data := make([]byte, packet); ; {
			n, errRead := far.Read(data)
			s.uplinks.Add(int64(n))
			time.Sleep(pace.ReserveN(time.Now(), n).Delay())
			if _, err := near.Write(data[:n]); err != nil || errRead != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
	return listener.Addr().String()
}
