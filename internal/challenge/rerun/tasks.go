package rerun

import (
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxTasks bounds, for samples and for contested jobs each, the inputs that are being
// fetched or wait on disk to be run.
const maxTasks = 8

// maxRests is how often the pause between the runs of a held job that gives no result is doubled, from two epochs.
const maxRests = 8

// The error of a Task may wrap one of these. Any other accuses no provider, and counts as a try.
var (
	// ErrUnsigned means that the record lacks its client's or its provider's signature.
	ErrUnsigned = errors.New("the job's record is not properly signed")
	// ErrUnproved means that a held job gave another result, and that the key to check its provider's signature is not at hand.
	ErrUnproved = errors.New("the result differs, but its provider's signature cannot be checked")
	// ErrIncomplete means that a fetch has ended with bytes still to come. It is no sign of a fault.
	ErrIncomplete = errors.New("the job's input has not all come yet")
	// ErrRefused means that every holder was asked, and failed by other than slowness.
	ErrRefused = errors.New("no holder served the job's input")
	// ErrOwnTrouble means that this auditor's own machine or network failed the task.
	ErrOwnTrouble = errors.New("the trouble is this auditor's own")
	// ErrNoModule means that no auditor served the job's module.
	ErrNoModule = errors.New("no auditor served the job's module")
	// ErrDropped means that the catalog no longer lists an item that the job mounts, so nobody need keep it.
	ErrDropped = errors.New("the archive has dropped a file of the job")
	// ErrEndless means that the job, with its input on disk, ran out of time, stack or memory, or is no valid module.
	ErrEndless = errors.New("the job gives no result here")
)

// Task is one step of a re-run: a fetch or a run.
type Task struct {
	Record *job.Record
	Fetch  *Fetch // nil for a run
	// Doublings is how often the time for a run is doubled, since earlier ones did not end.
	Doublings int

	entry     *entry
	began     time.Time
	contested bool
	awaited   bool // its time counts against the holders
}

// Fetch asks for more of a job's input, from where the last fetch ended.
type Fetch struct {
	Peers   []mesh.AuditorID // to ask
	Holders bool             // are asked too
	// Probe ends the fetch at its first bytes. That shows whether the holders refuse, at little cost to them.
	Probe bool
	// Held has the input fetched even if the job's module is not to be had, under rules in which providers serve no modules.
	Held bool
	// Turn is the longest that it may take.
	Turn time.Duration
}

// Outcome is what became of a Task. With no error, a fetch has left the whole input on disk.
type Outcome struct {
	Err    error
	Digest job.Digest       // of a run's result
	Givers []mesh.AuditorID // the peers that gave a fetch any bytes, best first
	// Starved says that a fetch brought no byte.
	Starved bool
	// Gone says that the job's provider refused the input as missing or damaged. The host clears it while the archive lists any holder.
	Gone bool
	// ModuleGone says that no auditor served the job's module, and that its provider has signed that it lacks it.
	ModuleGone bool
}

// Next returns a task to begin now, or nil. Give each one's outcome to Finish.
func (m *Machine) Next(now time.Time) *Task {
	if m.now = now; !m.due(m.wake) {
		return nil
	}
	m.wake = now.Add(m.schedule.SlotLength())
	task := m.nextRun()
	if task == nil {
		task = m.nextFetch()
	}
	if task != nil {
		m.wake = time.Time{}
	}
	return task
}

// due reports whether a time has come. One that is far ahead was set before the clock went back.
func (m *Machine) due(at time.Time) bool {
	return !at.After(m.now) || at.Sub(m.now) > 2*m.schedule.SlotLength()
}

// mayBegin reports whether a job is wanted and its time has come. If it has not, Next looks again then.
func (m *Machine) mayBegin(e *entry) bool {
	if !e.sampled && !e.contested() {
		return false
	}
	if !m.due(e.next) && e.next.Before(m.wake) {
		m.wake = e.next
	}
	return m.due(e.next)
}

// stillWanted is a last look at a job before a task begins.
func (m *Machine) stillWanted(e *entry) bool {
	if m.review(e); e.sampled && !m.host.Claimable(&e.record) {
		m.endSample(e)
	}
	return e.sampled || e.contested()
}

func (m *Machine) begin(e *entry, s state) *Task {
	e.state = s
	return &Task{Record: &e.record, Doublings: min(e.endlessRuns, maxTries-1), entry: e, began: m.now, contested: e.contested()}
}

// nextRun runs one job at a time. Contested jobs and samples share the time equally while both
// wait. A claim expires, so no backlog of samples may starve it, and liars must not be able
// to stop the sampling with claims that are slow to check.
func (m *Machine) nextRun() *Task {
	if slices.ContainsFunc(m.queue, func(e *entry) bool { return e.state == running }) {
		return nil
	}
	var contested, sample *entry
	for _, e := range m.queue {
		switch {
		case e.state != ready || !m.mayBegin(e) || !m.stillWanted(e):
		case e.contested() && (contested == nil || contested.doubted && !e.doubted):
			contested = e
		case !e.contested() && sample == nil:
			sample = e
		}
	}
	if contested == nil || sample == nil {
		m.lead = 0
	}
	switch {
	case contested != nil && m.lead <= 0:
		return m.begin(contested, running)
	case sample != nil:
		return m.begin(sample, running)
	}
	return nil
}

// Finish takes the outcome of a task. It goes by the time of the latest call of Next.
func (m *Machine) Finish(t *Task, o Outcome) {
	m.wake = time.Time{}
	switch e := t.entry; {
	case errors.Is(o.Err, ErrUnsigned):
		m.judge(e, unsigned)
	case errors.Is(o.Err, ErrDropped) && e.held != 0: // Nothing else would end its hold.
		m.judge(e, excused)
	case t.Fetch != nil:
		m.finishFetch(t, o)
	default:
		m.finishRun(t, o)
	}
}

func (m *Machine) finishRun(t *Task, o Outcome) {
	took := min(max(m.now.Sub(t.began), 0), m.schedule.EpochLength()) // the clock may have been set meanwhile
	if t.contested {
		m.lead += took
	} else {
		m.lead -= took
	}
	switch e := t.entry; {
	case o.Err == nil && o.Digest == e.record.Result:
		m.judge(e, right)
	case o.Err == nil:
		m.judge(e, wrong)
	case errors.Is(o.Err, ErrOwnTrouble): // as when the input has gone from the disk
		e.state, e.next = lacking, m.now.Add(m.pause())
	case errors.Is(o.Err, ErrUnproved):
		m.judge(e, unproved)
	case errors.Is(o.Err, ErrEndless) && m.slot.Charter.Rules().JudgesEndlessJobs:
		m.noteEndless(e, endless)
	case errors.Is(o.Err, ErrEndless):
		m.noteEndless(e, excused)
	case errors.Is(o.Err, ErrNoModule) && m.slot.Charter.Rules().ProvidersServeModules: // The next fetch asks the provider for it.
		e.state, e.next = lacking, m.now.Add(m.pause())
	case errors.Is(o.Err, ErrNoModule) && e.held != 0 && m.host.Reaching():
		m.noteEndless(e, excused) // The provider has served the input. The module was for the client and the auditors to keep.
	default:
		m.fail(e)
	}
}

// noteEndless counts a try that gave no result, and ends the last with a finding. The tries are
// a slot apart. By the last, the load may have passed, and faster auditors have judged the job.
func (m *Machine) noteEndless(e *entry, last finding) {
	if e.endlessRuns++; e.endlessRuns >= maxTries {
		e.retryIn, e.hadMillis = m.slot.Epoch+2<<min(e.endlessRuns-maxTries, maxRests), m.slot.Charter.Params.JobMillis
		m.judge(e, last)
	} else {
		m.fail(e)
	}
}

// fail takes a task that gave no result. The job is tried again after a slot. Its claims go
// back to the agenda, which doubts their accusers and hands them out again.
func (m *Machine) fail(e *entry) {
	e.state, e.next = lacking, m.now.Add(m.schedule.SlotLength())
	if e.tries++; e.tries >= maxTries {
		m.endSample(e)
	}
	e.claims = slices.DeleteFunc(e.claims, func(c *Claim) bool {
		if !c.voted {
			c.Vote(agenda.NoResult)
		}
		return !c.voted
	})
}
