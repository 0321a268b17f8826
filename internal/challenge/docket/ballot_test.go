package docket

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Votes are whole or mixed, repeated, and tagged rightly, wrongly or for another
// version. The box hears some of the batches, in any order, and some other versions.
// Between them it counts for sets that leave batches out.
func TestVotesAreCountedAsOneByOneWithABoxOrWithout(t *testing.T) {
	c, r := newCourt(t), rand.New(rand.NewPCG(1, 1))
	for range 60 {
		var filed []*batch.Batch
		for author := range testAuditors {
			claims := []batch.Claim{c.claim(batch.Lost, author), c.claim(batch.Lost, author+1), c.claim(batch.Lost, author+2)}
			filed = append(filed, c.accuse(author, 0, claims...), c.sign(author, 0, batch.Body{Evidence: batch.Evidence{Claims: claims[:1]}}))
		}
		for voter := range 2 * testAuditors {
			author, slot := voter/2, mesh.Slot(1+voter%2)
			var votes []batch.Votes
			for versions := range slices.Chunk(filed, 2) {
				v := batch.Votes{Origin: versions[0].Origin(), Confirmed: []uint32{0, 7, r.Uint32N(8)}[r.IntN(3)]}
				v.Refuted = []uint32{7, r.Uint32N(8)}[r.IntN(2)] &^ v.Confirmed
				if v.Confirmed != 0 {
					v.Silent = v.Confirmed & []uint32{0, r.Uint32()}[r.IntN(2)]
					v.Tag = batch.NewTag(batch.Seed(c.Auditors[author], c.id, c.epoch, slot), versions[r.IntN(5)/4].ID())
				}
				if v.Confirmed|v.Refuted != 0 && r.IntN(4) > 0 {
					votes = append(votes, v)
				}
			}
			c.add(author, slot, batch.Evidence{Votes: batch.NewVoteList(votes)})
		}
		in, box, heard := c.input(), NewBallotBox(c.state, testAuditors, 3), slices.Concat(filed, c.batches)
		r.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
		for some := range slices.Chunk(heard[3:], len(heard)/(1+r.IntN(3))) {
			for _, b := range some {
				box.Hear(int(b.Author), b)
			}
			for _, in.Ballots = range []*BallotBox{nil, box, box} {
				authors := byAuthor(in.Charter.Roster, slices.DeleteFunc(slices.Clone(in.Batches), func(*batch.Batch) bool { return r.IntN(10) == 0 }))
				for _, got := range hold(in, authors) {
					if want := countSlowly(got.Filing, authors); got.counts != want.counts {
						t.Fatalf("got %v, want %v", got.counts, want.counts)
					}
				}
			}
		}
		c.epoch, c.batches = c.epoch+1, nil
	}
}

func countSlowly(f Filing, authors [][]*batch.Batch) (b Ballot) {
	for _, batches := range authors {
		var confirmed, refuted, silent uint32
		for _, by := range batches {
			for v := range by.Votes.All() {
				if v.Origin == f.Origin {
					confirmed, refuted, silent = confirmed|f.Confirmed(by, v), refuted|v.Refuted, silent|v.Silent
				}
			}
		}
		for i := range Members(f.Open) {
			b.Confirmers[i] += int16(confirmed >> i & 1)
			b.Refuters[i] += int16(refuted &^ confirmed >> i & 1)
			b.Silent[i] += int16(silent & confirmed >> i & 1)
		}
	}
	return b
}
