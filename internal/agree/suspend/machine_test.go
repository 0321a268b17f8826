package suspend

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// Whole meshes, with liars, are tested in lab/bulletinsim.

// rig is one machine in seat 0, with real keys. The test plays its peers.
type rig struct {
	*Machine
	tb    testing.TB
	mesh  *meshtest.Mesh
	clock Now
	seqs  []uint64
}

func newRig(tb testing.TB, n, providers int) *rig {
	r := &rig{tb: tb, mesh: meshtest.New(n), clock: Now{Wall: time.Unix(1_800_000_000, 0)}, seqs: make([]uint64, n)}
	g := r.mesh.Genesis
	terms := Terms{
		Epoch: 1, Charter: g.Charter.Hash(), Panel: verdict.NewPanel(g.ID(), g.Charter.Roster),
		Sign: r.mesh.Auditors[0].SignBLS, Providers: providers,
	}
	for _, a := range g.Charter.Roster {
		terms.Roster = append(terms.Roster, a.ID)
	}
	r.Machine = New(r.clock, terms)
	for seat := 1; seat < n; seat++ {
		r.reportFrom(seat, &Report{Full: true})
	}
	return r
}

func (r *rig) from(seat int, msg Message) Effects {
	r.tb.Helper()
	effects, err := r.Receive(r.clock, mesh.AuditorID(seat), Encode(msg))
	if err != nil {
		r.tb.Fatal(err)
	}
	return effects
}

func (r *rig) reportFrom(seat int, msg *Report) Effects {
	r.seqs[seat]++
	msg.Seq, msg.Clock = r.seqs[seat], millis(r.clock.Wall)
	return r.from(seat, msg)
}

func (r *rig) pass(d time.Duration) Effects {
	r.clock = Now{r.clock.Wall.Add(d), r.clock.Mono + d}
	return r.Tick(r.clock)
}

// awaitProposal returns the digest of the machine's next proposal.
func (r *rig) awaitProposal() mesh.Hash {
	for range silence / Turn {
		for _, e := range r.pass(Turn).Send {
			msg, _ := Decode(e.Data)
			if report, ok := msg.(*Report); ok && report.Proposal != nil {
				return report.Proposal.Digest(r.terms.Panel.Mesh())
			}
		}
	}
	r.tb.Fatal("the machine proposed nothing")
	return mesh.Hash{}
}

func (r *rig) share(seat int, digest mesh.Hash) *bulletin.Bulletin {
	return r.from(seat, &Share{digest, r.mesh.Auditors[seat].SignBLS(digest)}).Certified
}

func TestFalseSharesAreLeftOutOfTheCertificate(t *testing.T) {
	r := newRig(t, 7, 10)
	digest := r.awaitProposal()
	r.from(1, &Share{Digest: digest}) // no point of the curve
	r.from(2, &Share{digest, r.mesh.Auditors[2].SignBLS(mesh.Hash{1})})
	for seat := 3; seat < 6; seat++ {
		if r.share(seat, digest) != nil {
			t.Fatalf("a bulletin was certified with %d true shares", seat-1)
		}
	}
	b := r.share(6, digest)
	if b == nil || r.verify(&b.Head) != nil {
		t.Fatal("a quorum's shares gave no valid bulletin")
	}
}

func TestOnlyACertifiedBulletinOfTheRosterIsRestored(t *testing.T) {
	r := newRig(t, 4, 10)
	digest := r.awaitProposal()
	r.share(1, digest)
	b := *r.share(2, digest)
	if effects, err := newRig(t, 4, 10).Restore(r.clock, b.Encode()); err != nil || effects.Certified == nil {
		t.Errorf("a true bulletin was not restored: %v", err)
	}
	if _, err := newRig(t, 5, 10).Restore(r.clock, b.Encode()); !errors.Is(err, ErrOtherTerms) {
		t.Errorf("another roster's bulletin gave %v", err)
	}
	b.Head.Millis++
	if effects, err := r.Restore(r.clock, b.Encode()); err == nil || effects.Certified != nil {
		t.Error("a bulletin with a changed time was restored")
	}
}

func TestAProposalOutOfTurnIsRefusedAndItsSenderIsSoonLeftUnread(t *testing.T) {
	r := newRig(t, 4, 10)
	r.pass(leastWarmup)
	h := bulletin.Header{Serial: bulletin.Serial{Epoch: 1, Millis: TurnAt(r.clock.Wall)}, Charter: r.terms.Charter, List: bulletin.List{}.Commitment()}
	liar, signed := mesh.AuditorID(Proposer(r.terms.Panel.Mesh(), h.Millis, 4)%3+1), r.counts.Signed
	var rest time.Duration
	for range savedUp/fine + 1 {
		effects, err := r.Receive(r.clock, liar, Encode(&Report{Full: true, Proposal: &h}))
		if rest = effects.Rest; err == nil {
			t.Fatal("the proposal was accepted")
		}
	}
	if rest == 0 || r.counts.Signed != signed {
		t.Errorf("the sender rests for %v, and %d of its proposals were signed", rest, r.counts.Signed-signed)
	}
}

