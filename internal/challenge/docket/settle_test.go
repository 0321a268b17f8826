package docket

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func TestAClaimStandsOnlyIfMoreThanFConfirmItAndFewerRefuteIt(t *testing.T) {
	c := newCourt(t)
	for i, tc := range []struct {
		confirmers, refuters int
		want                 string
	}{{0, 0, "suspect"}, {3, 3, "suspect"}, {3, 4, "intact"}, {4, 0, "lost"}, {4, 3, "lost"}, {4, 4, "intact"}, {7, 3, "lost"}} {
		c.vote(c.accuse(9, 0, c.claim(batch.Lost, i)), 1, tc.confirmers, tc.refuters)
		found := c.settle()
		c.expect(i, tc.want, fmt.Sprint(tc))
		if p := found.Providers[c.claim(batch.Lost, i).Provider]; tc.want == "lost" && (p.Lost != 1 || p.LostBytes != c.items[i].Size) {
			t.Errorf("%v: the provider's findings are %+v", tc, p)
		}
	}
}

func TestRepeatingAVoteAddsNothing(t *testing.T) {
	c := newCourt(t)
	claims := c.accuse(9, 0, c.claim(batch.Lost, 0))
	for slot := range mesh.Slot(5) {
		c.vote(claims, slot+1, 3, 0)
	}
	c.settle()
	c.expect(0, "suspect", "with f confirmers")
}

func TestVotesOnOneVersionOfABatchDoNotCountForAnother(t *testing.T) {
	c := newCourt(t)
	shown := c.sign(9, 0, batch.Body{Evidence: batch.Evidence{Claims: []batch.Claim{c.claim(batch.Lost, 0)}}})
	c.accuse(9, 0, c.claim(batch.Lost, 1))
	c.vote(shown, 1, 9, 0)
	c.settle()
	c.expect(1, "suspect", "with votes on the other version")
}

func TestUncheckedClaimsCarryOverAndThenExpire(t *testing.T) {
	c := newCourt(t)
	decided := c.accuse(9, 9, c.claim(batch.Lost, 0))
	c.accuse(8, 9, c.claim(batch.Lost, 1))
	for range Lifetime - 1 {
		c.settle()
		c.expect(1, "suspect", "unchecked")
	}
	c.vote(decided, 0, 4, 0)
	c.settle()
	c.expect(0, "lost", "confirmed in its last epoch")
	c.expect(1, "intact", "expired")
	if len(c.state.Filings) != 0 {
		t.Fatalf("still open: %+v", c.state.Filings)
	}
}

func TestALossStaysUntilMoreThanFReadThatRangeAgain(t *testing.T) {
	c := newCourt(t)
	c.vote(c.accuse(9, 0, c.claim(batch.Lost, 0)), 1, 7, 0)
	for range 2 * Lifetime {
		c.settle()
		c.expect(0, "lost", "left alone")
	}
	elsewhere := c.claim(batch.Restored, 0)
	elsewhere.Chunk = 0
	c.vote(c.accuse(9, 0, elsewhere), 1, 9, 0)
	c.vote(c.accuse(9, 2, c.claim(batch.Restored, 0)), 3, 3, 6)
	c.settle()
	c.expect(0, "lost", "after reads of another range, and f false ones")
	c.vote(c.accuse(9, 0, c.claim(batch.Restored, 0)), 1, 4, 3)
	c.settle()
	c.expect(0, "intact", "restored")
}

func TestNothingIsHeldAgainstACopyThatIsNotOwed(t *testing.T) {
	c := newCourt(t)
	c.vote(c.accuse(9, 0, c.claim(batch.Lost, 0), c.claim(batch.Lost, 8)), 1, 9, 0)
	c.settle()
	copying := c.items[1]
	copying.Holders = append(slices.Clone(copying.Holders), catalog.Holder{Provider: 7, Due: 20})
	c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{c.items[0].ID}, Items: slices.Values([]catalog.Item{copying})})

	notDue, notHolder, pastEnd, unknown := c.claim(batch.Lost, 1), c.claim(batch.Lost, 2), c.claim(batch.Lost, 3), c.claim(batch.Lost, 4)
	notDue.Provider, notHolder.Provider, pastEnd.Chunk, unknown.Provider = 7, 5, 1<<40, 1<<31
	c.vote(c.accuse(9, 0, notDue, notHolder, pastEnd, unknown), 1, 9, 0)
	c.settle()
	if rows := c.state.Placements; len(rows) != 1 || rows[0].Item != c.items[8].ID {
		t.Fatalf("rows are %+v, want only the loss that was not released", rows)
	}
}

