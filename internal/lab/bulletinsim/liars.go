package bulletinsim

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/agree/suspend/suspendtest"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Attack is what the liars do. They act as one, and never sign an honest auditor's proposal.
// With the zero value they report that every provider is well.
type Attack struct {
	// Silent liars send nothing at all.
	Silent bool
	// Slander lists providers that they call down at every stage, and put in half of their proposals.
	Slander []mesh.ProviderID
	// Sway lists providers of which they tell each auditor something else, anew in each turn.
	// It works on providers that the honest auditors are divided about.
	Sway []mesh.ProviderID
	// Propose has them use each of their turns, as early as it may be signed. They offer the
	// list of Lag ago, and show the certificate to only one honest auditor.
	Propose bool
	Lag     time.Duration
	// Forge has them answer honest proposals with false signatures.
	Forge bool
	// Mislead has them report clocks a day ahead and bulletins that do not exist,
	// claim to have just started, and ask for everything again.
	Mislead bool
	// Flood is how many opinions of random providers each changes in a second.
	Flood int
}

// liars sees all honest auditors' bulletins at once.
type liars struct {
	*World
	panel suspendtest.Panel
	// told has what each honest auditor was told, without the stage of choice.
	told map[*Auditor]map[mesh.ProviderID]suspend.Opinion
	seq  map[*Auditor][]uint64 // by liar
	// choices has the list that each liar proposed last.
	choices []bulletin.List
	past    []bulletin.List // one for each turn
	open    map[mesh.Hash]*offer
	turns   int
	// last and decoded spare decoding a broadcast once for each liar.
	last    *byte
	decoded suspend.Message
}

// offer is a liar's proposal.
type offer struct {
	bulletin.Bulletin
	shares map[int]keys.BLSSignature
}

const allDown = suspend.Opinion(bulletin.Down | bulletin.Down<<2 | bulletin.Down<<4)

func newLiars(w *World) *liars {
	l := &liars{
		World: w, choices: make([]bulletin.List, w.Liars), open: map[mesh.Hash]*offer{},
		told: map[*Auditor]map[mesh.ProviderID]suspend.Opinion{}, seq: map[*Auditor][]uint64{},
	}
	for _, a := range w.Honest {
		l.told[a], l.seq[a] = map[mesh.ProviderID]suspend.Opinion{}, make([]uint64, w.Liars)
		for _, p := range w.Attack.Slander {
			l.told[a][p] = allDown
		}
	}
	if l.active() {
		w.At(suspend.Turn/2, l.act)
	}
	return l
}

func (l *liars) active() bool { return l.Liars > 0 && !l.Attack.Silent }

func (l *liars) greet(a *Auditor) {
	for id := mesh.AuditorID(0); l.active() && l.lies(id); id++ {
		l.reportAll(id, a)
	}
}

func (l *liars) tell(from mesh.AuditorID, to *Auditor, msg suspend.Message) {
	data := suspend.Encode(msg)
	l.At(l.now+l.delay(from, to.ID), func() { l.deliver(from, to, data) })
}

// report fills in and sends a report on providers, which must be in rising order.
func (l *liars) report(from mesh.AuditorID, to *Auditor, r suspend.Report, providers []mesh.ProviderID) {
	l.seq[to][from]++
	r.Seq, r.Clock = l.seq[to][from], uint64(l.Wall().UnixMilli())
	if l.Attack.Mislead {
		r.Clock += uint64(24 * time.Hour / time.Millisecond)
		r.Newest, r.Warming = bulletin.Serial{Epoch: l.epoch, Millis: r.Clock}, l.rand.IntN(2) == 0
	}
	for _, p := range providers {
		r.Remarks = append(r.Remarks, suspend.Remark{Provider: p, Opinion: l.told[to][p].With(suspend.Choice, l.choices[from].Reason(p))})
	}
	l.tell(from, to, &r)
}

func (l *liars) reportAll(from mesh.AuditorID, to *Auditor) {
	l.report(from, to, suspend.Report{Full: true}, union(slices.Collect(maps.Keys(l.told[to])), providersIn(l.choices[from])))
}

func providersIn(list bulletin.List) (providers []mesh.ProviderID) {
	for _, e := range list.Entries() {
		providers = append(providers, e.Provider)
	}
	return providers
}

func union(sets ...[]mesh.ProviderID) []mesh.ProviderID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}

