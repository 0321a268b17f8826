package mesh

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Params are the numbers that all auditors must share. The archive changes
// them through the chain of changes.
type Params struct {
	Rules uint64 `json:"rules"` // version of the scoring rules

	AnswerMillis     uint64 `json:"answer_ms"`          // time a provider has to answer
	MinRuns          uint64 `json:"min_runs"`           // runs a provider gets from the whole mesh, at least
	PlacementsPerRun uint64 `json:"placements_per_run"` // a larger provider gets a run from each auditor per this many
	ContestExtra     uint64 `json:"contest_extra"`      // challenges a clean run may add
	BatchProviders   uint64 `json:"batch_providers"`    // providers for whose results a batch has room

	CopyEpochs uint64 `json:"copy_epochs"` // time to copy a new placement

	RerunPercent     uint64 `json:"rerun_percent"`      // share of jobs re-run, by all auditors together
	JobRewardPercent uint64 `json:"job_reward_percent"` // share of rewards paid for jobs
	CheatEpochs      uint64 `json:"cheat_epochs"`       // how long a cheat gets no jobs
	JobMillis        uint64 `json:"job_ms"`
	JobMemoryBytes   uint64 `json:"job_memory_bytes"`
	JobInputBytes    uint64 `json:"job_input_bytes"`
	JobOutputBytes   uint64 `json:"job_output_bytes"`
	JobModuleBytes   uint64 `json:"job_module_bytes"`
}

// param describes one parameter: the one place that gives its default and range.
type param struct {
	field               uint32 // its number in a tagged charter
	name                string
	value               *uint64
	standard, low, high uint64
}

// plainParams is how many parameters a charter had before it had tagged fields. Later ones are 0 in such a charter.
const plainParams = 15

// table lists the parameters. The first plainParams are in their encoded order.
func (p *Params) table() []param {
	return []param{
		{1, "rules", &p.Rules, rules.Newest, 1, 1 << 16},
		{2, "answer_ms", &p.AnswerMillis, 5000, 10, 60_000},
		{3, "min_runs", &p.MinRuns, 300, 1, 10_000},
		{4, "placements_per_run", &p.PlacementsPerRun, 1800, 100, 1 << 40},
		{5, "contest_extra", &p.ContestExtra, 20, 0, 100},
		{6, "batch_providers", &p.BatchProviders, 40_000, 1000, 1 << 22},
		{7, "copy_epochs", &p.CopyEpochs, 24, 0, 1 << 20},
		{8, "rerun_percent", &p.RerunPercent, 10, 1, 100},
		{9, "job_reward_percent", &p.JobRewardPercent, 20, 0, 100},
		{10, "cheat_epochs", &p.CheatEpochs, 24, 1, 1 << 20},
		{11, "job_ms", &p.JobMillis, 120_000, 100, 3_600_000},
		{12, "job_memory_bytes", &p.JobMemoryBytes, 512 << 20, 1 << 20, 4 << 30},
		{13, "job_input_bytes", &p.JobInputBytes, 1 << 30, 1 << 10, 4 << 30},
		{14, "job_output_bytes", &p.JobOutputBytes, 1 << 30, 1 << 10, 1 << 30},
		{15, "job_module_bytes", &p.JobModuleBytes, 8 << 20, 1 << 10, 64 << 20},
	}
}

// DefaultParams returns the parameters that a new mesh starts with.
func DefaultParams() (p Params) {
	for _, f := range p.table() {
		*f.value = f.standard
	}
	return p
}

// HighestParams returns the most that a mesh can set each parameter to.
func HighestParams() (p Params) {
	for _, f := range p.table() {
		*f.value = f.high
	}
	return p
}

// AnswerTime returns the time a provider has to answer a challenge.
func (p Params) AnswerTime() time.Duration { return time.Duration(p.AnswerMillis) * time.Millisecond }

// Set changes the parameter with the given JSON name.
func (p *Params) Set(name string, value uint64) error {
	table := p.table()
	if i := slices.IndexFunc(table, func(f param) bool { return f.name == name }); i >= 0 {
		*table[i].value = value
		return nil
	}
	return fmt.Errorf("no parameter is named %q; there are: %s", name, strings.Join(ParamNames(), ", "))
}

// ParamNames returns the names that Set takes.
func ParamNames() (names []string) {
	for _, f := range new(Params).table() {
		names = append(names, f.name)
	}
	return names
}

// Differences lists the parameters in which p differs from old, as name=value.
func (p Params) Differences(old Params) string {
	var pairs []string
	for i, f := range p.table() {
		if *f.value != *old.table()[i].value {
			pairs = append(pairs, fmt.Sprintf("%s=%d", f.name, *f.value))
		}
	}
	return strings.Join(pairs, " ")
}

// Write appends the parameters to w as a counted list of numbers, as before tagged fields.
func (p Params) Write(w *wire.Writer) {
	table := p.table()[:plainParams]
	w.Count(len(table))
	for _, f := range table {
		w.Uint(*f.value)
	}
}

// ReadParams is the inverse of Params.Write.
func ReadParams(r *wire.Reader) (p Params) {
	table := p.table()[:plainParams]
	if n := r.Uint(); n != uint64(len(table)) {
		r.Failf("%d parameters, and this build knows %d", n, len(table))
	}
	for _, f := range table {
		*f.value = r.Uint()
	}
	return p
}

// Check returns the reason, if any, why p would void a promise under s. A test
// mesh may shorten the time to answer.
func (p Params) Check(s Schedule, test bool) error {
	table := p.table()
	if !p.Tagged() {
		table = table[:plainParams]
	}
	for _, f := range table {
		if *f.value < f.low || *f.value > f.high {
			return fmt.Errorf("parameter %s is %d; it must be from %d to %d", f.name, *f.value, f.low, f.high)
		}
	}
	if least := DefaultParams().AnswerMillis; !test && p.AnswerMillis < least {
		return fmt.Errorf("answer_ms is %d; under %d, good but distant providers would fail", p.AnswerMillis, least)
	}
	if p.AnswerTime() > s.SlotLength() {
		return fmt.Errorf("the time to answer (%v) does not fit in a slot (%v)", p.AnswerTime(), s.SlotLength())
	}
	if p.AnswerTime() >= s.Grace() {
		return fmt.Errorf("the time to answer (%v) must be under the grace before cutoff (%v), or the last slot could not be acknowledged",
			p.AnswerTime(), s.Grace())
	}
	return nil
}
