package replica

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/agree"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// epoch is the state of one open epoch. Without a seat, it has only its scope.
// A seat is not taken up in an epoch that is known to be final.
type epoch struct {
	exchange.Scope
	ids []mesh.AuditorID // by seat

	seat      int
	secret    *keys.Secret
	others    []mesh.AuditorID
	pool      *exchange.Pool
	agreement *agree.Instance

	// forgotten says that we may have signed things here that the log lacks.
	forgotten bool
	// spentSlots counts the slots that peers show we have signed or passed.
	spentSlots int
	// sealShown says that a peer has a seal of ours that the log lacks.
	sealShown bool

	voting   bool
	round    int       // the last that was noted
	offered  mesh.Hash // zero until there is a value
	prevoted bool
	decided  bool
	holdsNew bool // a value has become held since the agreement last looked

	sealTiming
	sealWait
	computation
	certification
}

func (e *epoch) seated() bool { return e != nil && e.pool != nil }

// peerSeat returns the seat of another auditor, if both it and we have one.
func (e *epoch) peerSeat(id mesh.AuditorID) (int, bool) {
	if !e.seated() {
		return 0, false
	}
	seat, ok := slices.BinarySearch(e.ids, id)
	return seat, ok && seat != e.seat
}

// to returns the recipients for a seat, or for everyone if it is negative.
func (e *epoch) to(seat int) []mesh.AuditorID {
	if seat < 0 {
		return e.others
	}
	return e.ids[seat : seat+1]
}

// epoch returns an open epoch, or nil.
func (m *Machine) epoch(number mesh.Epoch) *epoch {
	for _, e := range m.open {
		if e != nil && e.Epoch == number {
			return e
		}
	}
	return nil
}

// openEpochs makes the two epochs after the final one the open ones.
func (m *Machine) openEpochs() {
	var open [2]*epoch
	var fresh []*epoch
	for i, charter := range []*mesh.Charter{m.final.Next, m.final.After} {
		number := m.final.Epoch + 1 + mesh.Epoch(i)
		if open[i] = m.epoch(number); open[i] == nil {
			open[i] = m.newEpoch(number, charter, open[0], m.open[1])
			fresh = append(fresh, open[i])
		}
	}
	m.open = open
	m.setHorizon()
	if m.lost && !m.recovered {
		m.lose()
	}
	for _, e := range fresh {
		if e.seated() {
			m.resume(e)
		}
		delete(m.shelved, e.Epoch)
	}
}

// newEpoch takes the decoded keys from one of the neighbours if it has the same roster.
func (m *Machine) newEpoch(number mesh.Epoch, charter *mesh.Charter, neighbours ...*epoch) *epoch {
	e := &epoch{Scope: exchange.Scope{Scope: batch.Scope{Mesh: m.mesh, Slots: m.schedule.Slots, Charter: charter}, Epoch: number}, seat: -1}
	for seat, a := range charter.Roster {
		e.ids = append(e.ids, a.ID)
		if i := slices.IndexFunc(m.cfg.Secrets, func(s *keys.Secret) bool { return s.Public() == a.Keys }); i >= 0 && e.secret == nil {
			e.seat, e.secret = seat, m.cfg.Secrets[i]
		}
	}
	if e.secret == nil || number < m.firstUnsigned() {
		return e
	}
	e.others = slices.Concat(e.ids[:e.seat], e.ids[e.seat+1:])
	e.pool = exchange.New(exchange.Config{
		Scope: e.Scope, Seat: e.seat, Secret: e.secret, Overflow: m.cfg.Overflow, AdoptWait: m.adoptWait(),
		Adoptable: func(limit uint64) mesh.CatalogRef { return m.adoptableUpTo(e, limit) },
	})
	e.agreement = agree.New(agree.Config{
		Mesh: m.mesh, Epoch: number, Roster: charter.Roster, Seat: e.seat, Secret: e.secret,
		Timing: m.cfg.Timing, Holds: e.pool.Holds, Diverse: e.pool.Diverse, Build: e.pool.Build, Heard: e.pool.WidelyHeard,
	})
	e.shares, e.authored = make([]heardShare, len(e.ids)), map[int][]mesh.Slot{}
	for _, other := range neighbours {
		if other.seated() && slices.Equal(other.Charter.Roster, charter.Roster) {
			e.panel = other.panel
		}
	}
	if e.panel == nil {
		e.panel = verdict.NewPanel(m.mesh, charter.Roster)
	}
	return e
}

