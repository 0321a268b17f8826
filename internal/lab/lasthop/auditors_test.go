package lasthop

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A fault is what an auditor does from shortly before the cutoff. Until then all are honest.
type fault int

const (
	honest     fault = iota
	silent           // it is frozen, or has lost power
	withholds        // it goes on serving the last verdict
	trickles         // it sends a byte a second
	forges           // it is the first to answer, with a bad signature
	omitsProof       // it is the first to answer, with no proof, and is silent when asked for one
)

// A day says when the auditors have the verdict.
type day struct {
	name   string
	median time.Duration // after the cutoff
	faults []fault       // of just under a third of the auditors, in turn
	// One in slowShare of the honest auditors is up to slowBy later than the rest.
	slowShare int
	slowBy    time.Duration
}

type auditor struct {
	fault     fault
	published time.Duration // after the cutoff
}

// auditors serves one verdict, and then the next.
type auditors struct {
	*publishtest.Mesh
	before, after http.Handler
	byHost        map[string]auditor
	cutoff        time.Time // of the next verdict
	requests      atomic.Int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newAuditors publishes two verdicts. The second's cutoff is at the given time.
func newAuditors(t *testing.T, count, providers int, cutoff time.Time) *auditors {
	founders := meshtest.New(count)
	schedule := &founders.Genesis.Schedule
	schedule.StartMillis += cutoff.Sub(schedule.Cutoff(schedule.First + 1)).Milliseconds()
	founded := catalogtest.Found(t, founders, catalogtest.Providers(providers), nil)
	a := &auditors{Mesh: publishtest.New(t, founded), cutoff: schedule.Cutoff(schedule.First + 1)}
	allPass := publishtest.Epoch{Results: func(_ mesh.AuditorID, _ mesh.Slot, runs int) []batch.Result {
		return slices.Repeat([]batch.Result{batch.Passed}, runs)
	}}
	a.Close(allPass)
	copied, routes := t.TempDir(), http.NewServeMux()
	must(0, os.CopyFS(copied, os.DirFS(a.Root)))
	serve.Routes(routes, must(publish.Open(copied, a.Genesis, 0)), a.Store)
	a.Close(allPass)
	a.before, a.after = routes, a.Handler()
	return a
}

// cast gives each auditor its part, and returns when the median honest one has the verdict.
func (a *auditors) cast(d day) time.Time {
	random, roster := rand.New(rand.NewPCG(1, 0)), a.Genesis.Charter.Roster
	var times []time.Duration
	a.byHost = map[string]auditor{}
	for seat, member := range roster {
		part := auditor{published: d.median + time.Duration(random.NormFloat64()*float64(20*time.Millisecond))}
		if seat < roster.Faulty() && len(d.faults) > 0 {
			part = auditor{d.faults[seat%len(d.faults)], d.median - 60*time.Millisecond}
		} else {
			if seat%d.slowShare == 0 {
				part.published += time.Duration(random.Int64N(int64(d.slowBy)))
			}
			times = append(times, part.published)
		}
		a.byHost[must(url.Parse(member.URL)).Host] = part
	}
	slices.Sort(times)
	return a.cutoff.Add(times[len(times)/2])
}

func (a *auditors) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.requests.Add(1)
	part, query := a.byHost[r.Host], r.URL.Query()
	published := a.cutoff.Add(part.published)
	if part.fault == withholds {
		published = published.Add(time.Hour)
	}
	if query.Get("after") == strconv.FormatUint(uint64(a.Genesis.Schedule.First), 10) {
		wait.For(r.Context(), min(time.Until(published), serve.MaxWait))
		query.Del("after")
		r.URL.RawQuery = query.Encode()
	}
	switch head := a.Published.Announcement().Encoded; {
	case part.fault == silent && time.Since(a.cutoff) > -2*time.Second:
		<-r.Context().Done()
	case time.Now().Before(published):
		a.before.ServeHTTP(w, r)
	case part.fault == honest:
		a.after.ServeHTTP(w, r)
	case r.URL.Path != "/"+layout.Latest:
		<-r.Context().Done()
	case part.fault == trickles:
		for i := 0; i < len(head) && wait.For(r.Context(), time.Second); i++ {
			_, _ = w.Write(head[i : i+1])
			_ = http.NewResponseController(w).Flush()
		}
	case part.fault == forges:
		forged := *a.Published.Latest()
		forged.Certificate.Signature = a.Genesis.Charter.Roster[0].Keys.Possession
		_, _ = w.Write(forged.Encode())
	case part.fault == omitsProof:
		_, _ = w.Write(head)
	}
}
