package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// suspend adds a bulletin as if its signature had been verified.
func (h *History) suspend(at time.Time, providers ...int) *format.Bulletin {
	b := &format.Bulletin{Serial: format.Serial{Epoch: 2, Millis: int(at.UnixMilli())}, Charter: h.charter(3), Suspended: providers}
	h.bulletins = append(h.bulletins, b)
	return b
}

func TestEachClauseOfPromise8CanBreak(t *testing.T) {
	now := simulated(t).g.Start(3).Add(time.Second)
	at := func(d time.Duration) string { return now.Add(d).Format(time.RFC3339Nano) }
	missed := func(p int, d time.Duration) string {
		return fmt.Sprintf(`"kind": "missed", "provider": %d, "time": %q`, p, at(d))
	}
	// read takes a second from begins, by the bulletin that is dated so long after now.
	read := func(client int, begins, dated time.Duration, route string) string {
		return fmt.Sprintf(`"kind": "routed", "who": %d, "epoch": 2, "time": %q, "bulletin": {"epoch": 2, "millis": %d}, "read": {"began": %q, %s}`,
			client, at(begins+time.Second), now.Add(dated).UnixMilli(), at(begins), route)
	}
	// Provider 0 has failed, 3 is suspended, and 4 is sound.
	const right = `"holders": [0, 3, 4], "suspended": [3], "tried": [4]`
	cause := missed(slandered, -time.Minute)
	for what, c := range map[string]struct {
		rule  string
		lines []string
	}{
		"a right read": {"", []string{cause, read(0, 0, 0, right)}},
		"a false file": {"valid-files", []string{cause, `"kind": "posted", "bulletin": {"epoch": 2, "file": "AQID"}`}},

		"no miss":               {"sound-never-suspended", nil},
		"another's miss":        {"sound-never-suspended", []string{missed(good, -time.Minute)}},
		"a later miss":          {"sound-never-suspended", []string{missed(slandered, time.Minute)}},
		"a miss 32 minutes ago": {"sound-never-suspended", []string{missed(slandered, -32*time.Minute)}},
		"a miss 29 minutes ago": {"", []string{missed(slandered, -29*time.Minute)}},

		"a failed one first":    {"bulletins-only-reorder", []string{cause, read(0, 0, 0, `"holders": [0, 4], "tried": [0, 4]`)}},
		"a suspended one first": {"bulletins-only-reorder", []string{cause, read(0, 0, 0, `"holders": [3, 4], "suspended": [3], "tried": [3]`)}},
		"no sound holder":       {"", []string{cause, read(0, 0, 0, `"holders": [0, 3], "suspended": [3], "tried": [3]`)}},

		"an entry overlooked": {"clients-read-bulletins", []string{cause, read(0, 0, 0, `"holders": [3, 4], "tried": [4]`)}},
		"an entry made up":    {"clients-read-bulletins", []string{cause, read(0, 0, 0, `"holders": [4], "suspended": [4]`)}},

		"back to an older one": {"bulletins-never-back", []string{cause, read(0, 0, 0, right), read(0, 2*time.Second, -time.Second, right)}},
		"reads that overlap":   {"", []string{cause, read(0, 0, 0, right), read(0, time.Second/2, -time.Second, right)}},
		"another client":       {"", []string{cause, read(0, 0, 0, right), read(1, 2*time.Second, -time.Second, right)}},
		"two new clients":      {"", []string{cause, read(-1, 0, 0, right), read(-1, 2*time.Second, -time.Second, right)}},

		"six minutes old":   {"stale-is-not-used", []string{cause, read(0, 0, -6*time.Minute, right)}},
		"six minutes ahead": {"stale-is-not-used", []string{cause, read(0, 0, 6*time.Minute, right)}},
		"four minutes old":  {"", []string{cause, read(0, 0, -4*time.Minute, right)}},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			h := simulated(t, c.lines...)
			h.suspend(now, slandered)
			if got := broken(h); c.rule == "" && got != nil || c.rule != "" && !slices.Equal(got, []string{c.rule}) {
				t.Errorf("%v broke, want %q", got, c.rule)
			}
		})
	}
}

