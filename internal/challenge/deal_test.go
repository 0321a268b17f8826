package challenge_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// plannedRead is one planned challenge of an epoch.
type plannedRead struct {
	batch.Target
	seat, slot int
	dealt      bool
}

func randomSeed(r *rand.Rand) (seed challenge.Seed) {
	binary.BigEndian.PutUint64(seed[:], r.Uint64())
	return seed
}

// plannedReads returns all that the roster asks in an epoch if nothing fails.
func plannedReads(t *testing.T, p *challenge.Plan, r *rand.Rand) (reads []plannedRead) {
	for seat, auditor := range p.Catalog.Charter().Roster {
		secret := randomSeed(r)
		for slot := range mesh.StandardSlots {
			turns := challenge.ShuffleTurns(secret, mesh.Slot(slot))
			drawing := p.NewDrawing(randomSeed(r), nil).Dealt(auditor.ID, turns)
			for run := range p.Runs() {
				target, err := drawing.Target(run, 0)
				if err != nil {
					t.Fatal(err)
				}
				reads = append(reads, plannedRead{target, seat, slot, turns.Of(run)%2 == 0})
			}
		}
	}
	return reads
}

// dealtPlan plans an epoch under rules 5, the only ones with a deal.
func dealtPlan(t *testing.T, m *catalogtest.Mesh, epoch mesh.Epoch) *challenge.Plan {
	m.SetParams(t, func(p *mesh.Params) { p.Rules = 5 })
	return plan(t, m, epoch)
}

func TestCopiesAreDealtEvenlyOverAnyEpochsInARow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 6 {
		auditors, copies := 4+r.IntN(60), []int{1 + r.IntN(20), 1 + r.IntN(5000)}
		m, items := found(t, auditors, copies...)
		dealt, first := map[mesh.ItemID]int{}, 1+r.IntN(10_000)
		for epochs := 1; epochs <= 6; epochs++ {
			p := dealtPlan(t, m, mesh.Epoch(first+epochs))
			for _, read := range plannedReads(t, p, r) {
				if read.dealt {
					dealt[read.Item]++
				}
			}
			for _, item := range items {
				holder := item.Holders[0].Provider
				fair := float64(epochs*5*auditors*p.RunsOf(holder)) / float64(copies[holder])
				if got := dealt[item.ID]; math.Abs(float64(got)-fair) >= 1 || got < epochs-1 {
					t.Fatalf("%d auditors: one of %d copies was dealt %d times in %d epochs, want %.2f", auditors, copies[holder], got, epochs, fair)
				}
			}
		}
	}
}

func TestPromise4TheDealFavoursNoCopyNoByteNoSlotAndNoAuditor(t *testing.T) {
	items, r := catalogtest.Items(4, 1, 1), rand.New(rand.NewPCG(2, 0))
	for i, size := range []uint64{1, 1025, 1 << 20, 3 << 20} {
		items[i].Size = size
	}
	m := catalogtest.New(t, 7, catalogtest.Providers(1), items)
	drawn, total := map[string]map[mesh.ItemID]float64{}, map[string]float64{}
	for epoch := range mesh.Epoch(100) {
		for _, read := range plannedReads(t, dealtPlan(t, m, 1+epoch), r) {
			for _, part := range []string{fmt.Sprint("seat ", read.seat), fmt.Sprint("slot ", read.slot)} {
				if total[part]++; drawn[part] == nil {
					drawn[part] = map[mesh.ItemID]float64{}
				}
				drawn[part][read.Item]++
			}
		}
	}
	for part := range total {
		for i, want := range []float64{0.125, 0.125, 0.25, 0.5} {
			if got := drawn[part][items[i].ID] / total[part]; math.Abs(got-want) > 0.015 {
				t.Errorf("%s: the item of %d bytes got %.3f of the reads, want %.3f", part, items[i].Size, got, want)
			}
		}
	}
}