// setHorizon keeps out the second open epoch's slots that have yet to begin by our
// clock. Liars can then fill only one epoch with batches, unless a verdict is late.
// The first takes everything, so a wrong clock delays no verdict.
func (m *Machine) setHorizon() {
	if e := m.open[0]; e.seated() {
		e.pool.TakeUpTo(m.schedule.Slots)
	}
	if e := m.open[1]; e.seated() {
		since := m.now.Wall.Add(clockTolerance).Sub(m.schedule.Start(e.Epoch))
		e.pool.TakeUpTo(int(max(since/m.schedule.SlotLength()+1, 0)))
	}
}

// resume gives a new epoch its records, and what peers have said about it.
func (m *Machine) resume(e *epoch) {
	if !e.restore(m.shelved[e.Epoch]) || m.stamp.Signed == e.Epoch && e.signed == nil && !e.forgotten {
		m.lose()
	}
	if e.signed != nil { // a crash may have come between the record and the stamp
		m.stamp.Signed, m.stamp.Root = e.Epoch, e.signed.Root
	}
	if m.recovered {
		e.pool.Start(m.paced())
	}
	for _, id := range m.up {
		if seat, ok := e.peerSeat(id); ok {
			e.pool.SetConnected(seat, true)
			m.compareProgress(e, seat, m.peers[id])
		}
	}
}

// restore replays an epoch's records, and reports whether it could use them all.
func (e *epoch) restore(records []exchange.Message) (whole bool) {
	whole = true
	var agreement *Vote
	for _, record := range records {
		switch record := record.(type) {
		case *Vote:
			agreement = record
		case *Share:
			e.adoptShare(record, -exchange.Patience)
		case lost:
			e.forget()
		case excused:
			e.excused = true
		case bounded:
		default:
			whole = e.pool.Restore(record) == nil && whole
		}
	}
	return (agreement == nil || e.agreement.Restore(agreement.Data) == nil) && whole
}

// tickPool runs an epoch's pool and passes on its output.
func (m *Machine) tickPool(e *epoch) {
	if e.seated() {
		e.pool.Tick(m.paced())
		m.drainPool(e)
	}
}

func (m *Machine) drainPool(e *epoch) {
	out := e.pool.Drain()
	for _, msg := range out.Save {
		m.save(e.Epoch, msg)
		e.holdsNew = e.holdsNew || msg.Kind() == exchange.KindProposal
	}
	for _, s := range out.Send {
		m.send(e.to(s.To), e.Epoch, s.Message)
	}
	m.out.Receipts = append(m.out.Receipts, out.Receipts...)
	for _, b := range out.Accepted {
		if b.Author == e.ids[e.seat] {
			m.lose()
		} else {
			m.out.Accepted = append(m.out.Accepted, b)
		}
	}
	for _, id := range out.Forked {
		m.out.Events = append(m.out.Events, Event{Kind: Forked, Epoch: e.Epoch, Auditor: id})
	}
}

// runAgreement drives the agreement of the first open epoch.
func (m *Machine) runAgreement(e *epoch) {
	if !e.seated() || !m.recovered {
		return
	}
	now := m.paced()
	if !e.voting {
		e.voting = true
		m.applyAgreement(e, e.agreement.Start(now))
	}
	if value, ok := e.pool.Ours(); ok && value != e.offered && !e.decided {
		e.offered = value
		m.note(Offered, e.Epoch, value)
		m.applyAgreement(e, e.agreement.Offer(now, value))
	}
	if at, ok := e.agreement.Wake(); e.holdsNew || ok && now >= at {
		e.holdsNew = false
		m.applyAgreement(e, e.agreement.Tick(now))
	}
	if at, ok := e.agreement.Wake(); ok {
		m.wakeAtPaced(at)
	}
	if value, ok := e.agreement.Prevoted(); ok && !e.prevoted {
		e.prevoted = true
		m.note(Prevoted, e.Epoch, value)
	}
	if round := e.agreement.Round(); round > e.round {
		e.round = round
		m.note(NewRound, e.Epoch, mesh.Hash{})
	}
	if value, ok := e.agreement.Decision(); ok && !e.decided {
		e.decided = true
		m.note(Decided, e.Epoch, value)
	}
}

func (m *Machine) applyAgreement(e *epoch, effects agree.Effects) {
	if value, ok := e.agreement.Proposed(); ok {
		e.pool.Outline(value)
	}
	// A vote's record must follow those of the value that it is for.
	m.drainPool(e)
	if effects.Save != nil {
		m.save(e.Epoch, &Vote{Data: effects.Save})
	}
	for _, s := range effects.Send {
		m.send(e.to(s.To), e.Epoch, &Vote{s.Data, s.Holding})
	}
	for _, w := range effects.Want {
		e.pool.Seek(m.paced(), w.Value, w.From)
	}
	m.drainPool(e)
}
