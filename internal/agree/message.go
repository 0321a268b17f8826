package agree

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	formatVersion = 1
	// maxRound keeps round arithmetic from overflowing. Honest rounds take over
	// half a second each, so it is a month of uninterrupted failures away.
	maxRound = 1 << 24
)

// A message is a *status, a *proposal, a *bundle, an ask or a *holding.
type message interface{ write(*wire.Writer) }

const (
	kindStatus = iota
	kindProposal
	kindBundle
	kindAsk
	kindHolding
)

// A status says everything current about its sender, so only the newest matters.
type status struct {
	at                 position
	prevote, precommit *vote      // cast in at.round, or nil
	backed             uint32     // 1 + the round of the backing that it can show, or 0
	decided            bool       // it can show a decision
	reserved           *mesh.Hash // sent as nil, and ignored
}

// An ask requests the recipient's decision, or failing that a later backing than
// the sender's. It stands until it is answered or the round ends.
type ask struct{}

func encodeMessage(m message) []byte {
	w := wire.Writer{Buf: make([]byte, 0, 256)}
	w.Uint(formatVersion)
	switch m.(type) {
	case *status:
		w.Uint(kindStatus)
	case *proposal:
		w.Uint(kindProposal)
	case *bundle:
		w.Uint(kindBundle)
	case ask:
		w.Uint(kindAsk)
	case *holding:
		w.Uint(kindHolding)
	}
	m.write(&w)
	return w.Buf
}

// decodeMessage checks everything but signatures, for a roster of n.
func decodeMessage(data []byte, n int) (m message, err error) {
	r := wire.NewReader("agreement message", data)
	r.Version(formatVersion)
	switch r.UintUpTo(kindHolding) {
	case kindStatus:
		m = readStatus(r)
	case kindProposal:
		m = readProposal(r, n)
	case kindBundle:
		m = readBundle(r, n)
	case kindAsk:
		m = ask{}
	case kindHolding:
		m = &holding{readValues(r, maxHeld), readValues(r, maxAvailable)}
	}
	return m, r.Close()
}

func (ask) write(*wire.Writer) {}

func (h *holding) write(w *wire.Writer) {
	for _, values := range [][]mesh.Hash{h.held, h.available} {
		wire.WriteList(w, values, func(value mesh.Hash, w *wire.Writer) { w.Fixed(value[:]) })
	}
}

// readValues refuses repeats, which would let one seat count many times.
func readValues(r *wire.Reader, limit int) []mesh.Hash {
	values := wire.ReadList(r, limit, func(r *wire.Reader) (value mesh.Hash) {
		r.Fixed(value[:])
		return value
	})
	for i, value := range values {
		if slices.Contains(values[:i], value) {
			r.Failf("a value is listed twice")
		}
	}
	return values
}

func (s *status) write(w *wire.Writer) {
	s.at.write(w)
	writeBallot(w, s.prevote)
	writeBallot(w, s.precommit)
	w.Uint(uint64(s.backed))
	w.Bool(s.decided)
	if w.Bool(s.reserved != nil); s.reserved != nil {
		w.Fixed(s.reserved[:])
	}
}

func readStatus(r *wire.Reader) *status {
	s := &status{at: readPosition(r)}
	s.prevote, s.precommit = readBallot(r, s.at, prevoted), readBallot(r, s.at, precommitted)
	s.backed, s.decided = readRound(r), r.Bool()
	if r.Bool() {
		s.reserved = new(mesh.Hash)
		r.Fixed(s.reserved[:])
	}
	return s
}

func (p *proposal) write(w *wire.Writer) {
	w.Uint(uint64(p.round))
	w.Fixed(p.value[:])
	w.Fixed(p.proof[:])
	writeOptional(w, p.backing)
}

func readProposal(r *wire.Reader, n int) *proposal {
	p := &proposal{round: readRound(r)}
	r.Fixed(p.value[:])
	r.Fixed(p.proof[:])
	p.backing = readOptional(r, n)
	if p.round == 0 {
		r.Failf("round 0 has no proposals")
	}
	if b := p.backing; b != nil && (b.step != prevoted || b.round >= p.round || b.value != p.value) {
		r.Failf("a proposal's backing must be earlier prevotes for its value")
	}
	return p
}

func (b *bundle) write(w *wire.Writer) {
	b.motion.write(w)
	for _, s := range b.signers {
		w.Count(s.seat)
		w.Fixed(s.signature[:])
	}
}

// readBundle reads exactly a quorum of votes.
func readBundle(r *wire.Reader, n int) *bundle {
	b := &bundle{motion: readMotion(r)}
	for i := 0; i < mesh.Quorum(n) && r.Err() == nil; i++ {
		s := signer{seat: int(r.UintUpTo(uint64(n - 1)))}
		r.Fixed(s.signature[:])
		if i > 0 && s.seat <= b.signers[i-1].seat {
			r.Failf("a bundle's seats must rise")
		}
		b.signers = append(b.signers, s)
	}
	return b
}

func writeOptional(w *wire.Writer, b *bundle) {
	if w.Bool(b != nil); b != nil {
		b.write(w)
	}
}

func readOptional(r *wire.Reader, n int) *bundle {
	if !r.Bool() {
		return nil
	}
	return readBundle(r, n)
}

// writeBallot writes a vote, or its absence, where the round and step are known.
func writeBallot(w *wire.Writer, v *vote) {
	if w.Bool(v != nil); v != nil {
		w.Fixed(v.value[:])
		w.Fixed(v.signature[:])
	}
}

func readBallot(r *wire.Reader, at position, s step) *vote {
	if !r.Bool() {
		return nil
	}
	if at.step < s {
		r.Failf("a vote for a step that its sender has not reached")
	}
	v := &vote{motion: motion{step: s, round: at.round}}
	r.Fixed(v.value[:])
	r.Fixed(v.signature[:])
	return v
}

func (m motion) write(w *wire.Writer) {
	m.position().write(w)
	w.Fixed(m.value[:])
}

func readMotion(r *wire.Reader) motion {
	at := readPosition(r)
	if at.step == waiting {
		r.Failf("a vote must be a prevote or a precommit")
	}
	m := motion{step: at.step, round: at.round}
	r.Fixed(m.value[:])
	return m
}

func (m motion) position() position { return position{m.round, m.step} }

func (p position) write(w *wire.Writer) {
	w.Uint(uint64(p.round))
	w.Uint(uint64(p.step))
}

func readPosition(r *wire.Reader) position {
	return position{readRound(r), step(r.UintUpTo(uint64(precommitted)))}
}

func readRound(r *wire.Reader) uint32 { return uint32(r.UintUpTo(maxRound)) }
