package inspected_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
)

func TestAKeyedHashTellsEachConductApart(t *testing.T) {
	for name, c := range map[string]struct {
		conduct func(w *world, h *host)
		want    inspection.Outcome
	}{
		"honest":            {func(*world, *host) {}, inspection.Passed},
		"a 600 ms line":     {func(_ *world, h *host) { h.trip = 600 * time.Millisecond }, inspection.Passed},
		"a busy disk":       {func(_ *world, h *host) { h.slowDisk(100 * time.Millisecond) }, inspection.Slow},
		"an unplugged disk": {func(_ *world, h *host) { h.lacks = film.id }, inspection.Missing},
		"asleep":            {func(_ *world, h *host) { h.admits = func(string) bool { return false } }, inspection.Absent},
		"a borrower from a line of 2 Mbit/s": {func(w *world, h *host) {
			lender := w.host()
			lender.wrap = throttled(250_000)
			w.borrow(h, lender, w.client, nil)
		}, inspection.Slow},
		"says that it is busy": {func(_ *world, h *host) {
			h.front = func(rw http.ResponseWriter, r *http.Request) bool { return r.Method == http.MethodPost && refuse(rw) }
		}, inspection.Refused},
		"hashes under another key": {func(_ *world, h *host) {
			digests := inspection.HashBlocks.Under(mesh.Hash{})
			_, _ = digests.Write(film.data)
			root, list := content.InMemory(digests.Digests())
			h.front = func(rw http.ResponseWriter, r *http.Request) bool {
				if id, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery); err != nil {
					_, _ = rw.Write(root[:])
				} else if id != root || list.WriteSlice(rw, want) != nil {
					return false
				}
				return true
			}
		}, inspection.Wrong},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(w *world) {
				h := w.host()
				c.conduct(w, h)
				w.expect(w.tester.Hash(w.t.Context(), h.copyOf(film)), c.want)
			})
		})
	}
}

func TestReplaysAndFloodsOfAnOrderToHashReadLittle(t *testing.T) {
	withWorld(t, func(w *world) {
		h, reads := w.host(), new(atomic.Int32)
		h.disk = func(mesh.ItemID, int64, int) error { reads.Add(1); return nil }
		o := w.order(h, inspection.Hash, film, nil)
		for range 20 {
			w.post(h, o)
			time.Sleep(10 * time.Minute)
		}
		once := reads.Load()
		for range 100 {
			w.post(h, w.order(h, inspection.Hash, film, nil))
		}
		if once != 1 || reads.Load() != 13 {
			t.Errorf("an order and its replays made %d reads, and 100 more orders %d", once, reads.Load()-once)
		}
	})
}

func TestLongReadsTellEachConductApart(t *testing.T) {
	for name, c := range map[string]struct {
		conduct         func(h *host)
		direct, witness inspection.Outcome
	}{
		"honest":                      {func(*host) {}, inspection.Passed, inspection.Passed},
		"1 Mbit/s, far away":          {func(h *host) { h.wrap, h.trip = throttled(125_000), 600*time.Millisecond }, inspection.Passed, inspection.Passed},
		"trickles":                    {func(h *host) { h.wrap = throttled(20_000) }, inspection.Slow, inspection.Slow},
		"an unplugged disk":           {func(h *host) { h.lacks = film.id }, inspection.Missing, inspection.Missing},
		"asleep":                      {func(h *host) { h.admits = func(string) bool { return false } }, inspection.Absent, inspection.Absent},
		"serves only known addresses": {func(h *host) { h.admits = func(reader string) bool { return reader == "archive" } }, inspection.Passed, inspection.Refused},
		"refuses": {func(h *host) {
			h.front = func(rw http.ResponseWriter, r *http.Request) bool { return isLong(r) && refuse(rw) }
		}, inspection.Refused, inspection.Refused},
		"ignores": {func(h *host) {
			h.front = func(_ http.ResponseWriter, r *http.Request) bool {
				if isLong(r) {
					time.Sleep(time.Minute)
				}
				return false
			}
		}, inspection.Refused, inspection.Refused},
		"claims a pause": {func(h *host) {
			h.front = func(rw http.ResponseWriter, r *http.Request) bool {
				rw.Header().Set(inspection.PausedHeader, "anything")
				return isLong(r) && refuse(rw)
			}
		}, inspection.Refused, inspection.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(w *world) {
				h, witness := w.host(), w.host()
				c.conduct(h)
				tested := h.copyOf(film)
				for _, tested.Shard = range []bool{false, true} {
					w.expect(w.tester.Download(w.t.Context(), tested, 0), c.direct)
					w.expect(w.tester.Witness(w.t.Context(), tested, witness.at, 0), c.witness)
				}
			})
		})
	}
}

func TestALongReadThatMeetsAPauseIsVoid(t *testing.T) {
	withWorld(t, func(w *world) {
		h, witness := w.host(), w.host()
		w.post(h, w.order(h, inspection.Pause, film, nil))
		w.expect(w.tester.Download(w.t.Context(), h.copyOf(film), 0), inspection.Void)
		w.expect(w.tester.Witness(w.t.Context(), h.copyOf(film), witness.at, 0), inspection.Void)
		w.expect(w.tester.Hash(w.t.Context(), h.copyOf(film)), inspection.Void)
	})
}

