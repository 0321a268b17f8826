package inspected_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	pauseTrials = flag.Int("pauses", 0, "print the outcomes of so many pauses for each conduct")
	hashTrials  = flag.Int("hashes", 0, "the same for keyed hashes")
)

// hardDisk serves one read at a time. One that does not follow the last takes a seek, whose time is log-normal.
func hardDisk(h *host, seek time.Duration, spread, bytesPerSecond float64) {
	head, next, before := make(chan struct{}, 1), int64(-1), h.disk
	h.disk = func(id mesh.ItemID, offset int64, length int) error {
		head <- struct{}{}
		took := float64(length) / bytesPerSecond * float64(time.Second)
		if offset != next {
			took += float64(seek) * math.Exp(spread*rand.NormFloat64())
		}
		time.Sleep(time.Duration(took))
		next = offset + int64(length)
		<-head
		if before != nil {
			return before(id, offset, length)
		}
		return nil
	}
}

// stalling freezes the disk for a twentieth of the time, in spells of random length.
func stalling(h *host, mean time.Duration) {
	var mu sync.Mutex
	start := time.Now().Add(-time.Hour)
	end := start
	h.disk = func(mesh.ItemID, int64, int) error {
		mu.Lock()
		for !end.After(time.Now()) {
			start = end.Add(time.Duration(19 * rand.ExpFloat64() * float64(mean)))
			end = start.Add(time.Duration(rand.ExpFloat64() * float64(mean)))
		}
		from, until := start, end
		mu.Unlock()
		if !from.After(time.Now()) {
			time.Sleep(time.Until(until))
		}
		return nil
	}
}

func dropping(h *host, share float64, silence time.Duration) {
	h.front = func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || rand.Float64() >= share {
			return false
		}
		time.Sleep(silence)
		return refuse(w)
	}
}

// lacking leaves out the end of the shard. It gets those bytes at a rate while lends says so.
func lacking(h *host, share, bytesPerSecond float64, lends func() bool) {
	h.disk = func(id mesh.ItemID, offset int64, length int) error {
		if id == other.id || float64(offset) < (1-share)*float64(h.shards[0].Size) {
			return nil
		}
		if !lends() {
			return errors.New("nobody lends")
		}
		time.Sleep(time.Duration(float64(length) / bytesPerSecond * float64(time.Second)))
		return nil
	}
}

// TestRates measures the two tests of keeping on one shard of 256 MiB. The tester and the daemons are
// real, and disks, lines and time are simulated. A borrower with 1 Gbit/s decodes 3.9 MB/s from 32 lenders.
func TestRates(t *testing.T) {
	if *pauseTrials+*hashTrials == 0 {
		t.Skip("it only measures; give -pauses 2000 -hashes 40")
	}
	const ms = time.Millisecond
	shard := newBlob(9, 256<<20)
	always, never := func() bool { return true }, func() bool { return false }
	for _, c := range []struct {
		name    string
		conduct func(h *host, lends func() bool)
	}{
		{"a hard disk", func(h *host, _ func() bool) { hardDisk(h, 20*ms, 0.5, 100e6) }},
		{"the same, on a 600 ms line", func(h *host, _ func() bool) { hardDisk(h, 20*ms, 0.5, 100e6); h.trip = 600 * ms }},
		{"a busy disk: 200 ms, 8 MB/s", func(h *host, _ func() bool) { hardDisk(h, 200*ms, 0.8, 8e6) }},
		{"a very busy disk: 800 ms, 2 MB/s", func(h *host, _ func() bool) { hardDisk(h, 800*ms, 0.8, 2e6) }},
		{"stalls of 3 s", func(h *host, _ func() bool) { stalling(h, 3*time.Second); hardDisk(h, 20*ms, 0.5, 100e6) }},
		{"stalls of 20 s", func(h *host, _ func() bool) { stalling(h, 20*time.Second); hardDisk(h, 20*ms, 0.5, 100e6) }},
		{"refuses 2% of reads", func(h *host, _ func() bool) { dropping(h, 0.02, 0) }},
		{"ignores 2% of reads", func(h *host, _ func() bool) { dropping(h, 0.02, time.Minute) }},
		{"ignores 8% of reads", func(h *host, _ func() bool) { dropping(h, 0.08, time.Minute) }},
		{"borrows all", func(h *host, lends func() bool) { lacking(h, 1, 3.9e6, lends) }},
		{"borrows half", func(h *host, lends func() bool) { lacking(h, 0.5, 3.9e6, lends) }},
		{"borrows a tenth", func(h *host, lends func() bool) { lacking(h, 0.1, 3.9e6, lends) }},
		{"borrows 1%", func(h *host, lends func() bool) { lacking(h, 0.01, 3.9e6, lends) }},
		{"borrows all, with 10 Gbit/s", func(h *host, lends func() bool) { lacking(h, 1, 39e6, lends) }},
		{"lacks 1%", func(h *host, _ func() bool) { lacking(h, 0.01, 1, never) }},
		{"lacks 1%, and is silent there", func(h *host, _ func() bool) { lacking(h, 0.01, 1000, always) }},
		{"reads a mirror at 20 Mbit/s", func(h *host, _ func() bool) { lacking(h, 1, 2.5e6, always) }},
		{"reads a mirror at 100 Mbit/s", func(h *host, _ func() bool) { lacking(h, 1, 12.5e6, always) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			count := func(n int, test func(w *world, subject, lender inspect.Copy) inspect.Result) map[inspection.Outcome]int {
				counts := map[inspection.Outcome]int{}
				for range n {
					withWorld(t, func(w *world) {
						h, lender := w.host(), w.host()
						h.shards, h.trip, lender.trip = []*blob{shard}, 50*ms, 50*ms
						c.conduct(h, func() bool {
							return len(lender.Inspections()) == 0 || time.Since(lender.Inspections()[0].Time) >= 4*answerTime
						})
						counts[test(w, h.copyOf(shard), lender.copyOf(film)).Outcome]++
					})
				}
				return counts
			}
			pauses := count(*pauseTrials, func(w *world, subject, lender inspect.Copy) inspect.Result {
				return w.tester.Pause(w.t.Context(), inspect.Pause{Subjects: []inspect.Subject{{Copy: subject}}, Others: []inspect.Copy{lender}})[0]
			})
			hashes := count(*hashTrials, func(w *world, subject, _ inspect.Copy) inspect.Result { return w.tester.Hash(w.t.Context(), subject) })
			fmt.Printf("%-34s pause %v hash %v\n", c.name, pauses, hashes)
		})
	}
}
