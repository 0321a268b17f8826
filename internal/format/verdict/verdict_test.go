package verdict

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func providerRows(n int) []ProviderRow {
	rows := make([]ProviderRow, n)
	for i := range rows {
		name := fmt.Sprint("provider-", i)
		rows[i] = ProviderRow{
			ID: mesh.ProviderID(i), Name: name, URL: "https://" + name + ".example.org", Standing: Passing,
			Score: Unit, Share: Whole / uint64(n), PassingBytes: 1 << 36, Reporters: 300, Challenges: 3000, FirstRun: uint32(i), Runs: 1,
		}
	}
	return rows
}

func tableOf(rows []ProviderRow, prev *Table) *Table {
	return NewTable(prev.Successor(mesh.Hash{1}, mesh.CatalogRef{}, mesh.Hash{}), map[SectionName]*merkle.Map{
		Providers: ProviderSection(rows), Names: NameSection(prev.Section(Names), namesOf(rows)), Placements: nil,
	})
}

func smallTable() *Table { return tableOf(providerRows(20), Origin(meshtest.New(4).Genesis)) }

func certify(tb testing.TB, h Header, roster mesh.Roster, signers int) *Head {
	shares := map[int]keys.BLSSignature{}
	for _, seat := range rand.Perm(len(roster))[:signers] {
		_, secret := meshtest.Auditor(roster[seat].ID)
		shares[seat] = Sign(secret, h.Mesh, h.Epoch, h.Root())
	}
	c, err := NewPanel(h.Mesh, roster).Combine(h.Epoch, h.Root(), shares)
	if err != nil {
		tb.Fatal(err)
	}
	return &Head{h, c}
}

func TestPromise1ACertificateNeedsMoreThanTwoThirds(t *testing.T) {
	for _, n := range []int{4, 5, 6, 7, 8, 9, 300} {
		g := meshtest.New(n).Genesis
		h, panel := Origin(g).Header, NewPanel(g.ID(), g.Charter.Roster)
		if err := panel.VerifyHead(certify(t, h, g.Charter.Roster, 2*n/3)); !errors.Is(err, ErrUncertified) {
			t.Errorf("%d of %d signed: %v", 2*n/3, n, err)
		}
		head := certify(t, h, g.Charter.Roster, 2*n/3+1)
		if err := panel.VerifyHead(head); err != nil {
			t.Errorf("%d auditors: %v", n, err)
		}
		if NewPanel(mesh.Hash{1}, g.Charter.Roster).VerifyHead(head) == nil {
			t.Error("a certificate holds in another mesh")
		}
		var w wire.Writer
		if head.Certificate.Write(&w); len(w.Buf) > 125 {
			t.Errorf("the certificate of %d auditors has %d bytes", n, len(w.Buf))
		}
	}
}

func TestAShareHoldsOnlyForItsSeatEpochAndRoot(t *testing.T) {
	m := meshtest.New(4)
	panel, root := NewPanel(m.Genesis.ID(), m.Genesis.Charter.Roster), mesh.Hash{9}
	share := Sign(m.Auditors[1], m.Genesis.ID(), 7, root)
	got := []bool{
		panel.VerifyShare(1, 7, root, share), panel.VerifyShare(2, 7, root, share), panel.VerifyShare(4, 7, root, share),
		panel.VerifyShare(1, 8, root, share), panel.VerifyShare(1, 7, mesh.Hash{}, share),
	}
	if !slices.Equal(got, []bool{true, false, false, false, false}) {
		t.Errorf("got %v", got)
	}
}

