package replica

import (
	"flag"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var restoreSeeds = flag.Uint64("restore-seeds", 60, "how many random histories of restored auditors to try")

// lastFinal is the last epoch of a chain. The certificates after verdict 1 just fit in Proofs.
const lastFinal = 9

// A chain is a mesh's true history. Auditors 0 to 2 are in all its rosters.
type chain struct {
	charters []*mesh.Charter // by epoch
	heads    []*verdict.Head
}

// newChain replaces the fourth auditor in each epoch, from the third on, for which changes returns true.
func newChain(g *mesh.Genesis, changes func(mesh.Epoch) bool) (c chain) {
	header := verdict.Origin(g).Header
	var terms []mesh.Terms
	charter, term := g.Charter, header.Next
	for e := range mesh.Epoch(lastFinal + namedEpochs + 1) {
		if e > namedEpochs && changes(e) {
			changed := *charter
			changed.Roster = slices.Clone(changed.Roster)
			changed.Roster[3], _ = meshtest.Auditor(mesh.AuditorID(e + 1))
			charter, term.Charter, term.CharterSince = &changed, changed.Hash(), e
		}
		c.charters, terms = append(c.charters, charter), append(terms, term)
	}
	c.heads = []*verdict.Head{{Header: header}}
	for e := mesh.Epoch(1); e <= lastFinal; e++ {
		header.Epoch, header.Prev = e, c.heads[e-1].Root()
		header.Terms, header.Next, header.After = terms[e], terms[e+1], terms[e+2]
		c.heads = append(c.heads, publishtest.Certify(header, c.charters[e].Roster, 4))
	}
	return c
}

func (c chain) verdict(e mesh.Epoch) Verdict {
	return Verdict{Epoch: e, Root: c.heads[e].Root(), Next: c.charters[e+1], After: c.charters[e+2], Certificate: &c.heads[e].Certificate}
}

// names reports whether verdict final names the signers of a later epoch e.
func (c chain) names(final, e mesh.Epoch) bool {
	return e == final+1 || e > final && c.charters[e] == c.charters[final+2]
}

// A partialMirror serves all of a chain but one charter.
type partialMirror struct {
	chain
	lacks *mesh.Charter
}

func (p partialMirror) Head(e mesh.Epoch) ([]byte, error) { return p.heads[e].Encode(), nil }

func (p partialMirror) Charter(hash mesh.Hash) ([]byte, error) {
	for _, charter := range p.charters {
		if charter != p.lacks && charter.Hash() == hash {
			return charter.Encode(), nil
		}
	}
	return nil, fs.ErrNotExist
}

// A restoredPair is auditors 0 and 1 just after the chain's last cutoff.
type restoredPair struct {
	chain
	w        *world
	now      Now
	machines [2]*Machine
	logs     [2][]*verdict.Certificate
	sent     [2][]Envelope
}

func newRestoredPair(w *world, c chain, finals ...mesh.Epoch) *restoredPair {
	p := &restoredPair{chain: c, w: w, now: Now{Wall: w.genesis.Schedule.Cutoff(lastFinal).Add(time.Second)}}
	for i, final := range finals {
		p.start(i, final, nil)
	}
	return p
}

func (p *restoredPair) apply(i int, out Effects) {
	p.logs[i], p.sent[i] = append(p.logs[i], out.Certificates...), append(p.sent[i], out.Send...)
}

func (p *restoredPair) start(i int, final mesh.Epoch, log []*verdict.Certificate) {
	if other := p.machines[1-i]; other != nil {
		p.apply(1-i, other.PeerDown(p.now, mesh.AuditorID(i)))
	}
	p.logs[i], p.sent = log, [2][]Envelope{}
	p.machines[i] = New(Config{Genesis: p.w.genesis, Secrets: p.w.nodes[i].secrets}, p.verdict(final), Log{Certificates: log})
	p.apply(i, p.machines[i].Tick(p.now))
}

// talk connects the two if need be, and delivers messages until there are none.
func (p *restoredPair) talk() {
	for i, m := range p.machines {
		if len(m.up) == 0 {
			p.apply(i, m.PeerUp(p.now, mesh.AuditorID(1-i)))
		}
		p.apply(i, m.Tick(p.now))
	}
	for from := 0; len(p.sent[0])+len(p.sent[1]) > 0; from = 1 - from {
		for _, envelope := range p.sent[from] {
			out, err := p.machines[1-from].Receive(p.now, mesh.AuditorID(from), envelope.Data)
			if err != nil {
				p.w.t.Fatal(err)
			}
			p.apply(1-from, out)
		}
		p.sent[from] = nil
	}
}

// walk has auditor 0 follow a head on a mirror that lacks a charter. It returns the epochs whose heads can be verified so.
func (p *restoredPair) walk(head mesh.Epoch, lacks *mesh.Charter) (verifiable []mesh.Epoch) {
	m := p.machines[0]
	path, err := verdict.NewFollower(p.w.genesis).FollowPart(&p.heads[m.final.Epoch].Header, p.heads[head], partialMirror{p.chain, lacks})
	for _, h := range path.Handovers {
		p.apply(0, m.Prove(p.now, &h.Certificate))
	}
	if err == nil {
		p.apply(0, m.Prove(p.now, &p.heads[head].Certificate))
	}
	for e := m.final.Epoch + 1; e <= head && p.charters[e] != lacks; e++ {
		if e == head || p.charters[e] != p.charters[e+1] {
			verifiable = append(verifiable, e)
		}
	}
	return verifiable
}

// The invariant: once an auditor has heard from a peer, it has no seat up to any head that the peer had
// verified and that its own last verdict lets it check, now or after it fetches more verdicts.
// A flood of forgeries may crowd out old heads, but not those that matter to an auditor with a recent verdict.
func TestNobodySignsAnEpochThatAPeerHasProvedFinal(t *testing.T) {
	w := newWorld(t, 4, 2)
	for seed := range *restoreSeeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		after := func(e mesh.Epoch) mesh.Epoch { return min(e+1+mesh.Epoch(rng.IntN(lastFinal)), lastFinal) }
		backup := func() mesh.Epoch { return after(1) - 1 }
		p := newRestoredPair(w, newChain(w.genesis, func(mesh.Epoch) bool { return rng.IntN(3) == 0 }), 1, backup())
		overHTTP, flooded := seed%3 == 0, false
		verified, told := map[mesh.Epoch]bool{}, map[mesh.Epoch]bool{}
		for step := range 16 {
			a, b := p.machines[0], p.machines[1]
			switch i := rng.IntN(2); rng.IntN(8) {
			case 0, 1:
				for _, e := range p.walk(after(a.final.Epoch), p.charters[after(0)+namedEpochs]) {
					verified[e] = true
				}
			case 2:
				if retired := a.final.After; retired != p.charters[lastFinal] && !flooded {
					for e := range mesh.Epoch(2 * lastFinal) {
						p.apply(0, a.Examine(p.now, w.certificate(e, retired.Roster)))
					}
					flooded = true
				}
			case 3:
				p.start(i, p.machines[i].final.Epoch, p.logs[i])
			case 4:
				p.start(1, backup(), nil)
			case 5:
				if m := p.machines[i]; m.final.Epoch+1 < lastFinal {
					p.apply(i, m.CaughtUp(p.now, p.verdict(after(m.final.Epoch+1)-1)))
				}
				maps.DeleteFunc(verified, func(e mesh.Epoch, _ bool) bool { return e < a.final.Epoch || e == a.final.Epoch && overHTTP })
			default:
				if overHTTP {
					p.apply(1, b.Examine(p.now, a.Proofs()...))
				} else {
					p.talk()
					p.now.Mono += time.Hour // a flood may have used up the checks
					p.talk()
				}
				for e := range verified {
					// The host, not the machine, keeps what a server has sent too early.
					told[e] = told[e] || (!overHTTP || p.names(b.final.Epoch, e))
				}
			}
			if b != p.machines[1] {
				clear(told)
			}
			for e, heard := range told {
				if heard && p.names(b.final.Epoch, e) && (!flooded || e+namedEpochs > lastFinal) && b.firstUnsigned() <= e {
					t.Errorf("seed %d, step %d: with verdict %d it may sign epoch %d", seed, step, b.final.Epoch, e)
				}
			}
		}
	}
}

