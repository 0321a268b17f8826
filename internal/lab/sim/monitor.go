package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A monitor sees everything, and fails the run when a promise breaks.
type monitor struct {
	w      *world
	finals []replica.Verdict // epoch 1 first
	sets   map[mesh.Hash]*inputs.Set
	// guesses has the root that was last computed for each epoch.
	guesses map[mesh.Epoch]mesh.Hash
	// decided has each epoch's input root, as the first honest auditor decided it.
	decided  map[mesh.Epoch]mesh.Hash
	versions map[place][]*version
	// promised lists, by epoch, the batches for which a receipt can be made.
	promised map[mesh.Epoch][]*version
	// said has the seal and root signature that each intact auditor has sent.
	said map[utterance]string
	// sealed has every version of a seal that an honest auditor has sent.
	sealed map[mesh.Epoch][]exchange.Seal
	// named has the changes that an honest auditor has been ready to adopt.
	named map[mesh.CatalogRef]bool
	// signers has who has sent a signature on each root, and roots the first that a quorum signed.
	signers map[signing][]mesh.AuditorID
	roots   map[mesh.Epoch]mesh.Hash
	liveness
}

type place struct {
	epoch  mesh.Epoch
	author mesh.AuditorID
	slot   mesh.Slot
}

// A version is a signed batch, and the honest auditors that acknowledged it.
type version struct {
	*batch.Batch
	acked    []mesh.AuditorID
	promised bool
}

type utterance struct {
	by    mesh.AuditorID
	epoch mesh.Epoch
	kind  exchange.Kind
}

func newMonitor(w *world) *monitor {
	return &monitor{
		w:        w,
		sets:     map[mesh.Hash]*inputs.Set{},
		guesses:  map[mesh.Epoch]mesh.Hash{},
		decided:  map[mesh.Epoch]mesh.Hash{},
		versions: map[place][]*version{},
		promised: map[mesh.Epoch][]*version{},
		said:     map[utterance]string{},
		sealed:   map[mesh.Epoch][]exchange.Seal{},
		named:    map[mesh.CatalogRef]bool{},
		signers:  map[signing][]mesh.AuditorID{},
		roots:    map[mesh.Epoch]mesh.Hash{},
	}
}

// isQuorum restates the rule, so that a wrong one in the product is noticed.
func isQuorum(count, of int) bool { return 3*count > 2*of }

// final returns an epoch's final verdict, or the origin before the first.
func (m *monitor) final(e mesh.Epoch) replica.Verdict {
	if e == 0 {
		return replica.Origin(m.w.genesis)
	}
	return m.finals[e-1]
}

// scope returns the terms of an epoch that some auditor has open.
func (m *monitor) scope(e mesh.Epoch) exchange.Scope {
	charter := m.final(max(e, 2) - 2).After
	return exchange.Scope{Scope: batch.Scope{Mesh: m.w.meshID, Slots: slots, Charter: charter}, Epoch: e}
}

// finalized checks promises 1 and 5 on a verdict that a machine calls final.
func (m *monitor) finalized(p *process, prev, v replica.Verdict) {
	w := m.w
	if v.Epoch != prev.Epoch+1 {
		w.failf("promise 5: %v finalized epoch %d after %d", p, v.Epoch, prev.Epoch)
		return
	}
	if c := v.Certificate; c == nil || c.Epoch != v.Epoch || c.Root != v.Root || !isQuorum(len(c.Seats()), len(prev.Next.Roster)) {
		w.failf("promise 1: %v finalized epoch %d without a quorum's certificate for its root", p, v.Epoch)
		return
	}
	if int(v.Epoch) <= len(m.finals) {
		if first := m.final(v.Epoch); first.Root != v.Root {
			w.failf("promise 1: epoch %d has the final roots %s and, at %v, %s", v.Epoch, first.Root.Short(), p, v.Root.Short())
		}
		return
	}
	w.note(p, "epoch final", v.Epoch)
	m.finals = append(m.finals, v)
	if err := verdict.NewPanel(w.meshID, prev.Next.Roster).Verify(v.Certificate); err != nil {
		w.failf("promise 1: %v: %w", p, err)
	}
	if v.Inputs != m.decided[v.Epoch] || v.Root != w.successor(m.final(v.Epoch-1), m.sets[v.Inputs]).Root {
		w.failf("promise 5: the verdict of epoch %d is not that of the whole agreed input set", v.Epoch)
	}
	if early := cutoff(v.Epoch) - w.Skew - w.now; early > 0 {
		w.failf("promise 5: epoch %d is final %v before its cutoff", v.Epoch, early)
	}
	if w.Chains != NoChain {
		m.checkAdoption(prev.Adopted, v.Adopted)
	}
	if v.After != prev.After {
		w.note(p, "roster changed", v.Epoch+2)
	}
	for _, b := range m.promised[v.Epoch] {
		m.checkIncluded(b)
	}
}

