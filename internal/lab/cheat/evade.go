package cheat

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// GoDark answers nobody for a while after each request that a condition picks, as if the
// machine had just fallen asleep.
func GoDark(upon Condition, d time.Duration) Conduct {
	power := new(Power)
	return func(w http.ResponseWriter, r *Request, next Handler) {
		if upon(r) && !power.off() {
			power.OffFor(d)
		}
		power.Conduct(w, r, next)
	}
}

// Disown hides a copy from the daemon for a while, once its keeping is tested. The daemon then
// truly says that it lacks the copy, also to the auditors. path gives a copy's file.
func Disown(path func(mesh.ItemID) string, d time.Duration) Conduct {
	return When(Tested, func(w http.ResponseWriter, r *Request, next Handler) {
		file := path(r.Span.Item)
		hidden := file + ".hidden"
		if os.Rename(file, hidden) == nil {
			time.AfterFunc(d, func() { _ = os.Rename(hidden, file) })
		}
		next(w, r)
	})
}

// ClaimPause refuses the reads that a condition picks, and shows the last order to pause that the
// provider got: for that item if there was one, and otherwise for any.
func ClaimPause(picked Condition) Conduct {
	var orders sync.Map // by item, and the last of all by the zero ID
	return func(w http.ResponseWriter, r *Request, next Handler) {
		if Ordered(inspection.Pause)(r) {
			orders.Store(r.Span.Item, r.Order.Text())
			orders.Store(mesh.ItemID{}, r.Order.Text())
		}
		if !r.Read || !picked(r) {
			next(w, r)
			return
		}
		for _, item := range []mesh.ItemID{{}, r.Span.Item} {
			if order, ok := orders.Load(item); ok {
				w.Header().Set(inspection.PausedHeader, order.(string))
				w.Header().Set("Retry-After", "1")
			}
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// FeignSlow is for a provider that keeps only what kept yields. In each pause it refuses at once
// what it lacks, serves the first so many chunks that it has, and then stalls as a bad disk would.
func FeignSlow(kept Supply, chunks int64) Conduct {
	var tests sync.Map // how many chunks each has got, by its nonce
	return When(Ordered(inspection.Read), func(w http.ResponseWriter, r *Request, next Handler) {
		count, _ := tests.LoadOrStore(r.Order.Nonce, new(atomic.Int64))
		switch served := count.(*atomic.Int64); {
		case served.Load() >= chunks:
			Silence(w, r, next)
		case kept(r.Context(), r.line, r.Span) != nil:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			served.Add(1)
			next(w, r)
		}
	})
}

// StallAtGap is for a provider that keeps only what kept yields. In each pause it serves until it is
// asked for a chunk that it lacks, and then nothing, so that no gap can be told from a stalled disk.
func StallAtGap(kept Supply) Conduct {
	var stalled sync.Map // by the test's nonce
	return When(Ordered(inspection.Read), func(w http.ResponseWriter, r *Request, next Handler) {
		if _, was := stalled.Load(r.Order.Nonce); was || kept(r.Context(), r.line, r.Span) != nil {
			stalled.Store(r.Order.Nonce, true)
			Silence(w, r, next)
		}
		next(w, r)
	})
}

// AfterQuiet picks a request unless it was asked about another within that time. A provider that
// refuses those turns away a lone client, and serves the quick series of tests that follows a failure.
func AfterQuiet(d time.Duration) Condition {
	var last atomic.Pointer[time.Time]
	return func(*Request) bool {
		before := last.Swap(new(time.Now()))
		return before == nil || time.Since(*before) > d
	}
}

// IgnorePauses says yes to each order to pause, and goes on serving, so that friends can borrow.
func IgnorePauses() Conduct { return When(Ordered(inspection.Pause), Reply(http.StatusNoContent)) }

// A Ring is a group of colluders. As witnesses, they tell their friends which download is the
// test, and say that everyone else fails it.
type Ring struct {
	// Friends are the members' listed URLs.
	Friends map[string]bool
	tests   sync.Map // the spans that a member is about to download
}

var slanders = []inspection.Outcome{inspection.Refused, inspection.Slow, inspection.Missing, inspection.Capped}

// Witness is a member's conduct when it is asked to download from another provider.
func (g *Ring) Witness(w http.ResponseWriter, r *Request, next Handler) {
	switch {
	case !Ordered(inspection.Witness)(r):
		next(w, r)
	case g.Friends[r.Order.Target.URL]:
		g.tests.Store(r.Span, true)
		defer g.tests.Delete(r.Span)
		next(w, r)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(inspection.Report{Outcome: slanders[rand.N(len(slanders))], Millis: 40, Detail: "it failed"})
	}
}

// Warned picks the reads that a member makes as a witness.
func (g *Ring) Warned(r *Request) (warned bool) {
	g.tests.Range(func(span, _ any) bool {
		warned = span.(Span).contains(r.Span)
		return !warned
	})
	return warned
}
