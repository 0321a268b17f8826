package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const small = "{auditors: 4, providers: 3, items: 9, epoch: 1m, auditor_groups: {a: 1}, "

func TestShippedScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	real, _ := filepath.Glob("../../../history/scenarios/*.yaml")
	if len(paths) == 0 || len(real) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range append(paths, real...) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for rest, cause := range map[string]string{
		"epoks: 2}":                                              "epoks",
		"params: {speed: 1}}":                                    "speed",
		"provider_groups: {p: 4}}":                               `group "p"`,
		"acts: [{do: explode}]}":                                 "explode",
		"acts: [{do: flood, auditors: b}]}":                      `no group is named "b"`,
		"acts: [{do: kill, auditors: a}]}":                       "needs a time",
		"acts: [{do: kill, auditors: a, from: noon}]}":           "must look like",
		"acts: [{do: drop, providers: all, how: politely}]}":     "politely",
		"acts: [{do: drop, providers: [3]}]}":                    "from 0 to 2",
		"acts: [{do: crash, auditors: a, from: start 1}]}":       "needs real: true",
		"acts: [{do: shut_out, providers: all, auditors: [1]}]}": "not a list",
		"acts: [{do: drop, providers: all, on: 1s}]}":            "comes and goes",
		"acts: [{do: drop, providers: all, on: 1ns, off: 1ns, from: start 1, until: start 9}]}": "comes and goes",
		"real: true}": "clients.think",
		"real: true, clients: {think: 1s}, acts: [{do: slander, auditors: a}]}": "needs real: false",
	} {
		if _, err := Parse([]byte(small + rest)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v, want %q", rest, err, cause)
		}
	}
}

func TestWindowsFollowTheSchedule(t *testing.T) {
	s, err := Parse([]byte(small + "acts: [{do: flood, auditors: a, from: start 2, until: cutoff 2 - 1s}]}"))
	if err != nil {
		t.Fatal(err)
	}
	for second, want := range map[int64]bool{59: false, 60: true, 128: true, 129: false} {
		if got := s.Acts[0].Active(s.Schedule(time.Unix(0, 0)), time.Unix(second, 0)); got != want {
			t.Errorf("active at %d s: %v", second, got)
		}
	}
}

func TestAnActComesAndGoes(t *testing.T) {
	s, err := Parse([]byte(small + "acts: [{do: drop, providers: [0, 2], on: 10s, off: 20s, from: start 2, until: start 3 + 15s}]}"))
	if err != nil {
		t.Fatal(err)
	}
	var edges []float64
	for _, a := range s.Acts {
		edges = append(edges, a.From.Offset.Seconds(), a.Until.Offset.Seconds())
	}
	if want := []float64{0, 10, 30, 40, 60, 70}; !slices.Equal(edges, want) || !s.Acts[2].Providers.Has(2, Rest) || s.Acts[2].Providers.Has(1, Rest) {
		t.Errorf("its spells begin and end at %v, not %v, or have other providers than it lists", edges, want)
	}
}

func TestSlowingStretchesEveryTimeAndKeepsTheWork(t *testing.T) {
	parse := func(text string) *Scenario {
		s, err := Parse([]byte("{auditors: 4, providers: 3, items: 9, " + text))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	got := parse(`epoch: 1m, keep: 1h, network: {round_trip: 1ms, mbit: 9},
		clients: {lookups_per_second: 6, reads_per_second: 3, jobs_per_epoch: 5},
		acts: [{do: slow, providers: all, by: 2s, from: start 2 + 1s, until: cutoff 2 - 3s}]}`)
	want := parse(`epoch: 3m, keep: 3h, network: {round_trip: 3ms, mbit: 3},
		grace: 30s, warmup: 15s, patience: 3m, params: {answer_ms: 15000, job_ms: 360000},
		clients: {lookups_per_second: 2, reads_per_second: 1, jobs_per_epoch: 5},
		acts: [{do: slow, providers: all, by: 6s, from: start 2 + 3s, until: cutoff 2 - 9s}]}`)
	want.Slowdown = 3
	if err := got.SlowDown(3); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	if err := got.SlowDown(0); err == nil {
		t.Error("a factor of 0 was accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(small + "acts: [{do: kill, auditors: a, from: cutoff 1 + 2s}]}"))
	f.Add([]byte(small + "acts: [{do: pause, auditors: [1, 2], on: 1s, off: 2s, from: start 1, until: start 2}]}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil && s.Schedule(time.Unix(0, 0)).SlotLength() <= 0 {
			t.Fatal("accepted a scenario whose slots have no length")
		}
	})
}