// checkIncluded checks promise 2, once the batch's epoch is final.
func (m *monitor) checkIncluded(b *version) {
	if int(b.Epoch) <= len(m.finals) && !m.sets[m.final(b.Epoch).Inputs].Includes(b.Author, b.Slot, b.ID()) {
		m.w.failf("promise 2: a quorum acknowledged slot %d of a%d, and epoch %d leaves it out", b.Slot, b.Author, b.Epoch)
	}
}

func (m *monitor) batchSigned(b *batch.Batch) {
	at := place{b.Epoch, b.Author, b.Slot}
	m.versions[at] = append(m.versions[at], &version{Batch: b})
}

// sent looks at a message as it leaves a machine, and returns it decoded.
func (m *monitor) sent(p *process, e replica.Envelope) replica.Packet {
	packet, err := replica.Decode(e.Data)
	if err != nil {
		m.w.failf("%v sent a bad message: %w", p, err)
	}
	if share, ok := packet.Message.(*replica.Share); ok {
		m.signedRoot(p, signing{packet.Epoch, share.Root})
	}
	switch msg := packet.Message.(type) {
	case *exchange.Ack:
		m.acknowledged(p, place{packet.Epoch, e.To[0], msg.Slot}, msg)
	case *exchange.Sealed, *replica.Share:
		key, data := utterance{p.id, packet.Epoch, msg.Kind()}, e.Data
		if sealed, ok := msg.(*exchange.Sealed); ok { // another version may alter only the change
			m.checkChange(p, packet.Epoch, sealed.Seal)
			bare := *sealed
			bare.Seal = exchange.Seal{Seat: sealed.Seal.Seat, Digest: sealed.Seal.Digest}
			data = replica.Packet{Epoch: packet.Epoch, Message: &bare}.Encode()
		}
		if earlier, ok := m.said[key]; !ok {
			m.said[key] = string(data)
		} else if p.intact() && earlier != string(data) {
			m.w.failf("%v signed two of %T in epoch %d", p, msg, packet.Epoch)
		}
	}
	return packet
}

// checkChange fails a seal that names another change than its signer's first did, unless it may be an
// amendment, which takes a chain of changes, or a raise, which takes more than f other seats that reach the later one.
func (m *monitor) checkChange(p *process, e mesh.Epoch, s exchange.Seal) {
	sent := m.sealed[e]
	if p.liar || slices.Contains(sent, s) {
		return
	}
	m.sealed[e] = append(sent, s)
	first := slices.IndexFunc(sent, func(old exchange.Seal) bool { return old.Seat == s.Seat })
	if first < 0 || !p.intact() || m.w.Chains != NoChain {
		return
	}
	reach := map[int]bool{}
	for _, other := range sent {
		if other.Adopt.Seq >= s.Adopt.Seq {
			reach[other.Seat] = true
		}
	}
	if reach[s.Seat] || len(reach)+len(m.w.Liars) <= mesh.Faulty(m.w.Auditors) {
		m.w.failf("%v signed seals for changes %d and %d in epoch %d", p, sent[first].Adopt.Seq, s.Adopt.Seq, e)
	}
}

