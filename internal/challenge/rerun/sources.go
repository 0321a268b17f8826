package rerun

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file rations the holders' uplink.
//
// Each provider's jobs wait in three lines: held, claimed and sampled. Only the first of a line
// is fetched from the holders. Auditors order the first two lines alike, and only a few of them
// fetch from the holders. All ask their peers, so an input that reaches one honest auditor reaches all.
//
// An input is unserved if its holders refuse it, or keep it or the claims behind it waiting for too long.
// It stays first until the verdict, which holds it. While a provider's pay is held, auditors confirm no more
// such claims, and the verdicts draw the jobs that it must show. Its other lines mostly stand still
// until those have come. See journal/decisions/job-pay-waits.md.

const (
	// peersAsked is how many peers one fetch asks. They are chosen at random, so the auditors
	// that have an input multiply by about this much in each round, and none is swamped.
	peersAsked = 8
	// roundsPerSlot is how often, on average, an input that has not come is asked for.
	roundsPerSlot = 4
	// slowUplink is the bytes a second that a holder is expected to have at least.
	slowUplink = 256 << 10
	// patiencePercent of an epoch is how long an input may take. A sample's wait and the voters' wait then
	// fit into one epoch. Under rules 4 a hold can cost an honest provider its pay, so auditors wait longer.
	patiencePercent       = 20
	rules4PatiencePercent = 80
	// One in openEpochs, at random, lets other jobs be fetched while a provider's pay is held.
	openEpochs = 4
	// staleEpochs is how old a hold is when its input is no longer expected soon.
	staleEpochs = 24
	// probesPerRound is about how many auditors probe the holders of an input in a round.
	probesPerRound = 32
	// longestRest is for how many turns, at most, a starved fetcher leaves the holders alone.
	longestRest = 16
)

// progress is how the fetching of a job's input stands.
type progress struct {
	waited    time.Duration // as the first of a line
	queued    time.Duration // anywhere in the line of claimed jobs
	lastRound time.Time     // when the last fetch ended, if its time counted
	fetcher   bool          // this auditor has asked the holders for all of it
	probed    bool
	unserved  bool
	gone      batch.JobPart    // as the last fetch from the holders found, or 0
	listedIn  mesh.Epoch       // the last epoch in which a batch said so
	givers    []mesh.AuditorID // of the last fetch

	restTurns int       // bounds the next rest
	restUntil time.Time // before which the holders are not asked
	wonTurns  int       // left, in which a fetcher that was starved does not rest
}

type lineKind uint8

const (
	heldLine lineKind = iota
	claimedLine
	sampledLine
)

type line struct {
	provider mesh.ProviderID
	kind     lineKind
}

func (e *entry) line() line {
	switch {
	case e.held != 0:
		return line{e.record.Provider, heldLine}
	case len(e.claims) > 0:
		return line{e.record.Provider, claimedLine}
	}
	return line{e.record.Provider, sampledLine}
}

// fetches names what a job's fetch is for: its input, or its manifest if it has none. So jobs with no input do not all wait for each other.
func (e *entry) fetches() mesh.ItemID {
	if e.record.HasInput() {
		return e.record.Input
	}
	return mesh.ItemID(e.record.Module)
}

// compare orders two jobs of one line. Of equal samples, the older goes first.
func (m *Machine) compare(a, b *entry) int {
	switch a.line().kind {
	case heldLine:
		return cmp.Or(cmp.Compare(a.held, b.held), bytes.Compare(a.key[:], b.key[:]))
	case claimedLine:
		if order := cmp.Or(last(a.doubted, b.doubted), cmp.Compare(m.rank(a), m.rank(b))); order != 0 {
			return order
		}
		return cmp.Or(a.firstClaim().Compare(b.firstClaim()), bytes.Compare(a.key[:], b.key[:]))
	}
	return cmp.Or(last(a.state != fetching, b.state != fetching), last(!a.urgent, !b.urgent), cmp.Compare(a.tries, b.tries))
}

