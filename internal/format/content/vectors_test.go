package content

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// loadVectors reads published known answers from beside the repository.
func loadVectors(t *testing.T, name string, into any) {
	t.Helper()
	data, err := os.ReadFile("../../../../shared/vectors/" + name)
	if errors.Is(err, fs.ErrNotExist) {
		t.Skipf("../shared/vectors/%s is absent, so the known answers were not checked", name)
	}
	if err = errors.Join(err, json.Unmarshal(data, into)); err != nil {
		t.Fatal(err)
	}
}

func TestIDsMatchBLAKE3Vectors(t *testing.T) {
	var vectors struct {
		Cases []struct {
			Len  int `json:"input_len"`
			Hash string
		}
	}
	if loadVectors(t, "blake3.json", &vectors); len(vectors.Cases) == 0 {
		t.Fatal("no cases")
	}
	for _, c := range vectors.Cases {
		data := make([]byte, c.Len)
		for i := range data {
			data[i] = byte(i % 251)
		}
		if id, _ := TreeOf(data); id.String() != c.Hash[:64] || ID(data) != id {
			t.Errorf("%d bytes hash to %v and %v, want %s", c.Len, id, ID(data), c.Hash[:64])
		}
	}
}

func baoInput(n uint64) []byte {
	var data []byte
	for i := uint32(1); uint64(len(data)) < n; i++ {
		data = binary.LittleEndian.AppendUint32(data, i)
	}
	return data[:n]
}

func TestSlicesMatchBaoVectors(t *testing.T) {
	var vectors struct {
		Encode []struct {
			Size        uint64      `json:"input_len"`
			ID          mesh.ItemID `json:"bao_hash"`
			Hash        mesh.ItemID `json:"encoded_blake3"`
			Corruptions []int
		}
		Slice []struct {
			Size   uint64      `json:"input_len"`
			ID     mesh.ItemID `json:"bao_hash"`
			Slices []struct {
				Start, Len  uint64
				Hash        mesh.ItemID `json:"output_blake3"`
				Corruptions []int
			}
		}
	}
	if loadVectors(t, "bao.json", &vectors); len(vectors.Encode) == 0 || len(vectors.Slice) == 0 {
		t.Fatal("no cases")
	}
	check := func(size uint64, id mesh.ItemID, r Range, hash mesh.ItemID, corruptions []int) {
		data := baoInput(size)
		got, item := InMemory(data)
		slice := sliceOf(t, item, r)
		if got != id || ID(slice) != hash {
			t.Fatalf("%+v of %d bytes differs from the vector", r, size)
		}
		var out bytes.Buffer
		want := data[min(r.Offset, size):min(r.Offset+r.Length, size)]
		if err := ReadSlice(&out, bytes.NewReader(slice), id, size, r); err != nil || !bytes.Equal(out.Bytes(), want) {
			t.Fatalf("reading %+v of %d bytes: %v", r, size, err)
		}
		for _, at := range corruptions {
			slice[at] ^= 1
			if err := ReadSlice(io.Discard, bytes.NewReader(slice), id, size, r); !errors.Is(err, ErrMismatch) {
				t.Errorf("%+v of %d bytes, damaged at %d: %v", r, size, at, err)
			}
			slice[at] ^= 1
		}
	}
	for _, c := range vectors.Encode { // a slice of everything is the combined encoding
		check(c.Size, c.ID, Range{Length: c.Size}, c.Hash, c.Corruptions)
	}
	for _, c := range vectors.Slice {
		for _, s := range c.Slices {
			check(c.Size, c.ID, Range{Offset: s.Start, Length: s.Len}, s.Hash, s.Corruptions)
		}
	}
}