// acknowledged counts an acknowledgement when it is sent, whether or not it
// arrives, and takes every liar's as given.
func (m *monitor) acknowledged(p *process, at place, ack *exchange.Ack) {
	versions := m.versions[at]
	i := slices.IndexFunc(versions, func(b *version) bool {
		return len(versions) == 1 || p.secret().Public().Sign.Verify(exchange.AckDigest(b.ID()), ack.Signature)
	})
	if p.liar || slices.Contains(versions[i].acked, p.id) {
		return
	}
	b, roster := versions[i], m.scope(at.epoch).Charter.Roster
	if !p.disk.holds(b.Batch) {
		m.w.failf("promise 2: %v acknowledged slot %d of a%d in epoch %d, which is not on its disk", p, b.Slot, b.Author, b.Epoch)
	}
	b.acked = append(b.acked, p.id)
	count := len(b.acked)
	for _, a := range roster {
		if m.w.byID[a.ID][0].liar {
			count++
		}
	}
	if isQuorum(count, len(roster)) {
		m.promise(b)
	}
}

func (m *monitor) receipt(p *process, rc *exchange.Receipt) {
	h := rc.Batch.Header
	if _, err := rc.Verify(m.scope(h.Epoch).Scope); err != nil {
		m.w.failf("%v has a bad receipt: %w", p, err)
	}
	for _, b := range m.versions[place{h.Epoch, h.Author, h.Slot}] {
		if b.Header == h {
			m.promise(b)
		}
	}
}

func (m *monitor) promise(b *version) {
	if !b.promised {
		b.promised, m.promised[b.Epoch] = true, append(m.promised[b.Epoch], b)
		m.w.seen["batch acknowledged"]++
		m.checkIncluded(b)
	}
}

func (m *monitor) event(p *process, e replica.Event) {
	w := m.w
	if p.liar {
		return
	}
	w.seen[string(e.Kind)]++
	if w.trace != nil {
		w.tracef("%v %s: epoch %d %s", p, e.Kind, e.Epoch, e.Hash.Short())
	}
	switch e.Kind {
	case replica.Decided:
		m.noteDecision(p, e.Epoch, e.Hash)
	case replica.LostState:
		if p.intact() {
			w.failf("%v has forgotten something that it signed, though its disk is intact", p)
		}
	case replica.Forked, replica.BadShare:
		if w.byID[e.Auditor][0].intact() {
			w.failf("%v reports %q of the intact a%d in epoch %d", p, e.Kind, e.Auditor, e.Epoch)
		}
	case replica.WrongRoot:
		w.failf("promise 1: %v signed a root for epoch %d that is not the final one", p, e.Epoch)
	}
}

func (m *monitor) noteDecision(p *process, e mesh.Epoch, value mesh.Hash) {
	first, ok := m.decided[e]
	if !ok {
		m.w.seen[fmt.Sprintf("first decided in round %2d", p.life.machine.Status(p.clock()).Round)]++
	} else if first != value {
		m.w.failf("promise 1: epoch %d has the decisions %s and, at %v, %s", e, first.Short(), p, value.Short())
	}
	m.decided[e] = value
}

// refused fails the run if one intact auditor blames another.
func (m *monitor) refused(p, from *process, err error) {
	m.w.note(p, "message refused", err)
	if p.intact() && from.intact() {
		m.w.failf("%v refused an honest message: %w", p, err)
	}
}

// describe returns a message in short form for the trace.
func describe(msg exchange.Message) string {
	switch msg := msg.(type) {
	case *exchange.Batch:
		h, _ := batch.Peek(msg.Raw)
		return fmt.Sprintf("a%d slot %d version %d", h.Author, h.Slot, h.Catalog)
	case *exchange.Ack:
		return fmt.Sprint("slot ", msg.Slot)
	case *exchange.Sealed:
		return msg.Seal.Digest.Short()
	case *exchange.Listing:
		return msg.Digest.Short()
	case *exchange.Query:
		return msg.Digest.Short()
	case *exchange.Proposal:
		return msg.Value.Short()
	case *exchange.Want:
		return strings.TrimPrefix(fmt.Sprintf("%+v", msg), "&")
	case *replica.Vote:
		return fmt.Sprintf("%.12x", msg.Data)
	case *replica.Share:
		return msg.Root.Short()
	}
	return ""
}
