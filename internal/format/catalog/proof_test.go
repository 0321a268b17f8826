package catalog_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// specRoot is the item root exactly as docs/reference/catalog-format.md defines it.
func specRoot(items []catalog.Item, bit int) [32]byte {
	if len(items) == 1 {
		b := append([]byte("auditmesh/catalog/leaf\x00"), items[0].ID[:]...)
		b = binary.AppendUvarint(binary.AppendUvarint(b, items[0].Size), uint64(len(items[0].Holders)))
		for _, h := range items[0].Holders {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(h.Provider)), uint64(h.Due))
		}
		return sha256.Sum256(b)
	}
	var sides [2][]catalog.Item
	for _, it := range items {
		side := it.ID[bit/8] >> (7 - bit%8) & 1
		sides[side] = append(sides[side], it)
	}
	if len(sides[0]) == 0 || len(sides[1]) == 0 {
		return specRoot(items, bit+1)
	}
	left, right := specRoot(sides[0], bit+1), specRoot(sides[1], bit+1)
	return sha256.Sum256(slices.Concat([]byte("auditmesh/catalog/fork\x00"), []byte{byte(bit)}, left[:], right[:]))
}

func TestRootsAreAsDocumented(t *testing.T) {
	for _, n := range []int{1, 2, 32, 33, 2000} {
		items := catalogtest.Items(n, 3, 2)
		m := catalogtest.New(t, 4, catalogtest.Providers(3), items)
		change, itemsRoot := changeBytes(m.Store, 1), specRoot(items, 0)
		digest := sha256.Sum256(append([]byte("auditmesh/catalog/change\x00"), change[:240]...))
		root := sha256.Sum256(slices.Concat([]byte("auditmesh/catalog/root\x00"), digest[:], change[176:208], itemsRoot[:]))
		if !bytes.Equal(change[208:240], itemsRoot[:]) || root != m.Version.Ref().Root {
			t.Errorf("%d items: root %s, want %x", n, m.Version.Ref().Root, root)
		}
	}
}

func TestNoAlteredProofVerifies(t *testing.T) {
	m, items := small(t)
	root := m.Version.Ref().Root
	for _, id := range []mesh.ItemID{items[7].ID, {0x80}} {
		good := must(m.Version.ProveItem(id))
		for i := range 8 * len(good) {
			bad := slices.Clone(good)
			bad[i/8] ^= 1 << (i % 8)
			for _, proof := range [][]byte{bad, good[:i/8], append(slices.Clone(good), bad[:1+i/8]...)} {
				if _, _, err := catalog.VerifyItem(root, id, proof); !errors.Is(err, catalog.ErrBadProof) {
					t.Fatalf("bit %d: %v", i, err)
				}
			}
		}
	}
}

func TestNoProofShowsAListedItemAbsent(t *testing.T) {
	m, items := small(t)
	proofs := [][]byte{must(m.Version.ProveProvider(0))}
	for _, other := range items[1:] {
		proofs = append(proofs, must(m.Version.ProveItem(other.ID)))
	}
	for i, proof := range proofs {
		if _, _, err := catalog.VerifyItem(m.Version.Ref().Root, items[0].ID, proof); !errors.Is(err, catalog.ErrBadProof) {
			t.Fatalf("proof %d: %v", i, err)
		}
	}
}

func TestProviderProofsFromAServerAndFromAMirror(t *testing.T) {
	providers := catalogtest.Providers(700)
	m := catalogtest.New(t, 4, providers, nil)
	providers[300].URL, providers[300].Payee, providers[300].Kind = "https://moved.invalid/x", "someone", catalog.Stock
	v := m.Change(t, catalog.Draft{Providers: providers[300:301]})
	for _, prover := range []catalog.Prover{v, remote(m.Store, v.Ref())} {
		for _, id := range []mesh.ProviderID{0, 300, 699, 700, 1 << 24} {
			got, found, err := catalog.VerifyProvider(v.Ref().Root, id, must(prover.ProveProvider(id)))
			if err != nil || found != (id < 700) || found && got != providers[id] {
				t.Errorf("%T, provider %d: %v, %v, %v", prover, id, got, found, err)
			}
		}
	}
}

func FuzzVerifyItem(f *testing.F) {
	m, items := small(f)
	f.Add(must(m.Version.ProveItem(items[0].ID)))
	f.Add(must(m.Version.ProveProvider(0)))
	f.Fuzz(func(t *testing.T, proof []byte) {
		root := m.Version.Ref().Root
		if got, _, err := catalog.VerifyItem(root, items[0].ID, proof); err == nil && !reflect.DeepEqual(got, items[0]) {
			t.Errorf("proved %v", got)
		}
		if got, _, err := catalog.VerifyProvider(root, 0, proof); err == nil && got != m.Version.Providers()[0] {
			t.Errorf("proved %v", got)
		}
	})
}

func FuzzLyingMirror(f *testing.F) {
	m, items := small(f)
	f.Add(must(os.ReadFile(must(m.Store.TreeFile(1)))))
	f.Fuzz(func(t *testing.T, file []byte) {
		ref, id := m.Version.Ref(), items[0].ID
		mirror, err := catalog.OpenRemote(ref, func(uint64) (io.ReaderAt, error) { return bytes.NewReader(file), nil })
		if err != nil {
			return
		}
		proof, _ := mirror.ProveItem(id)
		if got, _, err := catalog.VerifyItem(ref.Root, id, proof); err == nil && !reflect.DeepEqual(got, items[0]) {
			t.Errorf("proved %v", got)
		}
	})
}
