package check

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The providers of testdata/simulated, a run of three epochs in which auditor 3 lies.
const dead, shirker, forgetful, slandered, good = 0, 1, 2, 3, 4

// simulated opens that run, with more lines in its logs. By default their time is after the last cutoff.
func simulated(t *testing.T, lines ...string) *History {
	t.Helper()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/simulated")); err != nil {
		t.Fatal(err)
	}
	at := decode(t, load(t, dir)).g.Cutoff(3).Add(time.Second).Format(time.RFC3339Nano)
	var more strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&more, "{\"time\": %q, %s}\n", at, line)
	}
	if err := os.WriteFile(filepath.Join(dir, "more.jsonl"), []byte(more.String()), 0o644); err != nil {
		t.Fatal(err)
	}
	h, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// expectBroken wants a rule of a promise to break, or none at all if the name is empty.
func expectBroken(t *testing.T, h *History, rule string, promise int) {
	t.Helper()
	found := slices.ContainsFunc(h.Judge(), func(r Result) bool { return r.Rule == rule && r.Promise == promise && len(r.Violations) > 0 })
	if rule == "" && broken(h) != nil || rule != "" && !found {
		t.Errorf("%v broke, want %q of promise %d", broken(h), rule, promise)
	}
}

func TestTrueSimulatedRunPasses(t *testing.T) { expectBroken(t, simulated(t), "", 0) }

func TestLoggedBreachesAreFound(t *testing.T) {
	other := strings.Repeat("09", 32)
	for what, c := range map[string]struct {
		rule    string
		promise int
		line    string
	}{
		"a second root signed":   {"one-root", 1, `"kind": "root_signed", "epoch": 1, "hash": "` + other + `"`},
		"a second root final":    {"one-root", 1, `"kind": "final", "epoch": 1, "hash": "` + other + `"`},
		"a client's second root": {"one-root", 1, `"kind": "followed", "epoch": 3, "hash": "` + other + `"`},
		"the witness's":          {"one-root", 1, `"kind": "witnessed", "epoch": 3, "hash": "` + other + `"`},
		"a liar's batch dropped": {"acknowledged-included", 2, `"kind": "receipt_obtained", "who": 3, "epoch": 1, "hash": "` + other + `"`},
		"another root computed":  {"recomputes", 3, `"kind": "witnessed", "epoch": 1, "review": {"recomputed_root": "` + other + `"}`},
		"a client misled":        {"clients-right", 3, `"kind": "misled", "note": "other bytes"`},
		"refusals not reported":  {"bad-providers-fail", 4, `"kind": "refused", "epoch": 2, "provider": 4, "refusals": {"asked": 6, "refused": 3, "slots": 2}`},
		"an older epoch":         {"clients-never-back", 5, `"kind": "followed", "epoch": 1`},
	} {
		t.Run(what, func(t *testing.T) { expectBroken(t, simulated(t, c.line), c.rule, c.promise) })
	}
	expectBroken(t, simulated(t, `"kind": "root_signed", "who": 3, "epoch": 1, "hash": "`+other+`"`), "", 0) // a liar's word is no evidence
}

func (h *History) fail(epoch, provider int, disputed bool) {
	h.row(epoch, provider).Standing, h.row(epoch, provider).Disputed = "failed-rate", disputed
}

func (h *History) forget(drop func(record.Event) bool) {
	h.events = slices.DeleteFunc(h.events, drop)
	h.calls = slices.DeleteFunc(h.calls, func(c call) bool { return drop(record.Event{Command: c.Command}) })
}