func TestAChangeTakesForceTwoEpochsAfterItIsAdopted(t *testing.T) {
	g := meshtest.New(4).Genesis
	h, charter := Origin(g).Header, g.Charter.Hash()
	var got []string
	for _, seq := range []uint64{1, 0, 2, 3, 4, 1, 4} {
		if seq == 3 {
			charter = mesh.Hash{3}
		}
		h = h.Successor(mesh.Hash{}, mesh.CatalogRef{Seq: seq}, charter)
		got = append(got, fmt.Sprint(h.Terms.Catalog.Seq, h.Terms.CharterSince, h.Readable[0].Seq, h.HandsOver()))
	}
	want := []string{"0 1 0 false", "0 1 0 false", "1 1 0 false", "1 1 0 false", "2 1 0 true", "3 6 1 false", "4 6 2 false"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

// history is a Source that counts the heads it serves.
type history struct {
	heads    map[mesh.Epoch]*Head
	charters map[mesh.Hash]*mesh.Charter
	fetched  int
}

func (h *history) Head(e mesh.Epoch) ([]byte, error) {
	h.fetched++
	return h.heads[e].Encode(), nil
}

func (h *history) Charter(hash mesh.Hash) ([]byte, error) { return h.charters[hash].Encode(), nil }

// Changes come in consecutive epochs too, and one goes back to an earlier charter.
func TestFollowingCostsOneHeadForEachChangeOfCharter(t *testing.T) {
	g := meshtest.New(4).Genesis
	src := &history{heads: map[mesh.Epoch]*Head{0: {Header: Origin(g).Header}}, charters: map[mesh.Hash]*mesh.Charter{}}
	firstID := []mesh.AuditorID{0, 0, 4, 8, 12, 12, 12, 0, 16, 20, 20, 20, 20}
	for e := mesh.Epoch(1); int(e) < len(firstID); e++ {
		charter := *g.Charter
		charter.Roster = nil
		for id := range mesh.AuditorID(4) {
			a, _ := meshtest.Auditor(firstID[e] + id)
			charter.Roster = append(charter.Roster, a)
		}
		src.charters[charter.Hash()] = &charter
		h := src.heads[e-1].Successor(mesh.Hash{}, mesh.CatalogRef{Seq: uint64(e)}, charter.Hash())
		src.heads[e] = certify(t, h, src.charters[h.Terms.Charter].Roster, 3)
	}
	for from := range mesh.Epoch(len(firstID)) {
		handovers := 0
		for to := from + 1; int(to) < len(firstID); to++ {
			src.fetched = 0
			follower := NewFollower(g)
			path, err := follower.Follow(&src.heads[from].Header, src.heads[to], src)
			if err != nil || src.fetched != handovers || len(path.Handovers) != handovers || path.Charter().Hash() != src.heads[to].Terms.Charter {
				t.Fatalf("from %d to %d: %d heads fetched, want %d: %v", from, to, src.fetched, handovers, err)
			}
			if again, err := follower.Follow(&src.heads[from].Header, src.heads[to], src); err != nil || src.fetched != handovers ||
				!slices.Equal(again.Handovers, path.Handovers) || again.Charter().Hash() != path.Charter().Hash() {
				t.Fatalf("from %d to %d again: %d heads fetched in all, want %d: %v", from, to, src.fetched, handovers, err)
			}
			if src.heads[to].HandsOver() {
				handovers++
			}
		}
	}
}

func TestEveryDamagedByteOfATableIsCaught(t *testing.T) {
	table := smallTable()
	file := table.Encode()
	if got, err := ReadTable(bytes.NewReader(file), table.Root()); err != nil || !bytes.Equal(got.Encode(), file) {
		t.Fatal(err)
	}
	for i := range file {
		bad := slices.Clone(file)
		bad[i] ^= 1
		_, damaged := ReadTable(bytes.NewReader(bad), table.Root())
		_, short := ReadTable(bytes.NewReader(file[:i]), table.Root())
		if damaged == nil || short == nil {
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
}

func TestAServerCannotMakeAClientReadMoreThanTheRowsCanFill(t *testing.T) {
	table := smallTable()
	file := table.Encode()
	binary.BigEndian.PutUint64(file[2+2*8:], 1<<30)
	endless := io.MultiReader(bytes.NewReader(file), rand.NewChaCha8([32]byte{}))
	if _, err := ReadTable(endless, table.Root()); err == nil || !strings.Contains(err.Error(), "too many") {
		t.Fatalf("got %v", err)
	}
}

func TestTheLargestRowsAreWithinTheReadLimits(t *testing.T) {
	const most32, most64 = 1<<32 - 1, 1<<64 - 1
	name, address := strings.Repeat("n", mesh.MaxName), strings.Repeat("a", mesh.MaxAddress)
	table := tableOf([]ProviderRow{{
		ID: 0, Name: name, URL: address, Payee: address, FailedEpochs: most32, BarredUntil: most64, Score: Unit, Share: Whole,
		PassingBytes: most64, Challenges: most64, Silences: most64, BadData: most64, HarshChallenges: most64, HarshFailures: most64,
		EndedRuns: most64, PlannedRuns: most64, Jobs: most32, Reporters: most32, Accusers: most32, FirstRun: most32, Runs: most32,
	}}, smallTable())
	if _, err := ReadTable(bytes.NewReader(table.Encode()), table.Root()); err != nil {
		t.Fatal(err)
	}
}

func namesOf(rows []ProviderRow) map[string]mesh.ProviderID {
	names := map[string]mesh.ProviderID{}
	for _, row := range rows {
		names[row.Name] = row.ID
	}
	return names
}

func TestNamesAreTheSameWhetherUpdatedOrBuiltAnew(t *testing.T) {
	var names []string
	var section *merkle.Map
	r := rand.New(rand.NewPCG(1, 2))
	for step := range 300 {
		changed := map[string]mesh.ProviderID{}
		before := slices.Clone(names)
		for range r.IntN(4) {
			fresh := fmt.Sprint(r.Uint64())
			if i, j := r.IntN(len(names)+1), r.IntN(len(names)+1); max(i, j) == len(names) || step%3 == 0 {
				names = append(names, fresh)
			} else if names[i], names[j] = names[j], names[i]; step%3 == 1 {
				names[i] = fresh
			}
		}
		var anew merkle.Builder
		for id, name := range names {
			anew.Add([]byte(name), ProviderKey(mesh.ProviderID(id)))
			if id >= len(before) || before[id] != name {
				changed[name] = mesh.ProviderID(id)
			}
		}
		next := NameSection(section, changed)
		if next.Commitment() != anew.Map().Commitment() || len(changed) == 0 && next != section {
			t.Fatalf("step %d: the names differ, or were hashed again for nothing", step)
		}
		section = next
	}
}

func FuzzDecodeHead(f *testing.F) {
	f.Add(certify(f, smallTable().Header, meshtest.New(4).Genesis.Charter.Roster, 3).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if head, err := DecodeHead(data); err == nil && !bytes.Equal(head.Encode(), data) {
			t.Fatal("two encodings of one head")
		}
	})
}

func FuzzDecodeTable(f *testing.F) {
	table := smallTable()
	f.Add(table.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := DecodeTable(data); err == nil && !bytes.Equal(got.Encode(), data) {
			t.Fatal("two encodings of one table")
		}
		if got, err := ReadTable(bytes.NewReader(data), table.Root()); err == nil && !bytes.Equal(got.Encode(), table.Encode()) {
			t.Fatal("two tables with one root")
		}
		if file, err := OpenFile(bytes.NewReader(data), int64(len(data))); err == nil {
			_, _ = file.Prove(Exact(Providers, ProviderKey(17)), Prefix(Names, []byte("p"))) // must not panic
		}
	})
}

func BenchmarkTable40000(b *testing.B) {
	rows, origin := providerRows(40_000), Origin(meshtest.New(4).Genesis)
	first := tableOf(rows, origin)
	file := first.Encode()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"first", func() { tableOf(rows, origin).Root() }},
		{"next", func() { tableOf(rows, first).Root() }},
		{"encode", func() { first.Encode() }},
		{"decode", func() { _, _ = DecodeTable(file) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
			b.ReportMetric(float64(len(file)), "file-bytes")
		})
	}
}

func FuzzPassedEpochsHaveOneEncoding(f *testing.F) {
	providers := ProviderSection(providerRows(3))
	f.Add(uint32(0), PassedEpochsSection([]uint64{0, 300, 1 << 40}).At(0).Value)
	f.Fuzz(func(t *testing.T, first uint32, row []byte) {
		var b merkle.Builder
		b.Add(ProviderKey(mesh.ProviderID(first)), row)
		section := b.Map()
		passed, err := NewTable(Header{}, map[SectionName]*merkle.Map{Providers: providers, PassedSection: section}).PassedEpochs()
		if err == nil && PassedEpochsSection(passed).Commitment() != section.Commitment() {
			t.Errorf("the counts %v have a second encoding", passed)
		}
	})
}