func TestOneAccuserCannotPileClaimsOnOneProvider(t *testing.T) {
	c := newCourt(t)
	for slot := range 10 {
		c.accuse(9, mesh.Slot(slot), c.claim(batch.Lost, 2*slot*testProviders), c.claim(batch.Lost, (2*slot+1)*testProviders))
	}
	if got := c.settle().Providers[0].Suspect; got != 2 {
		t.Fatalf("%d suspect copies, want one for the run and one more", got)
	}
}

func TestClaimsBeyondAnAccusersTurnsAreIgnored(t *testing.T) {
	const auditors = MaxFilings/8 + 1 // 7 turns
	c := newCourtOf(t, auditors)
	for slot := range testProviders {
		c.accuse(9, mesh.Slot(slot), c.claim(batch.Lost, slot))
	}
	c.accuse(1, 9, c.claim(batch.Lost, testProviders))
	c.settle()
	c.expect(6, "suspect", "claimed in the last turn")
	c.expect(7, "intact", "claimed after the last turn")
	c.expect(testProviders, "suspect", "claimed by another")
}

func TestMoreThanFShutOutReportsFailAProvider(t *testing.T) {
	c := newCourt(t)
	for author := range 3 {
		c.add(author, 0, batch.Evidence{ShutOut: batch.NewSet([]int{1, 2, 5000})})
		c.add(author, 1, batch.Evidence{ShutOut: batch.NewSet([]int{1})})
	}
	c.add(3, 0, batch.Evidence{ShutOut: batch.NewSet([]int{2})})
	if p := c.settle().Providers; p[1].ShutOut || p[1].ShutOutBy != 3 || !p[2].ShutOut {
		t.Fatalf("findings are %+v", p[:3])
	}
}

func TestShuttingAuditorsOutIsNotALossOfCopies(t *testing.T) {
	c := newCourt(t)
	for author := range 4 {
		c.add(author, 0, batch.Evidence{ShutOut: batch.NewSet([]int{0})})
	}
	c.vote(c.accuse(0, 1, c.claim(batch.Lost, 0)), 2, 6, 0)
	c.vote(c.accuse(0, 3, c.claim(batch.Lost, testProviders)), 4, 7, 0)
	c.settle()
	c.expect(0, "suspect", "confirmed by under a quorum")
	c.expect(testProviders, "lost", "confirmed by a quorum")
}

func TestAJobIsPaidOnceAndOnlyIfAClientVouchedForIt(t *testing.T) {
	c := newCourt(t)
	good, forged := c.record(1, "a"), c.record(1, "b")
	forged.ClientSignature[0]++
	c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(good, good, c.record(2, "a"))})
	c.add(1, 0, batch.Evidence{Jobs: batch.NewJobList(good)})
	c.add(2, 0, batch.Evidence{Jobs: batch.NewJobList(forged)})
	c.add(2, 1, batch.Evidence{Jobs: batch.NewJobList(c.record(3, "a"))})
	vouchers := new(Vouchers)
	for range 2 {
		if _, ok := vouchers.Check(c.id, Counting{c.Genesis.Charter, job.ClientsOf(c.Genesis.Charter), nil, nil}, c.batches[2]); ok {
			t.Fatal("a forgery passed")
		}
	}
	if p := c.settle().Providers; p[1].Jobs != 1 || p[2].Jobs != 1 || p[3].Jobs != 0 {
		t.Fatalf("findings are %+v", p[:4])
	}
	c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(good)})
	if p := c.settle().Providers[1]; p.Jobs != 0 || c.state.JobsOnRecord(1) != 1 {
		t.Fatalf("a record was paid again in the next epoch: %+v", p)
	}
}

func TestOneWrongResultBarsItsProviderOnce(t *testing.T) {
	c := newCourt(t)
	c.Genesis.Charter.Params.CheatEpochs = 2
	rec := c.record(1, "a")
	c.add(0, 0, batch.Evidence{Jobs: batch.NewJobList(rec)})
	for epoch := mesh.Epoch(1); epoch < 4*Lifetime; epoch++ {
		c.vote(c.accuse(9, 1, batch.Claim{Kind: batch.WrongJob, Provider: 1, Job: &rec}), 2, 7, 0)
		want := map[bool]mesh.Epoch{true: 3}[epoch < 3]
		if got := c.settle().Providers[1].OutUntil; got != want || c.state.Barred(1, epoch+1) != (want != 0) || c.state.JobsOnRecord(1) != 0 {
			t.Fatalf("verdict %d bars it until %d, want %d", epoch, got, want)
		}
	}
	if len(c.state.WrongJobs) != 0 {
		t.Fatal("the row is kept for ever")
	}
}