func TestDoctoredSimulatedRunsBreak(t *testing.T) {
	unverified := func(e record.Event) bool {
		return e.Command != nil && e.Command.Op == "verify" && e.Command.Args[0] == "3"
	}
	for what, c := range map[string]struct {
		rule    string
		promise int
		doctor  func(*History)
	}{
		"a dropped batch":         {"acknowledged-included", 2, func(h *History) { dropBatches(h.verdicts[1], 0) }},
		"the last not recomputed": {"recomputes", 3, func(h *History) { h.forget(unverified) }},
		"final, and never served": {"recomputes", 3, func(h *History) { h.forget(unverified); delete(h.verdicts, 3) }},
		"a bad one passed":        {"bad-providers-fail", 4, func(h *History) { h.row(2, dead).Standing = "passing" }},
		"another's few reports": {"bad-providers-fail", 4, func(h *History) {
			h.reading(2, good).Reporters, h.row(2, dead).Standing = 1, "passing"
		}},
		"few reports, standing changed": {"bad-providers-fail", 4, func(h *History) {
			h.reading(2, dead).Reporters, h.row(2, dead).Standing, h.row(2, dead).Unverified = 1, "passing", true
		}},
		"few reports, verified": {"bad-providers-fail", 4, func(h *History) { h.reading(2, dead).Reporters = 1 }},
		"a shirker passed": {"shirkers-fail", 4, func(h *History) {
			h.reading(2, shirker).TenPercent, h.row(2, shirker).Standing = false, "passing"
		}},
		"never final": {"in-order", 5, func(h *History) {
			h.forget(func(e record.Event) bool { return e.Said != nil })
			h.script.Survivors, h.run.Epochs = nil, 4
		}},
		"an auditor left behind": {"in-order", 5, func(h *History) {
			h.forget(func(e record.Event) bool { return e.Said != nil && e.Machine == 1 && e.Said.Epoch >= 3 })
		}},
		"a client left behind":  {"clients-keep-verdict", 5, func(h *History) { h.script.Clients++ }},
		"a good one failed":     {"good-providers-pass", 6, func(h *History) { h.fail(2, good, false) }},
		"failed on few reports": {"few-harm-nobody", 6, func(h *History) { h.reading(1, dead).Reporters = 1 }},
		"an intact copy":        {"intact-items-pass", 6, func(h *History) { h.verdicts[2].table.Lost[format.Copy{Item: "00", Provider: good}] = true }},
		"a loser's intact copy": {"intact-items-pass", 6, func(h *History) { h.verdicts[2].table.Lost[format.Copy{Item: "00", Provider: forgetful}] = true }},
		"a right job":           {"right-jobs-pass", 6, func(h *History) { h.row(2, good).BarredUntil = 9 }},
	} {
		t.Run(what, func(t *testing.T) {
			h := simulated(t)
			c.doctor(h)
			expectBroken(t, h, c.rule, c.promise)
		})
	}
}

func breaks(h *History, rule func(*History, *Result)) bool {
	var r Result
	rule(h, &r)
	return len(r.Violations) > 0
}

func TestJudgementMayWaitOnTooFewReports(t *testing.T) {
	h := simulated(t)
	h.reading(1, dead).Reporters, h.row(1, dead).Standing, h.row(1, dead).Unverified = 1, "unproven", true
	if breaks(h, badProvidersFail) {
		t.Error("the last standing, unverified, broke promise 4")
	}
}

func TestSlanderMayOnlyDisputeAndOnlyWhileAuditorsAreMissing(t *testing.T) {
	for what, c := range map[string]struct {
		slotsShort       int // of the ten of one honest auditor
		disputed, breaks bool
	}{
		"disputed, with one missing":       {2, true, false},
		"disputed, with one nearly all in": {1, true, true},
		"disputed, with all made":          {0, true, true},
		"failed outright":                  {2, false, true},
	} {
		events := load(t, newRules) // which has whole batches
		h := decode(t, events)
		h.run.Liars, h.script.Lying = 1, []int{3}
		v := h.verdicts[8]
		v.inputs.Batches = slices.DeleteFunc(v.inputs.Batches, func(b *format.Batch) bool { return b.Seat == 0 && b.Slot < c.slotsShort || b.Seat == 3 })
		if h.fail(8, 0, c.disputed); breaks(h, goodProvidersPass) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}

func TestOnlyLoggedOrUnloggableRefusalsExcuseAFailure(t *testing.T) {
	for line, excused := range map[string]bool{
		`"kind": "refused", "epoch": 2, "provider": 3, "refusals": {"slots": 4}`: true,
		`"kind": "refused", "epoch": 3, "provider": 3, "refusals": {"slots": 1}`: true,
		`"kind": "refused", "epoch": 3, "provider": 3, "refusals": {"slots": 2}`: false,
		`"kind": "refused", "epoch": 2, "provider": 4, "refusals": {"slots": 4}`: false,
	} {
		h := simulated(t, line)
		if h.fail(2, slandered, false); breaks(h, goodProvidersPass) == excused {
			t.Errorf("%s: excused is not %v", line, excused)
		}
	}
}

func TestARestartedFarmExcusesItsOwnProviders(t *testing.T) {
	at := simulated(t).g.Start(3).Add(time.Second).Format(time.RFC3339Nano)
	h := simulated(t, `"kind": "farm_started", "who": 1, "time": "`+at+`"`)
	for p, farm := range h.script.Farms[slandered:] {
		if p += slandered; !h.Good(1)(p) || h.Good(3)(p) != (farm != 1) {
			t.Errorf("provider %d of farm %d is good in epoch 1: %v, and in 3: %v", p, farm, h.Good(1)(p), h.Good(3)(p))
		}
	}
}