// Auditor 1 cannot check head 9 when it is told of it, and fetches verdict 8 later.
func TestACertificateThatCameTooEarlyCountsAfterTheNextVerdict(t *testing.T) {
	w := newWorld(t, 4, 2)
	p := newRestoredPair(w, newChain(w.genesis, func(e mesh.Epoch) bool { return e == 4 || e == 8 }), 1, 4)
	p.talk()
	p.walk(lastFinal, nil)
	p.talk()
	if p.machines[1].CaughtUp(p.now, p.verdict(8)); !p.machines[1].lacksVerdict() {
		t.Error("it may sign epoch 9")
	}
}

func TestAPeersCertificatesAreCheckedAtALimitedRate(t *testing.T) {
	w := newWorld(t, 4, 2)
	p := newRestoredPair(w, newChain(w.genesis, func(mesh.Epoch) bool { return false }), 1, 1)
	p.talk()
	stops := func(c *verdict.Certificate) bool {
		p.sent[0] = []Envelope{{Data: Packet{1, &Report{Certificate: c}}.Encode()}}
		p.talk()
		return p.machines[1].lacksVerdict()
	}
	for e := range mesh.Epoch(maxOffers) {
		stops(w.certificate(e+2, strangers()))
	}
	if stops(&p.heads[2].Certificate) {
		t.Error("it checked more certificates than the limit")
	}
	if p.now.Mono += retellGap; !stops(&p.heads[2].Certificate) {
		t.Error("bad certificates hid a true one for good")
	}
}