func TestIdleAuditorsAreFoundByTooFewTicketsOrByMoreThanFPeers(t *testing.T) {
	c := newCourt(t)
	passes := batch.Compress(slices.Repeat([]batch.Result{batch.Passed}, 1000*challenge.TicketsPerBatch))
	for author, tickets := range []int{16, 10, 7, 0} {
		for slot := range mesh.Slot(10) {
			e := batch.Evidence{Tickets: batch.NewSet(slices.Sorted(slices.Values(rand.Perm(tickets)))), Idle: batch.NewSet([]int{8, 9})}
			if author == 3 {
				e.Idle = batch.NewSet([]int{9})
			}
			c.batches = append(c.batches, c.sign(author, slot, batch.Body{Results: passes, Evidence: e}))
		}
	}
	if got, want := c.settle().Idle, []bool{2: true, 3: true, 9: true}; !slices.Equal(got, want) {
		t.Fatalf("idle: %v, want %v", got, want)
	}
}

// TestSettleMatchesASlowCount also shows that the order of batches is of no account.
func TestSettleMatchesASlowCount(t *testing.T) {
	c, r := newCourt(t), rand.New(rand.NewPCG(1, 2))
	for round := range 10 {
		c.state = new(State)
		var filed []*batch.Batch
		for author := range testAuditors {
			filed = append(filed, c.accuse(author, 0, c.claim(batch.Lost, 3*author), c.claim(batch.Lost, 3*author+1), c.claim(batch.Lost, 3*author+2)))
		}
		var confirmers, refuters [3 * testAuditors]int
		for author := range testAuditors {
			var votes []batch.Votes
			for accuser, on := range filed {
				v := batch.Votes{Origin: on.Origin(), Refuted: 1 << 9, Tag: batch.NewTag(batch.Seed(c.Auditors[author], c.id, c.epoch, 1), on.ID())}
				for i := range 3 {
					switch r.IntN(3) {
					case 0:
						v.Confirmed |= 1 << i
						confirmers[3*accuser+i]++
					case 1:
						v.Refuted |= 1 << i
						refuters[3*accuser+i]++
					}
				}
				votes = append(votes, v)
			}
			c.add(author, 1, batch.Evidence{Votes: batch.NewVoteList(votes)})
		}
		inOrder, err := Settle(c.input())
		r.Shuffle(len(c.batches), reflect.Swapper(c.batches))
		if shuffled := c.settle(); err != nil || !reflect.DeepEqual(inOrder, shuffled) {
			t.Fatalf("round %d: the order of batches changed the findings (%v)", round, err)
		}
		for i := range confirmers {
			want := "suspect"
			if confirmers[i] > 3 && confirmers[i] > refuters[i] {
				want = "lost"
			} else if refuters[i] > 3 {
				want = "intact"
			}
			c.expect(i, want, fmt.Sprint("round ", round))
		}
	}
}

func FuzzRows(f *testing.F) {
	loss := verdict.PlacementRow{Target: batch.Target{Size: 5000, Offset: 4096, Length: 904}, Lost: true}
	f.Add(loss.Key(), loss.Encode())
	f.Add([]byte{}, new(verdict.WrongJobRow).Encode())
	f.Add([]byte{filingRow}, (&Filing{Open: 2, Claims: []batch.Claim{{}, {Chunks: 1}}}).appendTo(nil))
	f.Add([]byte{jobsRow, 0, 0, 0, 0}, []byte{rowVersion, 3})
	undrawn := wire.Writer{Buf: []byte{rowVersion}}
	job.AppendRecords(&undrawn, []job.Record{{}, {}})
	f.Add([]byte{undrawnRow, 0, 0, 0, 1, 0, 0, 0, 0}, undrawn.Buf)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if row, err := verdict.DecodePlacementRow(key, value); err == nil && (!slices.Equal(row.Key(), key) || !slices.Equal(row.Encode(), value)) {
			t.Fatal("a placement row has two encodings")
		}
		if row, err := verdict.DecodeWrongJobRow(value); err == nil && !slices.Equal(row.Encode(), value) {
			t.Fatal("a wrong job row has two encodings")
		}
		var s State
		if err := s.addCase(key, value); err == nil && len(s.Filings) == 1 && !slices.Equal(s.Filings[0].appendTo(nil), value) {
			t.Fatal("a filing has two encodings")
		}
	})
}
