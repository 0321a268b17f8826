package proof_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func makePrimitives(g *mesh.Genesis) primitives {
	p := primitives{GenesisID: g.ID(), Charter: g.Charter.Hash(), Sets: setCases(), Series: seriesCases(g.ID())}
	for _, v := range []uint64{0, 127, 128, 300, 1<<32 - 1, 1<<53 + 1, 1<<64 - 1} {
		p.Numbers = append(p.Numbers, numberCase{binary.AppendUvarint(nil, v), true, v})
	}
	for _, bad := range []hexBytes{{}, {0x80}, {0x80, 0}, {0xff, 0}, append(bytes.Repeat([]byte{0xff}, 9), 2)} {
		p.Numbers = append(p.Numbers, numberCase{Bytes: bad})
	}
	for _, data := range []string{"", "abc"} {
		p.Sums = append(p.Sums, sumCase{"batch body", hexBytes(data), mesh.Sum("batch body", []byte(data))})
	}
	for i := range byte(2) {
		c := keyCase{Seed: mesh.Hash{31: i}, Digest: mesh.Sum("example", []byte{i})}
		secret := keys.FromSeed(c.Seed)
		signature, share := secret.Sign(c.Digest), secret.SignBLS(c.Digest)
		output, vrf := secret.Prove(c.Digest)
		c.Public, c.Signature, c.BLS, c.VRFProof, c.VRFOutput = secret.Public(), signature[:], share[:], vrf[:], output
		p.Keys = append(p.Keys, c)
	}
	for _, n := range []int{0, 1, 2, 3, 7, 16, 17, 50} {
		c, b := mapCase{Rows: [][2]hexBytes{}}, merkle.Builder{}
		for i := range n {
			row := [2]hexBytes{{byte(2 * i)}, fmt.Append(nil, "row ", i)}
			c.Rows = append(c.Rows, row)
			b.Add(row[0], row[1])
		}
		m := b.Map()
		c.Commitment, c.Stored = m.Commitment(), m.Bytes()
		p.Maps = append(p.Maps, c)
	}
	return p
}

func codesOf(results []batch.Result) (codes []int) {
	for _, r := range results {
		codes = append(codes, 4*int(r.Passes)+int(r.End))
	}
	return codes
}

// seriesCases spells each slot with a letter for each run.
func seriesCases(meshID mesh.Hash) []seriesCase {
	silent := batch.Result{End: mesh.NoAnswer}
	spell := func(letters string) (results []batch.Result) {
		for _, c := range strings.Repeat(letters, 4) {
			results = append(results, map[rune]batch.Result{'p': batch.Passed, '2': {Passes: 2}, 's': silent, 'b': {Passes: 1, End: mesh.BadData}}[c])
		}
		return results
	}
	sign := func(slot mesh.Slot, catalog uint64, results batch.Results) hexBytes {
		return batch.Sign(keys.FromSeed(mesh.Hash{}), meshID, batch.Header{Epoch: 1, Slot: slot, Catalog: catalog}, batch.Body{Results: results}).Bytes()
	}
	var series batch.Series
	var slots [3]batch.Results
	for slot, letters := range []string{"psssppsppppppbbp-pppp", "p---ps-ppppss--p2pppp", "-------ppsp----p2ppbp"} {
		slots[slot] = series.Shorten(1, batch.Compress(spell(letters)))
		series.Next(1, &slots[slot])
	}
	first, second, third := sign(0, 1, slots[0]), sign(1, 1, slots[1]), sign(2, 1, slots[2])
	bad := func(name string, usual batch.Result, ended int, groups ...batch.Group) seriesCase {
		return seriesCase{Name: name, Batches: []hexBytes{sign(0, 1, batch.Results{Runs: 4, Usual: usual, Ended: ended, Groups: batch.NewGroupList(groups...)})}}
	}
	two, void := batch.NewStretches([]int{1, 2}), codesOf(spell("---------s------2--b-"))
	return []seriesCase{
		{"stretches", []hexBytes{first}, true, codesOf(spell("psssppsppppppbbp-pppp"))},
		{"runs that ended in two batches", []hexBytes{first, second, third}, true, codesOf(spell("-------ppsp----p2ppbp"))},
		{"one of those is missing", []hexBytes{first, third}, true, void},
		{"one of those names another catalog", []hexBytes{sign(0, 2, slots[0]), second, third}, true, void},
		bad("the usual result is a failure", silent, 0),
		bad("more runs have ended than are unlisted", batch.Passed, 3, batch.Group{Result: silent, Runs: two}),
		bad("a stretch passes the end", batch.Passed, 0, batch.Group{Result: silent, Runs: batch.NewStretches([]int{3, 4})}),
		bad("a run is in two groups", batch.Passed, 0, batch.Group{Runs: batch.NewStretches([]int{2})}, batch.Group{Result: silent, Runs: two}),
	}
}

func setCases() (cases []setCase) {
	for _, positions := range [][]int{{}, {0}, {0, 1, 2, 3}, {5, 9, 40, 41, 300}, {3, 70_000, 4_000_000}} {
		var w wire.Writer
		batch.NewSet(positions).Write(&w)
		cases = append(cases, setCase{w.Buf, batch.MaxRuns, true, positions})
	}
	return append(cases,
		setCase{Bytes: cases[3].Bytes, Limit: 300},        // a position at the limit
		setCase{Bytes: hexBytes{1, 0, 1, 3}, Limit: 8},    // a bit set after the end
		setCase{Bytes: hexBytes{1, 0, 2, 1, 0}, Limit: 8}, // a byte too many
		setCase{Bytes: hexBytes{2, 0, 1, 1}, Limit: 100},  // cut short
	)
}