// last orders true after false.
func last(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (e *entry) firstClaim() batch.Origin {
	return slices.MinFunc(e.claims, func(a, b *Claim) int { return a.Origin.Compare(b.Origin) }).Origin
}

// rank puts the jobs that were claimed before the latest verdict first, in an order that the verdict
// draws. Otherwise liars could keep right jobs at the front, for a cheat to serve slowly.
func (m *Machine) rank(e *entry) uint64 {
	if e.firstClaim().Epoch > m.slot.Final {
		return math.MaxUint64
	}
	return rand.NewPCG(m.slot.Beacon, binary.BigEndian.Uint64(e.key[:])).Uint64()
}

// lines is a look at the queue.
type lines struct {
	first map[line]*entry
	// reserved has the inputs that are being fetched, as true, and those of the first contested jobs.
	// A job that is not first in its line leaves all of these alone.
	reserved map[mesh.ItemID]bool
	tasks    map[bool]int  // that are under way or ready, by whether their jobs are contested
	slow     time.Duration // a claimed input that has taken longer goes before samples
	due      []*entry      // longest due first
}

func (m *Machine) lines() *lines {
	ls := &lines{first: map[line]*entry{}, reserved: map[mesh.ItemID]bool{}, tasks: map[bool]int{}, slow: m.schedule.EpochLength() * patiencePercent / 100}
	for _, e := range m.queue {
		if e.state == fetching {
			ls.reserved[e.fetches()] = true
		}
		if e.state == judged || !e.sampled && !e.contested() {
			continue
		}
		if e.state != lacking {
			ls.tasks[e.contested()]++
		} else if m.mayBegin(e) {
			ls.due = append(ls.due, e)
		}
		if head := ls.first[e.line()]; e.state <= fetching && (head == nil || m.compare(e, head) < 0) {
			ls.first[e.line()] = e
		}
	}
	maps.DeleteFunc(ls.first, func(l line, head *entry) bool {
		return l.kind != heldLine && m.savesUplink(ls, l.provider) && (!m.isOpen(l.provider) || m.onlyCalledUnserved(head))
	})
	for _, e := range ls.first {
		if _, taken := ls.reserved[e.fetches()]; e.contested() && !taken {
			ls.reserved[e.fetches()] = false
		}
	}
	slices.SortStableFunc(ls.due, func(a, b *entry) int {
		return cmp.Or(last(m.unpromising(a), m.unpromising(b)), a.next.Compare(b.next))
	})
	return ls
}

// unpromising reports whether a job's fetches go after all others. Holds on inputs
// that never come pile up, and must not delay the claims about other providers.
func (m *Machine) unpromising(e *entry) bool {
	return e.contested() && e.doubted || e.held != 0 && m.slot.Epoch > e.held+staleEpochs
}

// savesUplink reports whether a provider's uplink is kept for its held jobs.
func (m *Machine) savesUplink(ls *lines, p mesh.ProviderID) bool {
	if m.holdsAwaitReruns() {
		return ls.first[line{p, heldLine}] != nil
	}
	return m.host.PayWaits(p) // so that holds end faster than they begin
}

// onlyCalledUnserved reports whether all claims about a job are of a kind that is not confirmed while pay is held.
// Many auditors would fetch its input at once, and starve the held one.
func (m *Machine) onlyCalledUnserved(e *entry) bool {
	return m.holdsAwaitReruns() && e.claimed(batch.Unserved) && !e.claimed(batch.WrongJob) && !e.claimed(batch.RightJob)
}

func (m *Machine) holdsAwaitReruns() bool { return m.slot.Charter.Rules().HoldsAwaitReruns }

// isOpen reports whether, under the latest verdict, a provider's other jobs are fetched although
// its pay is held. Auditors agree on that, and a cheat cannot know it when it signs a result.
func (m *Machine) isOpen(p mesh.ProviderID) bool {
	return rand.NewPCG(m.slot.Beacon, uint64(p)).Uint64()%openEpochs == 0
}

// mayFetch reports whether a job that is due has its turn.
func (ls *lines) mayFetch(e *entry) bool {
	p, isFirst := e.record.Provider, ls.first[e.line()] == e
	switch inUse, reserved := ls.reserved[e.fetches()]; {
	case inUse || ls.tasks[e.contested()] >= maxTasks:
		return false
	case e.contested():
		// The accuser of a result says that it has the input, so peers are asked at once.
		return isFirst || !reserved && (e.claimed(batch.WrongJob) || e.claimed(batch.RightJob))
	}
	// Samples make way for a contested input only once that is slow to come. Otherwise liars' claims would stop them.
	claimed := ls.first[line{p, claimedLine}]
	makesWay := ls.first[line{p, heldLine}] != nil || claimed != nil && claimed.input.waited > ls.slow
	return isFirst && (e.urgent || !makesWay)
}

// nextFetch begins the fetch that has been due for longest.
func (m *Machine) nextFetch() *Task {
	for {
		ls := m.lines()
		i := slices.IndexFunc(ls.due, ls.mayFetch)
		if i < 0 {
			return nil
		}
		e := ls.due[i]
		if was := e.line(); m.stillWanted(e) && e.line() == was {
			task := m.begin(e, fetching)
			task.awaited = ls.first[was] == e
			task.Fetch = m.sources(e, task.awaited)
			return task
		}
	}
}

// sources says whom to ask for a job's input.
func (m *Machine) sources(e *entry, isFirst bool) *Fetch {
	f := &Fetch{Turn: m.turn(), Held: e.held != 0}
	switch {
	case !e.contested():
		f.Holders = true
	case isFirst && (e.input.fetcher || m.joins(e)) && m.rested(e):
		f.Holders, f.Peers = true, m.peers(e)
	case isFirst && m.probes(e):
		f.Holders, f.Probe = true, true
	default:
		f.Peers = m.peers(e)
	}
	return f
}

// joins reports whether this auditor's time has come to fetch a contested input from its holders.
//
// The auditor in place k joins after k² steps. So the first has the line alone for a while, and
// later ones make up for liars. Four have joined before a claim is confirmed. A held job
// has more time, and its steps are longer.
func (m *Machine) joins(e *entry) bool {
	longest := m.patience() / 13
	if e.held != 0 {
		longest = m.schedule.EpochLength() / 4
	}
	step := min(longest, time.Duration(e.record.InputSize/(slowUplink/1000))*time.Millisecond)
	place := m.place(e)
	return e.input.waited >= step*time.Duration(place*place)
}

// place returns this auditor's place among those that fetch a job's input. Places go by
// the provider and the job's due epoch, which leaves liars few orders to choose from.
func (m *Machine) place(e *entry) int {
	order := rand.New(rand.NewPCG(uint64(e.record.Provider), uint64(e.record.Due))).Perm(len(m.slot.Charter.Roster))
	return order[m.slot.Seat]
}

// rested reports whether a fetcher's rest is over. One that ends far ahead began before the clock went back.
func (m *Machine) rested(e *entry) bool {
	left := e.input.restUntil.Sub(m.now)
	return left <= 0 || left > longestRest*m.turn()
}

// rest has a fetcher leave the holders alone for a random time, which doubles while it gets nothing.
// A line can be so narrow that all of its readers time out. One of them then soon has it alone.
//
// Fetchers do not share what they have, so the line is best spent on one. Once an input has taken an
// epoch, the fetcher in place k rests for k turns after each of its own. One that was starved
// and now gets bytes first goes on for a while, since the others are resting.
func (m *Machine) rest(e *entry, starved bool) {
	in := &e.input
	if !starved {
		in.restTurns = 0
		if in.wonTurns > 0 {
			in.wonTurns--
		} else if in.waited > m.schedule.EpochLength() {
			in.restUntil = m.now.Add(time.Duration(min(m.place(e), longestRest)) * m.turn())
		}
		return
	}
	in.wonTurns = longestRest
	in.restTurns = min(max(2*in.restTurns, 2), longestRest)
	in.restUntil = m.now.Add(time.Duration(m.slot.Rand.Int64N(int64(in.restTurns) * int64(m.turn()))))
}

// probes reports whether to test, in this round, a claim that the holders do not serve an input.
func (m *Machine) probes(e *entry) bool {
	return e.claimed(batch.Unserved) && !e.input.probed && m.host.Reaching() && m.slot.Rand.IntN(len(m.slot.Charter.Roster)) < probesPerRound
}

// peers returns those that gave the most last time, and others at random.
func (m *Machine) peers(e *entry) []mesh.AuditorID {
	roster := m.slot.Charter.Roster
	peers := slices.Clone(e.input.givers[:min(len(e.input.givers), peersAsked/4)])
	for len(peers) < min(peersAsked, len(roster)-1) {
		if seat := m.slot.Rand.IntN(len(roster)); seat != m.slot.Seat && !slices.Contains(peers, roster[seat].ID) {
			peers = append(peers, roster[seat].ID)
		}
	}
	return peers
}

// patience returns how long an input may be waited for before it is unserved.
func (m *Machine) patience() time.Duration {
	if m.holdsAwaitReruns() {
		return m.schedule.EpochLength() * patiencePercent / 100
	}
	return m.schedule.EpochLength() * rules4PatiencePercent / 100
}

// turn returns how long one fetch may go on before others get a chance. It is long enough for holders to time out.
func (m *Machine) turn() time.Duration {
	return max(m.schedule.SlotLength()/2, 3*m.slot.Charter.Params.AnswerTime())
}

// pause returns a time to wait between two fetches of an input.
func (m *Machine) pause() time.Duration {
	mean := m.schedule.SlotLength() / roundsPerSlot
	return mean/2 + time.Duration(m.slot.Rand.Int64N(int64(mean)))
}

func (m *Machine) finishFetch(t *Task, o Outcome) {
	e, in := t.entry, &t.entry.input
	refused := errors.Is(o.Err, ErrRefused)
	switch {
	case o.Err == nil:
		e.state, e.next, e.input = ready, m.now, progress{}
		return
	case !refused && !errors.Is(o.Err, ErrIncomplete) && !errors.Is(o.Err, ErrOwnTrouble):
		m.fail(e)
		return
	}
	e.state, e.next = lacking, m.now
	if !t.Fetch.Probe && m.now.Sub(t.began) < t.Fetch.Turn/2 { // so nothing was flowing
		e.next = m.now.Add(m.pause())
	}
	if t.Fetch.Probe {
		in.probed = true
	} else {
		in.givers, in.fetcher = o.Givers, in.fetcher || t.Fetch.Holders
	}
	if e.held != 0 && t.Fetch.Holders && !t.Fetch.Probe {
		m.rest(e, o.Starved && errors.Is(o.Err, ErrIncomplete))
	}
	if e.held != 0 && t.Fetch.Holders && m.slot.Charter.Rules().HearsMissingInputs {
		m.noteGone(e, o)
	}
	if !t.awaited || !m.host.Reaching() || errors.Is(o.Err, ErrOwnTrouble) {
		in.lastRound = time.Time{}
		return
	}
	if waited := m.countWait(t); refused || waited >= m.patience() {
		m.noteUnserved(t, refused)
	}
}

// countWait adds a fetch and the pause before it to the time that an input has been waited for.
// It leaves out any further time for which this auditor was busy with other inputs.
//
// It returns the longest wait in the input's line. Otherwise a cheat could serve
// the right jobs that liars claim, each just in time, and never get to a wrong one.
func (m *Machine) countWait(t *Task) time.Duration {
	in := &t.entry.input
	passed := min(max(m.now.Sub(t.began), 0), 2*t.Fetch.Turn)
	if !in.lastRound.IsZero() {
		passed += min(max(t.began.Sub(in.lastRound), 0), m.schedule.SlotLength()/2)
	}
	in.lastRound = m.now
	in.waited += passed
	longest, own := in.waited, t.entry.line()
	if own.kind != claimedLine || !m.holdsAwaitReruns() {
		return longest
	}
	for _, e := range m.queue {
		if e.state == lacking && !e.doubted && e.line() == own {
			e.input.queued += passed
			longest = max(longest, e.input.queued)
		}
	}
	return longest
}

// noteUnserved confirms the claims that an input is unserved. If there is none, an
// auditor that has itself asked the holders makes one.
func (m *Machine) noteUnserved(t *Task, refused bool) {
	e := t.entry
	// More holds would come as fast as a slow line could end them, and the verdicts draw enough.
	drawing := m.holdsAwaitReruns() && m.host.PayWaits(e.record.Provider)
	worthAClaim := !drawing || refused || e.urgent // which can be confirmed once the pay is freed
	if worthAClaim && e.input.fetcher && e.held == 0 && !e.claimed(batch.Unserved) && m.slot.Charter.Rules().HoldsJobPay {
		m.host.Accuse(batch.Unserved, &e.record)
	}
	if t.contested {
		e.input.unserved = !drawing
		m.vote(e)
		return
	}
	// The wait begins anew with the claim, so that this auditor keeps step with the others.
	e.input.waited, e.next = 0, m.now.Add(m.schedule.SlotLength())
	if e.tries++; !refused || e.tries >= maxTries {
		m.endSample(e)
	}
}
