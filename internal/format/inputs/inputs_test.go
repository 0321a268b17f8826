package inputs

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

const (
	epoch  = 5
	forker = 2
)

var (
	four  = meshtest.New(4)
	scope = batch.Scope{Mesh: four.Genesis.ID(), Slots: 10, Charter: four.Genesis.Charter}
	adopt = mesh.CatalogRef{Seq: 3, Root: mesh.Hash{1}}
)

// sign returns one of an author's possible batches for a slot.
func sign(e mesh.Epoch, author mesh.AuditorID, slot mesh.Slot, variant uint8) *batch.Batch {
	body := batch.Body{Results: batch.Compress([]batch.Result{batch.Passed, batch.Passed, {Passes: variant, End: mesh.BadData}})}
	return batch.Sign(four.Auditors[author], scope.Mesh, batch.Header{Epoch: e, Slot: slot, Author: author}, body)
}

func fork(a, b *batch.Batch) Fork { return Fork{Proof: [2]batch.Signed{a.Signed, b.Signed}} }

// sample has every author's even slots. One author also signed another slot 0.
func sample() (batches []*batch.Batch, set *Set) {
	for author := range mesh.AuditorID(4) {
		for slot := mesh.Slot(0); slot < 10; slot += 2 {
			batches = append(batches, sign(epoch, author, slot, 0))
		}
	}
	batches = append(batches, sign(epoch, forker, 0, 1))
	return batches, New(epoch, adopt, batches, []Fork{fork(sign(epoch, forker, 0, 0), sign(epoch, forker, 0, 1))})
}

func TestEqualUnionsHaveOneRoot(t *testing.T) {
	batches, set := sample()
	again := slices.Concat(batches, batches[:7])
	rand.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
	otherProof := []Fork{fork(sign(epoch, forker, 3, 8), sign(epoch, forker, 3, 9))}
	if New(epoch, adopt, again, otherProof).Root() != set.Root() {
		t.Error("the root depends on order, repeats or the fork's proof")
	}
	for name, other := range map[string]*Set{
		"a batch":         New(epoch, adopt, batches[1:], otherProof),
		"a sealed hash":   New(epoch, adopt, batches[:len(batches)-1], otherProof),
		"the epoch":       New(epoch+1, adopt, batches, otherProof),
		"a change's hash": New(epoch, mesh.CatalogRef{Seq: adopt.Seq}, batches, otherProof),
	} {
		if other.Root() == set.Root() {
			t.Errorf("the root does not depend on %s", name)
		}
	}
}

func TestPromise2AForkersBatchesAreIncludedByHash(t *testing.T) {
	batches, set := sample()
	for _, b := range batches {
		if whole := set.Batch(b.Author, b.Slot) != nil; !set.Includes(b.Author, b.Slot, b.ID()) || whole == (b.Author == forker) {
			t.Errorf("auditor %d, slot %d: whole is %v", b.Author, b.Slot, whole)
		}
	}
	for _, b := range []*batch.Batch{sign(epoch, 0, 0, 1), sign(epoch, 0, 1, 0), sign(epoch, forker, 0, 2)} {
		if set.Includes(b.Author, b.Slot, b.ID()) {
			t.Errorf("a stranger for auditor %d, slot %d is included", b.Author, b.Slot)
		}
	}
	if got := set.Observations(); got != 3*5*3 {
		t.Errorf("%d observations", got)
	}
}

func TestFilesRoundTripAndEveryDamagedByteIsCaught(t *testing.T) {
	batches, _ := sample()
	for _, set := range []*Set{New(epoch, adopt, nil, nil), New(epoch, adopt, batches[9:12], []Fork{fork(batches[10], batches[20])})} {
		file := set.Encode()
		if int64(len(file)) > MaxBytes(scope) {
			t.Fatalf("%d bytes are over the bound", len(file))
		}
		opened, err := Open(scope, file)
		if err != nil || !bytes.Equal(opened.Encode(), file) || !reflect.DeepEqual(opened.Forks, set.Forks) {
			t.Fatalf("the set came back as %+v, %v", opened, err)
		}
		for i := range file {
			bad := slices.Clone(file)
			bad[i] ^= 1
			if got, err := Open(scope, bad); err == nil && got.Root() == set.Root() {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

func TestOpenRefusesSetsThatBreakTheRules(t *testing.T) {
	a, b := sign(epoch, 0, 0, 0), sign(epoch, 0, 0, 1)
	for want, set := range map[string]*Set{
		"is among those of epoch":   {Epoch: epoch, Batches: []*batch.Batch{sign(epoch+1, 0, 0, 0)}},
		"out of order":              {Epoch: epoch, Batches: []*batch.Batch{sign(epoch, 1, 0, 0), a}},
		"both a fork and a batch":   {Epoch: epoch, Batches: []*batch.Batch{a}, Forks: []Fork{fork(a, b)}},
		"of auditor 0 is not two":   {Epoch: epoch, Forks: []Fork{fork(a, a)}},
		"of auditor 1 is not two":   {Epoch: epoch, Forks: []Fork{fork(sign(epoch, 1, 0, 0), sign(epoch, 1, 1, 0))}},
		"of auditor 2 is not two":   {Epoch: epoch, Forks: []Fork{fork(sign(epoch, 2, 0, 0), a)}},
		"of one slot of epoch 6":    {Epoch: epoch + 1, Forks: []Fork{fork(a, b)}},
		"an epoch has no such slot": {Epoch: epoch, Batches: []*batch.Batch{sign(epoch, 0, 10, 0)}},
	} {
		if _, err := Open(scope, set.Encode()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func prover(tb testing.TB, set *Set) *File {
	file := set.Encode()
	f, err := OpenFile(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		tb.Fatal(err)
	}
	return f
}

func TestPromise3EveryEntryAndAbsenceHasAProof(t *testing.T) {
	_, set := sample()
	f := prover(t, set)
	for author := range mesh.AuditorID(5) {
		for slot := range mesh.Slot(10) {
			proof, err := f.Prove(author, slot)
			if err != nil {
				t.Fatal(err)
			}
			got, err := VerifyEntry(scope, set.Root(), author, slot, proof)
			want := set.Batch(author, slot)
			if err != nil || !reflect.DeepEqual(got.Fork, set.Fork(author)) || (got.Batch == nil) != (want == nil) || want != nil && got.Batch.ID() != want.ID() {
				t.Fatalf("auditor %d, slot %d: %+v, %v", author, slot, got, err)
			}
		}
	}
}

func FuzzOpen(f *testing.F) {
	batches, _ := sample()
	f.Add(New(epoch, adopt, batches[9:12], []Fork{fork(batches[10], batches[20])}).Encode())
	f.Fuzz(func(t *testing.T, file []byte) {
		if set, err := Open(scope, file); err == nil && !bytes.Equal(set.Encode(), file) {
			t.Fatal("two encodings of one set")
		}
		if f, err := OpenFile(bytes.NewReader(file), int64(len(file))); err == nil {
			_, _ = f.Prove(forker, 0) // must not panic
			_, _ = f.Prove(1, 8)
		}
	})
}

func FuzzVerifyEntry(f *testing.F) {
	_, set := sample()
	proof, _ := prover(f, set).Prove(1, 2)
	f.Add(proof)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if got, err := VerifyEntry(scope, set.Root(), 1, 2, proof); err == nil && (got.Batch == nil || got.Batch.ID() != set.Batch(1, 2).ID()) {
			t.Fatalf("proved %+v", got)
		}
	})
}
