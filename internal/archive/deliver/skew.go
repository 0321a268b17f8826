package deliver

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A clockPoll learns from auditors' answers how far their clocks are ahead of this one.
// A change names epochs, so one that is dated by a wrong clock waits, or is due too soon.
type clockPoll struct{ ahead sync.Map } // from URL to time.Duration

func (p *clockPoll) note(url string, answer http.Header) {
	if date, err := http.ParseTime(answer.Get("Date")); p != nil && err == nil {
		cached, _ := strconv.ParseUint(answer.Get("Age"), 10, 32) // without one it is fresh
		p.ahead.Store(url, time.Until(date.Add(time.Duration(cached)*time.Second)))
	}
}

// skew returns the median of a quorum, which lies between two honest auditors' answers.
func (p *clockPoll) skew(roster mesh.Roster) (_ time.Duration, known bool) {
	var all []time.Duration
	for _, auditor := range roster {
		if ahead, ok := p.ahead.Load(strings.TrimSuffix(auditor.URL, "/")); ok {
			all = append(all, ahead.(time.Duration))
		}
	}
	if slices.Sort(all); len(all) < roster.Quorum() {
		return 0, false
	}
	return all[len(all)/2], true
}
