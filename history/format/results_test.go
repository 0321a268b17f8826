package format

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
)

func TestSeriesVectors(t *testing.T) {
	const signedHeader = 5 + 80 + 32 + 64 // with numbers of one byte
	var vectors struct {
		Series []struct {
			Name    string
			Valid   bool
			Batches []Hex
			Codes   Results
		}
	}
	file, err := os.ReadFile("../../testdata/vectors/primitives.json")
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(file, &vectors); err != nil || vectors.Series == nil {
		t.Fatal("no series:", err)
	}
	for _, c := range vectors.Series {
		in, valid := new(Inputs), true
		for _, batch := range c.Batches {
			r := &reader{data: batch[signedHeader:]}
			r.results()
			valid = valid && r.err == nil
			in.Batches = append(in.Batches, &Batch{Signed: Signed{Slot: int(batch[2]), Catalog: int(batch[4])}, Encoded: r.data})
		}
		if valid != c.Valid {
			t.Errorf("%s: valid is %v", c.Name, valid)
		} else if _, results := in.Series(0); valid && !slices.Equal(results[len(results)-1], c.Codes) {
			t.Errorf("%s: read as %v", c.Name, results[len(results)-1])
		}
	}
}