// got adds a get that printed a bulletin, dated so long after the command.
func (h *History) got(at time.Time, dated time.Duration, entries string) {
	output := fmt.Sprintf(`{"epoch": 2, "bulletin": {"epoch": 2, "time": %q, "entries": [%s]}}`, at.Add(dated).Format(time.RFC3339Nano), entries)
	c := call{Command: &record.Command{Op: "get", Began: at}, ended: at}
	if err := json.Unmarshal([]byte(output), &c.answer); err != nil {
		panic(err)
	}
	h.addRouteOf(c)
}

var ofBulletins = []doctoring{
	{"bulletins-follow-terms", "another roster", func(h *History) { h.suspend(h.g.Start(3)).Charter = new(format.Charter) }},
	{"sound-never-suspended", "before any refusal", func(h *History) { h.suspend(h.g.Start(1).Add(-time.Hour), 0) }},
	{"bulletins-only-reorder", "a failed one first", func(h *History) {
		h.fail(2, 0, false)
		h.routes = []route{{Route: &record.Route{Epoch: 2, Holders: []int{0, 1, 2, 3}, Tried: []int{0}}}}
	}},
	{"clients-read-bulletins", "an entry made up", func(h *History) {
		h.suspend(h.g.Start(3))
		h.got(h.g.Start(3), 0, `{"provider": 1, "reason": "down"}`)
	}},
	{"bulletins-never-back", "an older one", func(h *History) {
		h.got(h.g.Start(3), 0, "")
		h.got(h.g.Start(3).Add(time.Second), -time.Minute, "")
	}},
	{"stale-is-not-used", "an hour old", func(h *History) { h.got(h.g.Start(3), -time.Hour, "") }},
}

func TestAFarmInTroubleExcusesOnlyItsOwnSuspensions(t *testing.T) {
	start := simulated(t).g.Start(2)
	sample := func(after, stall time.Duration) string {
		return fmt.Sprintf(`"kind": "sampled", "note": "farm-1", "who": 1, "time": %q, "load": {"over_ns": %d, "stall_ns": %d}`,
			start.Add(after).Format(time.RFC3339Nano), time.Minute, stall)
	}
	for what, c := range map[string]struct {
		excuses bool
		lines   []string
	}{
		"well":       {false, []string{sample(0, 0), sample(time.Minute, 0)}},
		"stalled":    {true, []string{sample(0, 0), sample(time.Minute, 20*time.Second)}},
		"down":       {true, []string{sample(0, 0), sample(2*time.Minute, 0)}},
		"gone":       {true, []string{sample(0, 0)}},
		"overflowed": {true, []string{`"kind": "overflowed", "note": "farm-1", "who": 1, "time": "` + start.Format(time.RFC3339Nano) + `"`}},
	} {
		h := simulated(t, c.lines...)
		for p, farm := range h.script.Farms {
			h.bulletins = nil
			h.suspend(start.Add(10*time.Second), p)
			if excused := c.excuses && farm == 1; breaks(h, soundNeverSuspended) == excused {
				t.Errorf("farm 1 is %s: for provider %d of farm %d, excused is not %v", what, p, farm, excused)
			}
		}
	}
}

func TestARealProviderMayBeSuspendedOnlyAfterARefusal(t *testing.T) {
	h := decode(t, load(t, newRules))
	h.forget(func(e record.Event) bool { return e.Pulse != nil || e.Fault != nil })
	h.suspend(h.g.Start(3), 0)
	for _, refused := range []int{0, 1} {
		h.eachAnswers(func(a *record.Answers) { a.Refused, a.Slow = refused, 0 })
		if breaks(h, soundNeverSuspended) != (refused == 0) {
			t.Errorf("with %d refusals, broken is not %v", refused, refused == 0)
		}
	}
}
