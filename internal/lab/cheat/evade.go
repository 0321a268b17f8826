package cheat

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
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