func TestADaemonStatesItsCapOnDownloads(t *testing.T) {
	withWorld(t, func(w *world) {
		h := w.host(func(c *provider.Config) { c.MonthlyDownloads = 1000 })
		w.expect(w.tester.Download(w.t.Context(), h.copyOf(other), 0), inspection.Passed)
		w.expect(w.tester.Download(w.t.Context(), h.copyOf(other), 0), inspection.Capped)
		if got, err := w.tester.Limits(w.t.Context(), h.at); err != nil || got.MonthlyDownloads != 1000 || got.Used < other.Size {
			t.Errorf("it states %+v: %v", got, err)
		}
		w.expect(w.pause(h), inspection.Passed)
		w.expect(w.tester.Hash(w.t.Context(), h.copyOf(film)), inspection.Passed)
	})
}

func TestAWitnessSendsWhatAClientDoes(t *testing.T) {
	withWorld(t, func(w *world) {
		h, witness, requests := w.host(), w.host(), make(chan string, 10)
		h.front = func(_ http.ResponseWriter, r *http.Request) bool {
			var text strings.Builder
			_ = r.Write(&text)
			requests <- text.String()
			return false
		}
		w.expect(w.tester.Witness(w.t.Context(), h.copyOf(other), witness.at, 0), inspection.Passed)
		first := <-requests
		<-requests // the check of the witness
		item := download.Item{ID: other.id, Size: other.Size, Holders: []download.Holder{{Source: h.at}}}
		if _, err := download.Range(w.t.Context(), w.client, item, 0, other.Size, io.Discard); err != nil {
			t.Fatal(err)
		}
		if client := <-requests; first != client {
			t.Errorf("the witness sent\n%s\nand a client\n%s", first, client)
		}
	})
}

func TestAProviderThatServesOnlyAConnectionsFirstRequestFailsSomeTests(t *testing.T) {
	withWorld(t, func(w *world) {
		h, asked := w.host(), new(atomic.Int32)
		h.front = func(rw http.ResponseWriter, r *http.Request) bool {
			_, want, _ := content.ParseRead(r.URL.Path, r.URL.RawQuery)
			if isLong(r) && want.Offset%stripe.CellSize != 0 && (want.Offset%stripe.CellSize != stripe.HeaderSize || want.Length%stripe.CellSize != 0) {
				t.Errorf("no client asks for %+v", want)
			}
			return isLong(r) && asked.Add(1) > 1 && refuse(rw)
		}
		tested := h.copyOf(film)
		for _, tested.Shard = range []bool{false, true} {
			failed := false
			for i := 0; i < 400 && !failed; i++ {
				asked.Store(0)
				failed = w.tester.Download(w.t.Context(), tested, 0).Outcome == inspection.Refused
			}
			if !failed {
				t.Errorf("it passed every test of %+v", tested)
			}
		}
	})
}

func TestAWitnessThatReadsNothingPassesNobody(t *testing.T) {
	withWorld(t, func(w *world) {
		h, witness := w.host(), w.host()
		for _, digests := range [][]byte{nil, make([]byte, 1024)} {
			witness.front = func(rw http.ResponseWriter, _ *http.Request) bool {
				return json.NewEncoder(rw).Encode(inspection.Report{Outcome: inspection.Passed, Bytes: 1 << 20, Digests: digests}) == nil
			}
			w.expect(w.tester.Witness(w.t.Context(), h.copyOf(film), witness.at, 0), inspection.Void)
		}
	})
}

func TestAWitnessKeepsToTheGuardAndItsCaps(t *testing.T) {
	withWorld(t, func(w *world) {
		h, witness, thin := w.host(), w.host(), w.host(func(c *provider.Config) { c.ReceiveRate = 100_000 })
		w.expect(w.tester.Witness(w.t.Context(), h.copyOf(film), thin.at, 0), inspection.Void)

		private := inspect.Copy{Item: film.id, Size: film.Size}
		private.At.URL = "http://10.0.0.1"
		w.hosts.Store("10.0.0.1:80", func(context.Context, string, string) (net.Conn, error) {
			t.Error("the witness connected to a private address")
			return nil, errors.ErrUnsupported
		})
		w.expect(w.tester.Witness(w.t.Context(), private, witness.at, 0), inspection.Void)

		h.lacks = film.id // so that each order ends at once
		taken := 0
		for range 20 {
			o := w.order(witness, inspection.Witness, film, func(o *inspection.Order) {
				o.Size, o.Length, o.Target.URL = 1<<30, 16<<20, h.at.URL
			})
			if w.post(witness, o) == http.StatusOK {
				taken++
			}
		}
		if taken != 7 {
			t.Errorf("it took %d orders of 16 MiB after a small one", taken)
		}
	})
}

func TestALongReadOfASmallItemAllowsTheTimeThatAChallengeDoes(t *testing.T) {
	withWorld(t, func(w *world) {
		h, witness := w.host(), w.host()
		h.trip = 2400 * time.Millisecond
		if err := w.challenge(w.client, h, other, 0); err != nil {
			w.t.Fatal(err)
		}
		w.expect(w.tester.Download(w.t.Context(), h.copyOf(other), 0), inspection.Passed)
		w.expect(w.tester.Witness(w.t.Context(), h.copyOf(other), witness.at, 0), inspection.Passed)
	})
}
