package bulletin_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var genesis = meshtest.New(7).Genesis

func signed(signers int, entries ...bulletin.Entry) *bulletin.Bulletin {
	list := bulletin.NewList(entries)
	header := bulletin.Header{Serial: bulletin.Serial{Epoch: 3, Millis: 1_800_000_000_000}, Charter: genesis.Charter.Hash(), List: list.Commitment()}
	return &bulletin.Bulletin{Head: publishtest.CertifyBulletin(genesis.ID(), header, genesis.Charter.Roster, signers), List: list}
}

func randomEntries(r *rand.Rand, listed, providers int) (entries []bulletin.Entry) {
	for _, p := range r.Perm(providers)[:listed] {
		entries = append(entries, bulletin.Entry{Provider: mesh.ProviderID(p), Reason: bulletin.Down + bulletin.Reason(r.IntN(3))})
	}
	return entries
}

func TestOnlyAQuorumOfThisMeshCertifiesABulletin(t *testing.T) {
	panel := verdict.NewPanel(genesis.ID(), genesis.Charter.Roster)
	if err := signed(5).Head.Verify(panel); err != nil {
		t.Error(err)
	}
	if signed(4).Head.Verify(panel) == nil {
		t.Error("four of seven certified a bulletin")
	}
	if signed(5).Head.Verify(verdict.NewPanel(mesh.Hash{1}, genesis.Charter.Roster)) == nil {
		t.Error("a bulletin holds in another mesh with the same auditors")
	}
}

func TestEveryChangedBitOfABulletinIsRefused(t *testing.T) {
	panel := verdict.NewPanel(genesis.ID(), genesis.Charter.Roster)
	data := signed(5, randomEntries(rand.New(rand.NewPCG(1, 1)), 5, 1000)...).Encode()
	for i := range data {
		damaged := bytes.Clone(data)
		damaged[i] ^= 1 << (i % 8)
		if b, err := bulletin.Decode(damaged); err == nil && b.Head.Verify(panel) == nil {
			t.Errorf("a change to byte %d was accepted", i)
		}
	}
}

func TestAProofSaysWhatTheListSaysOrNothing(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 2))
		entries := randomEntries(r, r.IntN(30), 40)
		b, asked := signed(5, entries...), []mesh.ProviderID{mesh.ProviderID(r.IntN(42)), mesh.ProviderID(r.IntN(42))}
		proof, err := b.Prove(asked)
		if err != nil {
			t.Fatal(err)
		}
		for p := range mesh.ProviderID(42) {
			want := slices.DeleteFunc(slices.Clone(entries), func(e bulletin.Entry) bool { return e.Provider != p })
			got, err := bulletin.OpenProof(proof, []mesh.ProviderID{p})
			if err != nil && slices.Contains(asked, p) || err == nil && !slices.Equal(got.Entries, want) {
				t.Fatalf("seed %d, provider %d: got %v, %v; want %v", seed, p, got, err, want)
			}
		}
	}
}

func TestTheNewsOnOneItemIsSmallWith12000Suspended(t *testing.T) {
	b := signed(5, randomEntries(rand.New(rand.NewPCG(3, 3)), 12_000, 40_000)...)
	proof, err := b.Prove([]mesh.ProviderID{77, 13_001, 25_555, 39_000})
	if whole := len(b.Encode()); err != nil || len(proof) > 3000 || whole > 25_000 {
		t.Errorf("the proof has %d bytes, and the whole bulletin %d: %v", len(proof), whole, err)
	}
}

func TestABulletinNeedsTheRosterThatTheVerdictNames(t *testing.T) {
	trusted := &verdict.Header{Epoch: 10, Terms: mesh.Terms{Charter: mesh.Hash{9}}, Next: mesh.Terms{Charter: mesh.Hash{10}}, After: mesh.Terms{Charter: mesh.Hash{11}}}
	for epoch := range byte(14) {
		for charter := range byte(14) {
			h := bulletin.Header{Serial: bulletin.Serial{Epoch: mesh.Epoch(epoch)}, Charter: mesh.Hash{charter}}
			if err, want := h.Follows(trusted), epoch <= 11 && charter == max(epoch, 9); (err == nil) != want {
				t.Errorf("epoch %d, charter %d: %v", epoch, charter, err)
			}
		}
	}
}

func TestABulletinFromFarAheadIsStaleAndIsSupersededAfterTheNextVerdict(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	ahead := bulletin.Serial{Epoch: 1, Millis: uint64(now.AddDate(1, 0, 0).UnixMilli())}
	next := bulletin.Serial{Epoch: 2, Millis: uint64(now.UnixMilli())}
	if !ahead.Stale(now) || next.Stale(now) || next.Compare(ahead) <= 0 {
		t.Error("a wrong clock outlasts the next verdict")
	}
}

func FuzzDecode(f *testing.F) {
	b := signed(5, randomEntries(rand.New(rand.NewPCG(4, 4)), 9, 70_000)...)
	asked := []mesh.ProviderID{5}
	proof, _ := b.Prove(asked)
	f.Add(b.Encode())
	f.Add(proof)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = bulletin.OpenProof(data, asked)
		if b, err := bulletin.Decode(data); err == nil && !bytes.Equal(b.Encode(), data) {
			t.Error("a bulletin has two encodings")
		}
	})
}
