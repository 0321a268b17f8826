package inspected_test

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stripe returns a pause of n holders, each with a shard of its own.
func (w *world) stripe(k, n int) (hosts []*host, p inspect.Pause) {
	for i := range n {
		h := w.host()
		h.shards = []*blob{newBlob(byte(10+i), 1<<20)}
		hosts, p.Subjects = append(hosts, h), append(p.Subjects, inspect.Subject{Copy: h.copyOf(h.shards[0])})
	}
	p.Need = k
	return hosts, p
}

// decodeFrom lets a host serve only the rows that it can read from k of the lenders.
func (w *world) decodeFrom(h *host, k int, lenders []*host) {
	h.disk = func(_ mesh.ItemID, offset int64, length int) error {
		var got atomic.Int32
		var reads sync.WaitGroup
		for _, l := range lenders {
			reads.Go(func() {
				if _, err := w.client.Impatient().Read(w.t.Context(), io.Discard, l.at, l.shards[0].id, l.shards[0].Size, uint64(offset), uint64(length)); err == nil {
					got.Add(1)
				}
			})
		}
		if reads.Wait(); int(got.Load()) < k {
			return errors.New("too few lenders")
		}
		return nil
	}
}

func TestABorrowerOfAShardNeedsAsManyFriendsAsTheStripeHasDataShards(t *testing.T) {
	const k, n = 4, 12
	for _, c := range []struct {
		friends, answer int
		want            inspection.Outcome
	}{
		{0, 0, inspection.Borrowed},
		{k - 1, http.StatusNoContent, inspection.Borrowed},
		{k - 1, http.StatusForbidden, inspection.Borrowed},
		{k, http.StatusForbidden, inspection.Void},
		{k, http.StatusNoContent, inspection.Passed}, // nobody can see that a holder only says it pauses
	} {
		withWorld(t, func(w *world) {
			hosts, p := w.stripe(k, n)
			w.decodeFrom(hosts[0], k, hosts[1:])
			for _, friend := range hosts[1:][:c.friends] {
				friend.front = func(rw http.ResponseWriter, r *http.Request) bool {
					if r.Method == http.MethodPost {
						rw.WriteHeader(c.answer)
					}
					return r.Method == http.MethodPost
				}
			}
			results := w.tester.Pause(w.t.Context(), p)
			w.expect(results[0], c.want)
			for _, r := range results[1:] {
				if r.Served != r.Asked || r.Outcome != inspection.Passed && r.Outcome != inspection.Void {
					t.Errorf("a holder that keeps its shard got %+v", r)
				}
			}
		})
	}
}