// act is called once in each turn.
func (l *liars) act() {
	l.At(l.now+suspend.Turn, l.act)
	l.turns++
	changed, newSecond := l.Attack.Sway, l.turns%int(time.Second/suspend.Turn) == 0
	for i := 0; newSecond && i < l.Attack.Flood; i++ {
		changed = append(slices.Clip(changed), mesh.ProviderID(l.rand.IntN(l.Providers)))
	}
	if changed = union(changed); len(changed) > 0 || l.turns%40 == 0 || l.Attack.Mislead && newSecond {
		l.sway(changed, l.Attack.Mislead && newSecond)
	}
	if l.Attack.Propose {
		l.propose()
	}
}

// sway picks a share of the honest auditors for each provider and stage, and calls the provider down to those.
func (l *liars) sway(providers []mesh.ProviderID, ask bool) {
	for _, p := range providers {
		for stage := range suspend.Choice {
			share := []float64{0, 0.5, 1, 1}[l.rand.IntN(4)]
			for _, a := range l.Honest {
				reason := bulletin.Unlisted
				if l.rand.Float64() < share {
					reason = bulletin.Down
				}
				l.told[a][p] = l.told[a][p].With(stage, reason)
			}
		}
	}
	for _, a := range l.Honest {
		for id := range mesh.AuditorID(l.Liars) {
			if l.report(id, a, suspend.Report{}, providers); ask {
				l.tell(id, a, &suspend.Request{Bulletin: l.rand.IntN(2) == 0})
			}
		}
	}
}

func (l *liars) propose() {
	var list bulletin.List
	if b := l.Honest[0].Newest; b != nil {
		list = b.List
	}
	l.past = append(l.past, list)
	l.past = l.past[max(len(l.past)-1-int(l.Attack.Lag/suspend.Turn), 0):]
	turn := suspend.TurnAt(l.Wall().Add(suspend.Turn))
	id := l.roster[suspend.Proposer(l.panel.Mesh(), turn, len(l.roster))]
	if !l.lies(id) {
		return
	}
	if list = l.past[0]; len(l.Attack.Slander) > 0 && l.rand.IntN(2) == 0 {
		if p := l.Attack.Slander[l.rand.IntN(len(l.Attack.Slander))]; !list.Reason(p).Listed() {
			list = bulletin.NewList(append(list.Entries(), bulletin.Entry{Provider: p, Reason: bulletin.Down}))
		}
	}
	o := &offer{shares: map[int]keys.BLSSignature{}}
	o.List, o.Head.Header = list, bulletin.Header{
		Serial: bulletin.Serial{Epoch: l.epoch, Millis: turn}, Charter: suspendtest.Terms(l.epoch, l.roster, 0, 0).Charter, List: list.Commitment(),
	}
	digest := o.Head.Digest(l.panel.Mesh())
	for seat := range l.Liars {
		o.shares[seat] = l.panel.Sign(seat, digest)
	}
	before := l.choices[id]
	changed := slices.DeleteFunc(union(providersIn(before), providersIn(list)), func(p mesh.ProviderID) bool { return before.Reason(p) == list.Reason(p) })
	l.open[digest], l.choices[id] = o, list
	for _, a := range l.Honest {
		l.report(id, a, suspend.Report{Proposal: &o.Head.Header}, changed)
	}
}

// hear takes a message that will reach a liar at the given time.
func (l *liars) hear(at time.Duration, from *Auditor, to mesh.AuditorID, data []byte) {
	if !l.active() {
		return
	}
	if l.last != &data[0] {
		l.last = &data[0]
		l.decoded, _ = suspend.Decode(data) // an honest auditor's messages are valid
	}
	switch msg := l.decoded.(type) {
	case *suspend.Request:
		l.At(at, func() { l.reportAll(to, from) })
	case *suspend.Report:
		if msg.Proposal != nil && l.Attack.Forge {
			l.At(at, func() { l.tell(to, from, &suspend.Share{Digest: msg.Proposal.Digest(l.panel.Mesh())}) })
		}
	case *suspend.Share:
		l.At(at, func() { l.collect(from, to, msg) })
	}
}

func (l *liars) collect(from *Auditor, to mesh.AuditorID, share *suspend.Share) {
	o := l.open[share.Digest]
	if o == nil || o.Head.Epoch != l.epoch {
		return
	}
	if o.shares[slices.Index(l.roster, from.ID)] = share.Signature; len(o.shares) < mesh.Quorum(len(l.roster)) {
		return
	}
	delete(l.open, share.Digest)
	l.panel.Seats = len(l.roster)
	o.Head.Aggregate, _ = l.panel.Aggregate(o.shares) // it never fails
	l.certified(nil, &o.Bulletin)
	l.tell(to, from, &suspend.Certificate{Head: o.Head})
}