// Auditors that met the same lost copies at many providers would look like a cartel to trust.
func TestNoTwoAuditorsShareTheirCopiesAtMostProviders(t *testing.T) {
	const auditors, providers = 30, 300
	m, _ := found(t, auditors, slices.Repeat([]int{75}, providers)...) // each copy is dealt twice
	m.SetParams(t, func(p *mesh.Params) { p.MinRuns = auditors })
	first, shared := map[mesh.ItemID]int{}, map[[2]int]int{}
	for _, read := range plannedReads(t, dealtPlan(t, m, 1), rand.New(rand.NewPCG(3, 0))) {
		if other, seen := first[read.Item]; read.dealt && seen {
			shared[[2]int{other, read.seat}]++
		} else if read.dealt {
			first[read.Item] = read.seat
		}
	}
	if len(first) != 75*providers {
		t.Errorf("%d copies were dealt", len(first))
	}
	for pair, copies := range shared {
		if pair[0] == pair[1] || copies > 5*providers/8 {
			t.Errorf("seats %v share %d of their %d copies", pair, copies, 5*providers)
		}
	}
}

func TestASmallRosterReadsEachCopyAsOftenAsALargeOne(t *testing.T) {
	for _, copies := range []uint64{1, 900, 1800, 1801, 9000, 1_000_000} {
		for _, auditors := range []uint64{4, 16, 31, 300} {
			c := &mesh.Charter{Roster: make(mesh.Roster, auditors), Params: mesh.DefaultParams()}
			least := max(300, copies/6)
			if runs := auditors * challenge.RunsFor(copies, c); runs < least || runs > least+auditors {
				t.Errorf("%d auditors make %d runs for %d copies, want %d", auditors, runs, copies, least)
			}
			c.Params.Rules = 4
			if runs, want := challenge.RunsFor(copies, c), max((copies+1799)/1800, (299+auditors)/auditors); runs != want {
				t.Errorf("under rules 4, each of %d auditors makes %d runs for %d copies, want %d", auditors, runs, copies, want)
			}
		}
	}
}

// This follows "The deal" in docs/concepts/challenges.md word for word.
func TestAnyoneCanTellWhichCopyWasDealt(t *testing.T) {
	const auditors, prime, epoch, copies = 8, 11, 2000, 1700
	m, items := found(t, auditors, copies)
	p := dealtPlan(t, m, epoch)
	order := sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte("auditmesh/deal\x00"), epoch), 0, 0, 0, 0))
	pick := func(at int, n int64) int {
		v := new(big.Int).SetBytes(order[at : at+8])
		return int(v.Rsh(v.Mul(v, big.NewInt(n)), 64).Int64())
	}
	step := func(x int) int { return ((1+pick(0, prime-1))*x + pick(8, prime)) % prime }
	for seat := range auditors {
		header := batch.Header{Version: p.Version(), Epoch: epoch, Author: mesh.AuditorID(seat), Catalog: m.Version.Ref().Seq}
		turns := challenge.ShuffleTurns(challenge.Seed{byte(seat)}, 0)
		scope := batch.Scope{Mesh: m.Genesis.ID(), Slots: 1, Charter: m.Version.Charter()}
		b, err := scope.Open(batch.Sign(m.Auditors[seat], scope.Mesh, header, batch.Body{Turns: turns}).Bytes())
		if err != nil {
			t.Fatal(err)
		}
		place := step(seat)
		for place >= auditors {
			place = step(place)
		}
		for run := range p.Runs() {
			turn := int(turns[run%32])
			read := (turn/2*p.Runs()+run)*auditors + place
			want := items[(read*copies/(5*p.Runs()*auditors)+epoch)%copies].ID
			if o, err := p.Expand(m.Genesis.Schedule, []*batch.Batch{b}, run, 0, nil); err != nil || turn%2 == 0 && o.Item != want {
				t.Fatalf("seat %d, run %d asked for %v, %v; want %v", seat, run, o.Item, err, want)
			}
		}
		if _, err := scope.Open(batch.Sign(m.Auditors[seat], scope.Mesh, header, batch.Body{Turns: batch.Turns{31: 10}}).Bytes()); err == nil {
			t.Error("a batch with an eleventh turn is valid")
		}
	}
}