// expectRestoredPeerWaits restores auditor 1 with the verdict before the last, and has auditor 0 tell it what it can.
// A quorum of other restored auditors then answers it. It must not take part in the last epoch.
func (p *restoredPair) expectRestoredPeerWaits(tell func()) {
	p.w.t.Helper()
	m := New(Config{Genesis: p.w.genesis, Secrets: p.w.nodes[1].secrets}, p.verdict(lastFinal-1), Log{Custody: Copied})
	p.machines[1] = m
	tell()
	m.Searched(p.now)
	for _, id := range []mesh.AuditorID{0, 2, m.open[0].ids[3]} {
		m.PeerUp(p.now, id)
		if _, err := m.Receive(p.now, id, Packet{lastFinal - 1, &Answer{Nonce: m.cfg.Nonce, Marked: true}}.Encode()); err != nil {
			p.w.t.Fatal(err)
		}
	}
	if m.Status(p.now).Recovered {
		p.w.t.Error("the peer may sign the last epoch again")
	}
}

// shownForgedHistories returns a pair of which auditor 0 has verified the true head, and a head of each of some histories
// in which retired keys hand over to rosters of their own. It cannot tell which roster its peer knows.
func shownForgedHistories(w *world, histories mesh.AuditorID) *restoredPair {
	p := newRestoredPair(w, newChain(w.genesis, func(e mesh.Epoch) bool { return e == 4 }), 1, lastFinal-1)
	for id := range histories {
		roster := strangers()
		roster[3], _ = meshtest.Auditor(20 + id)
		p.machines[0].Prove(p.now, w.certificate(lastFinal, roster), w.certificate(1001, roster))
	}
	p.machines[0].Examine(p.now, w.certificate(1000, w.genesis.Charter.Roster))
	p.walk(lastFinal, nil)
	return p
}

// shownTheLastHead returns a pair of which auditor 0 was sent the true head, with or without the charter of its signers. Auditor 1 has that charter.
func shownTheLastHead(w *world, withCharter bool) *restoredPair {
	p := newRestoredPair(w, newChain(w.genesis, func(e mesh.Epoch) bool { return e == 4 }), 1, lastFinal-1)
	p.apply(0, p.machines[0].Examine(p.now, &p.heads[lastFinal].Certificate))
	lacks := p.charters[lastFinal]
	if withCharter {
		lacks = nil
	}
	p.walk(lastFinal, lacks)
	return p
}

func (p *restoredPair) tellOverHTTP() { p.machines[1].Examine(p.now, p.machines[0].Proofs()...) }

func TestManyForgedRostersGetNoRestoredPeerToSignAgain(t *testing.T) {
	for _, histories := range []mesh.AuditorID{5, 6, 12} {
		p := shownForgedHistories(newWorld(t, 4, 2), histories)
		p.expectRestoredPeerWaits(p.tellOverHTTP)
	}
}

func TestAHeadThatCannotBeVerifiedGetsNoRestoredPeerToSignAgain(t *testing.T) {
	p := shownTheLastHead(newWorld(t, 4, 2), false)
	p.expectRestoredPeerWaits(p.talk)
}

// Known issue (harm): A quorum whose disks are rolled back whole is not marked, and depends on being shown a later head. If its only source is a peer from before a change of roster that has restarted since it saw that head, or whose HTTP port is out of reach, retired keys can crowd that head out with six or more forged histories. The quorum then signs its epoch again.
// To avoid it: Delete `stamp` after rolling back a disk, and destroy keys that are replaced.
func TestKnownBugManyForgedRostersCrowdOutATrueHead(t *testing.T) {
	warnsPeer := func(histories mesh.AuditorID) bool {
		p := shownForgedHistories(newWorld(t, 4, 2), histories)
		p.tellOverHTTP()
		return p.machines[1].lacksVerdict()
	}
	if !warnsPeer(5) {
		t.Fatal("five forged histories hid the true head")
	}
	if !warnsPeer(6) {
		t.Skip("known bug: the peer may sign the last epoch again")
	}
	t.Fatal("the bug is gone: make this an ordinary test")
}

// Known issue (harm): A quorum whose disks are rolled back whole is not marked, and depends on being shown a later head. A peer that lacks the charter of a head's signers passes that head on only over HTTP, until it restarts, and unless false claims crowd it out. If that fails at the quorum's only source, the quorum signs that epoch again.
// To avoid it: Delete `stamp` after rolling back a disk.
func TestKnownBugAHeadThatCannotBeVerifiedIsNotPassedOn(t *testing.T) {
	warnsPeer := func(withCharter bool) bool {
		p := shownTheLastHead(newWorld(t, 4, 2), withCharter)
		p.talk()
		return p.machines[1].lacksVerdict()
	}
	if !warnsPeer(true) {
		t.Fatal("a verified head was not passed on")
	}
	if !warnsPeer(false) {
		t.Skip("known bug: the peer may sign the last epoch again")
	}
	t.Fatal("the bug is gone: make this an ordinary test")
}