func TestReportsAboutANewProviderAreAskedForOnceTheCatalogHasIt(t *testing.T) {
	r := newRig(t, 4, 10)
	r.reportFrom(2, &Report{Remarks: []Remark{{15, Opinion(bulletin.Down)}}})
	asked := func() (ids []mesh.AuditorID) {
		for _, e := range r.pass(time.Second).Send {
			if bytes.Equal(e.Data, Encode(&Request{})) {
				ids = append(ids, e.To...)
			}
		}
		return ids
	}
	before, terms := asked(), r.terms
	terms.Providers = 20
	r.SetTerms(r.clock, terms)
	if after := asked(); len(before) != 0 || len(after) != 1 || after[0] != 2 {
		t.Errorf("it asked %v before, and %v after", before, after)
	}
}

func FuzzReceive(f *testing.F) {
	for _, msg := range []Message{
		&Report{Seq: 2, Remarks: []Remark{{1, 0xff}, {1 << 30, 1}}, Proposal: &bulletin.Header{}},
		&Report{Full: true, Warming: true, Clock: maxClock, Newest: bulletin.Serial{Millis: 1 << 63}},
		&Share{}, &Certificate{}, &Request{Bulletin: true}, &Whole{new(bulletin.Bulletin).Encode()}, &Whole{make([]byte, packFrom)},
	} {
		f.Add(Encode(msg))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if msg, err := Decode(data); err == nil && data[0] != kindPacked && !bytes.Equal(Encode(msg), pack(data)) {
			t.Error("a message has two encodings")
		}
		r := newRig(t, 4, 10)
		effects, _ := r.Receive(r.clock, 1, data)
		if r.pass(Warmup); effects.Certified != nil || len(r.table.rows) != 10 || r.table.differences != 0 {
			t.Error("one peer changed the list")
		}
	})
}

// BenchmarkFlood times one second in which 99 liars spend their whole shares on opinions of
// random providers, and change the attendance in every turn.
func BenchmarkFlood(b *testing.B) {
	const providers = 40_000
	r, rng := newRig(b, 300, providers), rand.New(rand.NewPCG(1, 1))
	for turn := 0; b.Loop(); {
		for range time.Second / Turn {
			turn++
			for seat := 1; seat <= 99; seat++ {
				msg := &Report{Warming: turn%2 == 0}
				for p := rng.IntN(providers); seat%4 == turn%4 && p < providers && len(msg.Remarks) < 450; p += 1 + rng.IntN(127) {
					msg.Remarks = append(msg.Remarks, Remark{mesh.ProviderID(p), Opinion(rng.Uint32())})
				}
				r.reportFrom(seat, msg)
			}
			r.reportFrom(100+turn%200, &Report{})
			r.pass(Turn)
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB")
	runtime.KeepAlive(r)
}

// BenchmarkBadDay times one second at 16 auditors, in turn so that their tables are not in the cache.
// 5,000 providers are listed, every peer changes its opinion of 40, and one proposes.
func BenchmarkBadDay(b *testing.B) {
	const seats, providers, listed, changed = 300, 40_000, 5_000, 40
	down := Opinion(bulletin.Down) * 0b01010101
	rigs, rng := make([]*rig, 16), rand.New(rand.NewPCG(1, 1))
	opinions := make([]Opinion, listed)
	toggle := func(chosen []int) (remarks []Remark) {
		for _, i := range slices.Sorted(slices.Values(chosen)) {
			opinions[i] ^= down
			remarks = append(remarks, Remark{mesh.ProviderID(i * providers / listed), opinions[i]})
		}
		return remarks
	}
	report := func(remarks []Remark) {
		for _, other := range rng.Perm(seats - 1) {
			seat := other + 1
			first := rigs[0]
			first.seqs[seat]++
			msg := &Report{Seq: first.seqs[seat], Clock: millis(first.clock.Wall), Remarks: remarks}
			if turn := TurnAt(first.clock.Wall); Proposer(first.terms.Panel.Mesh(), turn, seats) == seat {
				msg.Proposal = &bulletin.Header{Serial: bulletin.Serial{Epoch: 1, Millis: turn}, Charter: first.terms.Charter}
			}
			data := Encode(msg)
			for _, r := range rigs {
				if _, err := r.Receive(r.clock, mesh.AuditorID(seat), data); err != nil {
					b.Fatal(err)
				}
			}
		}
		for _, r := range rigs {
			r.pass(time.Second)
		}
	}
	for i := range rigs {
		rigs[i] = newRig(b, seats, providers)
	}
	for chosen := range slices.Chunk(rng.Perm(listed), 10*changed) {
		report(toggle(chosen))
	}
	for b.Loop() {
		report(toggle(rng.Perm(listed)[:changed]))
	}
}
