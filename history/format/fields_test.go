package format

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
)

func taggedVector(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile("../../testdata/vectors/rules7/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestTheVectorsWithTaggedFieldsRead(t *testing.T) {
	g, err := ParseGenesis(taggedVector(t, "site/v1/genesis.json"))
	var want struct {
		ID Hash `json:"genesis_id"`
	}
	if err != nil || json.Unmarshal(taggedVector(t, "primitives.json"), &want) != nil || g.mesh != want.ID {
		t.Fatalf("the genesis has another fingerprint than %s, or %v", want.ID, err)
	}
	undrawn := 0
	for epoch := 1; epoch <= 10; epoch++ {
		folder := fmt.Sprintf("site/v1/epochs/%d/", epoch)
		file := taggedVector(t, folder+"head")
		for _, hash := range g.Unknown(file) {
			if err := g.Learn(taggedVector(t, "site/v1/charters/"+hash.String())); err != nil {
				t.Fatal(err)
			}
		}
		head, err := g.OpenHead(file)
		if err != nil {
			t.Fatal(err)
		}
		in, err := g.OpenInputs(head, taggedVector(t, folder+"inputs"))
		if err != nil {
			t.Fatalf("epoch %d: %v", epoch, err)
		}
		for _, b := range in.Batches {
			undrawn += b.Undrawn
		}
	}
	if undrawn == 0 {
		t.Error("no batch has undrawn runs")
	}
}

func TestAnUnknownRequiredFieldIsRefused(t *testing.T) {
	for tag, valid := range map[int]bool{2000: true, 2001: false} {
		r := &reader{data: slices.Concat(number(1), number(tag), text("x"))}
		r.fields(knownInBatch)
		if (r.end() == nil) != valid {
			t.Errorf("tag %d: %v", tag, r.err)
		}
	}
}

// A mesh of the design's size rents 4.6 PB, which is over the 2^52 that bounds other numbers.
func TestATableMayCountPetabytes(t *testing.T) {
	const bytes = 4_600_000_000_000_000
	r := &reader{data: binary.AppendUvarint([]byte{1, 0, 0, 0}, bytes)}
	if seen := r.seen(); r.err != nil || seen.Bytes != bytes {
		t.Errorf("got %d bytes, and %v", seen.Bytes, r.err)
	}
}
