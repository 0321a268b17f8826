package replica

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A basis is a reason to compute a verdict. Each is better than the last. An epoch
// costs at most maxGuesses + maxLikely + 2 computations, and usually one.
type basis int

const (
	guessed basis = iota + 1
	sealedSoFar
	likelyValue
	decision
)

const (
	// maxGuesses allows for the last batches, some that come late, and a change in the last second.
	maxGuesses = 5
	// maxLikely is how many likely values are computed in an epoch: two in round 0, and one later.
	maxLikely = 3
	// guessGap is the pace of looks at the holdings. They must stay the same that long before the first
	// guess, and for reguessGap before another, since liars can stream batches up to the cutoff.
	guessGap, reguessGap = 50 * time.Millisecond, 300 * time.Millisecond
)

// computation tracks what the host has been asked to compute.
type computation struct {
	basis     basis
	likely    int        // how many likely values have been acted on
	computing *mesh.Hash // the input root of the request in progress
	computed  *Verdict

	guess            *inputs.Set // the last
	guesses          int
	guessAt          time.Duration // of the next look
	changedAt        time.Duration // when the holdings last differed from the look before
	looked, reckoned outlook       // at the last look, and at the last guess
}

// An outlook differs whenever a guess might.
type outlook struct {
	exchange.Outlook
	adopt mesh.CatalogRef
}

// worksOn reports whether the host has computed, or is computing, the verdict on a value.
func (c *computation) worksOn(value mesh.Hash) bool {
	return c.computing != nil && *c.computing == value || c.computed != nil && c.computed.Inputs == value
}

// steerCompute has the host work on the likeliest input set, so that the verdict is usually
// ready by the time that the set is agreed. Nothing waits for a computation on a worse
// basis, which may need a change that the host can never get.
func (m *Machine) steerCompute(e *epoch) {
	if !e.seated() || !m.recovered || e.basis == decision {
		return
	}
	likely, known := e.likelyValue()
	value, decided := e.agreement.Decision()
	switch {
	case decided:
		if e.worksOn(value) || e.pool.Holds(value) {
			m.computeValue(e, decision, value)
		}
	case known && (e.basis < likelyValue || e.likely < maxLikely && !e.worksOn(likely)):
		e.likely++
		m.computeValue(e, likelyValue, likely)
	case e.basis >= sealedSoFar:
	case e.sealed() && e.pool.QuorumHasSealed() && !e.pool.Syncing():
		if set := e.pool.SealedSoFar(); e.guess == nil || !e.guess.ScoresLike(set) {
			m.compute(e, sealedSoFar, set)
		}
		e.basis = sealedSoFar
	case !e.sealed() && e.guesses < maxGuesses:
		m.guess(e)
	}
}

// guess computes the verdict on what the pool holds, from the end of the epoch until the
// seal, and again when that has changed. Only what comes at the last moment is then scored after cutoff.
func (m *Machine) guess(e *epoch) {
	cutoff := m.mono(m.schedule.Cutoff(e.Epoch))
	if !m.due(m.mono(m.schedule.Start(e.Epoch+1))) || m.now.Mono >= cutoff+exchange.Patience || !m.due(e.guessAt) {
		return
	}
	e.guessAt = m.now.Mono + guessGap
	m.due(e.guessAt)
	now := outlook{e.pool.Outlook(), m.adoptable(e)}
	if now.Outlook != e.looked.Outlook {
		e.changedAt = m.now.Mono
	}
	if e.looked = now; !m.worthGuessing(e, cutoff) {
		return
	}
	e.panel.Prepare()
	e.reckoned, e.guess = e.looked, e.pool.Guess(e.looked.adopt)
	if m.compute(e, guessed, e.guess) {
		e.guesses++
	}
}

// worthGuessing reports whether a guess is due. The first does not wait long for missing batches,
// since it leaves look-ups and hashes that later ones use, and the core is idle until the late batches come.
func (m *Machine) worthGuessing(e *epoch, cutoff time.Duration) bool {
	quiet := m.now.Mono - e.changedAt
	switch {
	case e.guess == nil:
		return quiet > 0 && e.pool.Complete() || m.now.Mono >= cutoff-m.schedule.Grace()*2/5
	case e.looked.Outlook == e.reckoned.Outlook: // Either change may be adopted, so the first is finished.
		return e.looked.adopt != e.reckoned.adopt && e.computing == nil
	}
	return quiet >= reguessGap
}

// likelyValue returns our offer, or when offers may differ, the one that the agreement favours.
func (e *epoch) likelyValue() (mesh.Hash, bool) {
	if !e.pool.Diverse() {
		return e.pool.Ours()
	}
	value, ok := e.agreement.Likely()
	return value, ok && e.pool.Holds(value)
}

func (m *Machine) computeValue(e *epoch, why basis, value mesh.Hash) {
	if e.worksOn(value) {
		e.basis = why
	} else if set := e.pool.Set(value); set != nil {
		m.compute(e, why, set)
	}
}

// compute asks for the verdict on a set unless the host works on that already, and reports whether it did.
func (m *Machine) compute(e *epoch, why basis, set *inputs.Set) bool {
	root := set.Root()
	if e.basis = why; e.worksOn(root) {
		return false
	}
	e.computing, e.computed, m.out.Compute, m.out.Guess = &root, nil, set, why < likelyValue
	return true
}
