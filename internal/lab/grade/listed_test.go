package grade

import (
	"math"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Provider 0 is down from 20 s to 120 s.
const oneOutage = `{auditors: 4, providers: 3, items: 9, epoch: 1h, epochs: 1, skip_first_epoch: true, end: start 2 + 200s,
  acts: [{do: drop, providers: [0], from: start 2 + 20s, until: start 2 + 120s}]}`

// measureReads makes ten reads a second. Those for which avoids is true have a bulletin that suspends provider 0, and the others try it first.
func measureReads(avoids func(tenth int) bool) *Group {
	w := world.New(must(scenario.Parse([]byte(oneOutage))), world.Hosts{Providers: []string{"farm"}}, time.Unix(1e9, 0))
	list := bulletin.NewList([]bulletin.Entry{{Provider: 0, Reason: bulletin.Down}, {Provider: 1, Reason: bulletin.Answering}})
	b := bulletin.Bulletin{Head: bulletin.Head{Header: bulletin.Header{List: list.Commitment()}}, List: list}
	h := &history{w, map[string][]record.Entry{record.Posted: {{Bulletin: &record.Bulletin{File: b.Encode()}}}}}
	for tenth := range 2000 {
		began := w.Begins().Add(time.Duration(tenth)*time.Second/10 - time.Millisecond)
		e := record.Entry{Read: &record.Read{Began: began, FirstByte: time.Millisecond, Holders: []mesh.ProviderID{0, 1}, Tried: []mesh.ProviderID{0}}}
		if avoids(tenth) {
			e.Bulletin, e.Read.Tried[0] = new(record.Bulletin), 1
		}
		h.entries[record.Routed] = append(h.entries[record.Routed], e)
	}
	return h.groups(h.routes())[scenario.Rest]
}

func TestTimeListedRunsUntilClientsAvoidTheProvider(t *testing.T) {
	g := measureReads(func(tenth int) bool { return tenth >= 350 && tenth < 1450 })
	if g.Listed.Median != 15 || g.Back.Median != 25 || g.Listed.Unfinished+g.Back.Unfinished != 0 || math.Abs(g.LastFirstTry-14.9) > 1e-6 ||
		g.ThirdOfShare != 30 || g.DowntimeListed != (Share{150, 1000}) || g.SoundListed != (Share{4000, 4000}) {
		t.Errorf("%+v", g)
	}
	if g.Suspended != 1 || g.PerfectSuspended != 1 {
		t.Errorf("it logged no miss, and %d of %d suspended providers count as perfect", g.PerfectSuspended, g.Suspended)
	}
}

func TestAFewClientsThatLagKeepAProviderListed(t *testing.T) {
	g := measureReads(func(tenth int) bool { return tenth >= 350 && (tenth >= 800 || tenth%25 != 0) })
	if g.Listed.Median < 55 || g.Listed.Median > 60 {
		t.Errorf("4%% of reads lagged for 60 s, and it was listed for %v s", g.Listed.Median)
	}
	if g.Back.Unfinished != 1 || g.Back.Median != 80 || g.ThirdOfShare != 0 {
		t.Errorf("it never came back, and the report says %+v", g)
	}
}

func TestAnOutageThatNobodyNoticesCountsWhole(t *testing.T) {
	g := measureReads(func(int) bool { return false })
	if g.Listed.Median != 100 || g.Listed.Unfinished != 1 || g.Back.Count != 0 {
		t.Errorf("%+v", g)
	}
}
