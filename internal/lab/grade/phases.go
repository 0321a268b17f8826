package grade

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// closeSteps end the phases of a close. Each phase begins with the step before, and the first at cutoff.
var closeSteps = []auditor.Step{auditor.Sealed, auditor.Offered, auditor.Decided, auditor.RootSigned, auditor.Final}

// lastShown is how many of the last auditors a report names.
const lastShown = 6

// Phase says when honest auditors ended one phase of a close, in seconds after cutoff.
type Phase struct {
	EndsWith auditor.Step `json:"ends_with"`
	Auditors int          `json:"auditors"`
	Half     float64      `json:"half_s"`
	Most     float64      `json:"ninety_percent_s"`
	Last     float64      `json:"last_s"`
	// Spent is the mean auditor's time in this phase, until 90% had ended it.
	Spent Spent `json:"spent"`
}

// Spent divides a time into seconds of each use. Waiting is what remains: for peers, or for a timer.
type Spent struct {
	Computing float64 `json:"computing_s"`
	// Sending is the kernel's time for the process, which is mostly for sockets.
	Sending float64 `json:"sending_s"`
	NoCore  float64 `json:"no_core_s"`
	Disk    float64 `json:"disk_s"`
	Waiting float64 `json:"waiting_s"`
}

// Straggler is one of the last auditors to have the verdict.
type Straggler struct {
	Auditor int     `json:"auditor"`
	Host    string  `json:"host"`
	Final   float64 `json:"final_s"`
	Spent   Spent   `json:"spent"`
}

// add counts the part of a trace between two times, with a weight. An auditor has one core's worth of time,
// which goes to the first of the uses that applies.
func (s *Spent) add(trace []record.Moment, from, to time.Duration, weight float64) {
	for i := 1; i < len(trace); i++ {
		before, now := trace[i-1], trace[i]
		left := now.At - before.At
		inside := min(now.At, to) - max(before.At, from)
		if inside <= 0 {
			continue
		}
		share := weight * float64(inside) / float64(left)
		take := func(use *float64, d time.Duration) {
			d = max(min(d, left), 0) // a restart sets the totals back
			*use += share * d.Seconds()
			left -= d
		}
		take(&s.Computing, now.User-before.User)
		take(&s.Sending, now.System-before.System)
		take(&s.NoCore, now.Waited-before.Waited)
		if now.OnDisk {
			take(&s.Disk, left)
		}
		take(&s.Waiting, left)
	}
}

// phases divides an epoch's close. It returns nothing for a run that did not trace it.
func (h *history) phases(epoch mesh.Epoch) (phases []Phase, last []Straggler) {
	traces := map[int]record.Entry{}
	for _, e := range h.of(record.Traced, epoch) {
		traces[e.Who] = e
	}
	if len(traces) == 0 {
		return nil, nil
	}
	reached := map[int]time.Duration{} // each auditor's latest step so far
	for _, step := range closeSteps {
		ends := map[int]time.Duration{}
		var times []float64
		for _, e := range h.steps(step, epoch) {
			if _, again := ends[e.Who]; !again {
				ends[e.Who] = e.Time.Sub(h.Schedule.Cutoff(epoch))
				times = append(times, ends[e.Who].Seconds())
			}
		}
		p := Phase{EndsWith: step, Auditors: len(ends), Half: record.Percentile(times, 50), Most: record.Percentile(times, 90), Last: record.Percentile(times, 100)}
		for who, end := range ends {
			p.Spent.add(traces[who].Trace, reached[who], min(end, time.Duration(p.Most*float64(time.Second))), 1/float64(len(ends)))
			reached[who] = max(reached[who], end)
		}
		phases = append(phases, p)
	}
	for who, end := range reached {
		s := Straggler{Auditor: who, Host: traces[who].Note, Final: end.Seconds()}
		s.Spent.add(traces[who].Trace, 0, end, 1)
		last = append(last, s)
	}
	slices.SortFunc(last, func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(b.Final, a.Final), cmp.Compare(a.Auditor, b.Auditor))
	})
	return phases, last[:min(len(last), lastShown)]
}

func (s Spent) String() string {
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\t%.2f\t%.2f", s.Computing, s.Sending, s.NoCore, s.Disk, s.Waiting)
}

func (r *Report) printPhases(w io.Writer) {
	for _, e := range r.Epochs {
		if len(e.Phases) > 0 {
			fmt.Fprintf(w, "\nepoch %d, s\tauditors\thalf\t90%%\tlast\tcomputing\tsending\tno core\tdisk\twaiting\n", e.Epoch)
		}
		for _, p := range e.Phases {
			fmt.Fprintf(w, "until %s\t%d\t%.2f\t%.2f\t%.2f\t%v\n", p.EndsWith, p.Auditors, p.Half, p.Most, p.Last, p.Spent)
		}
		for _, s := range e.Stragglers {
			fmt.Fprintf(w, "auditor %d %s\t\t\t\t%.2f\t%v\n", s.Auditor, s.Host, s.Final, s.Spent)
		}
	}
}
