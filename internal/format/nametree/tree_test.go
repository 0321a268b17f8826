package nametree

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A memoryLog counts its reads.
type memoryLog struct {
	data  []byte
	reads int
}

func (l *memoryLog) tree(root Ref) Tree {
	return Tree{Root: root, Cache: new(Cache), Read: func(into []byte, offset uint64) error {
		l.reads++
		copy(into, l.data[offset:])
		return nil
	}}
}

func (l *memoryLog) edit(root Ref, changes map[string]string) Ref {
	log := func(data []byte) (uint64, error) {
		l.data = append(l.data, data...)
		return uint64(len(l.data) - len(data)), nil
	}
	return must(l.tree(root).Edit(log, func(put func(string, []byte) error) (err error) {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			err = errors.Join(err, put(key, []byte(changes[key])))
		}
		return err
	}))
}

func withNodeSize(t *testing.T, size int) {
	was := NodeSize
	NodeSize = size
	t.Cleanup(func() { NodeSize = was })
}

func TestEveryRootReadsLikeTheMapThatItWasMadeFrom(t *testing.T) {
	withNodeSize(t, 100)
	for seed := range uint64(12) {
		r, log := rand.New(rand.NewPCG(seed, 0)), new(memoryLog)
		key := func(n int) string { return fmt.Sprintf("/\xff%04d", n) }
		roots, models := []Ref{{}}, []map[string]string{{}}
		for step := range 40 {
			changes, model := map[string]string{}, maps.Clone(models[step])
			start, stride, deleting := r.IntN(600), 1+r.IntN(3), r.IntN(3) == 0
			for i := range 1 << r.IntN(11) {
				k := key((start + i*stride) % 600)
				if changes[k], model[k] = fmt.Sprint(step), fmt.Sprint(step); deleting {
					changes[k] = ""
					delete(model, k)
				}
			}
			roots, models = append(roots, log.edit(roots[step], changes)), append(models, model)
		}
		for i, root := range roots {
			from, other := key(r.IntN(600)), r.IntN(len(roots))
			var got, want []string
			must(0, log.tree(root).Scan(from, func(k string, v []byte) error { got = append(got, k, string(v)); return nil }))
			for _, k := range slices.Sorted(maps.Keys(models[i])) {
				if k >= from {
					want = append(want, k, models[i][k])
				}
			}
			if !slices.Equal(got, want) || string(must(log.tree(root).Get(from))) != models[i][from] {
				t.Fatalf("seed %d: root %d reads %q, want %q", seed, i, got, want)
			}
			patched := maps.Clone(models[other])
			must(0, Diff(log.tree(roots[other]), log.tree(root), func(k string, was, is []byte) error {
				if patched[k] != string(was) || bytes.Equal(was, is) {
					t.Fatalf("seed %d: %q went from %q to %q", seed, k, was, is)
				}
				if patched[k] = string(is); is == nil {
					delete(patched, k)
				}
				return nil
			}))
			if !maps.Equal(patched, models[i]) {
				t.Fatalf("seed %d: the difference from root %d to %d is incomplete", seed, other, i)
			}
		}
	}
}

func TestOneRecordCostsOneNodeOfEachLevel(t *testing.T) {
	log, all := new(memoryLog), map[string]string{}
	for i := range 100_000 {
		id := content.ID(fmt.Append(nil, i))
		all[fmt.Sprintf("/flat/%06d", i)] = string(id[:])
	}
	root := log.edit(Ref{}, all)
	for i := range 300 {
		key, before, size := fmt.Sprintf("/flat/%d-%03d", i%3*5, i), root, len(log.data)
		log.reads = 0
		root = log.edit(root, map[string]string{key: "new"})
		must(log.tree(root).Get(key))
		must(0, Diff(log.tree(before), log.tree(root), func(string, []byte, []byte) error { return nil }))
		if written := len(log.data) - size; log.reads > 12 || written > 4*NodeSize {
			t.Fatalf("edit %d read %d nodes, and wrote %d bytes", i, log.reads, written)
		}
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	withNodeSize(t, 20)
	log, all := new(memoryLog), map[string]string{}
	for i := range 30 {
		all[fmt.Sprint(i)] = "value"
	}
	root := log.edit(Ref{}, all)
	for i := range log.data {
		log.data[i] ^= 1
		if err := log.tree(root).Scan("", func(string, []byte) error { return nil }); !errors.Is(err, ErrDamaged) {
			t.Fatalf("byte %d: %v", i, err)
		}
		log.data[i] ^= 1
	}
}

func TestALogHasFewSmallPacksAndIsUploadedFewTimes(t *testing.T) {
	var packs Packs
	var uploaded uint64
	r := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		appended := 20_000 + r.Uint64N(40_000)
		size := packs.Size() + appended
		for packs = packs.Kept(appended); packs.Size() < size; {
			p := Pack{Size: min(size-packs.Size(), PackSize)}
			packs, uploaded = append(packs, p), uploaded+p.Size
		}
		if uint64(len(packs)) > size/PackSize+9 {
			t.Fatalf("%d bytes are in %d packs", size, len(packs))
		}
	}
	if times := float64(uploaded) / float64(packs.Size()); times > 8 {
		t.Errorf("each byte was uploaded %.1f times", times)
	}
}

func TestAPointerSpellsItsHeadInEntriesThatACatalogTakes(t *testing.T) {
	for _, head := range [][32]byte{{}, [32]byte(bytes.Repeat([]byte{0xff}, 32)), content.ID(nil)} {
		var sizes PointerSizes
		for word, it := range PointerTo(1, head) {
			sizes[1][word] = it.Size
			if it.Check() != nil || !IsPointer(it.ID) {
				t.Errorf("entry %+v", it)
			}
		}
		if sizes.Head() != head {
			t.Errorf("%x became %s", head, sizes.Head())
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(encodeNode([]entry{{key: "a", value: []byte("1")}, {key: "ab", value: []byte("2")}}))
	f.Add(encodeNode([]entry{{level: 1, key: "a"}}))
	f.Add(PublicHead{Packs: Packs{{Size: 1}}}.Encode())
	f.Add(PublicFile{Modified: time.Unix(-5, 0)}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := decodeNode(data); err == nil && len(must(decodeNode(encodeNode(entries)))) != len(entries) {
			t.Error("a node changed")
		}
		if h, err := DecodePublicHead(data); err == nil && !bytes.Equal(h.Encode(), data) {
			t.Error("a head changed")
		}
		if file, err := DecodePublicFile(data); err == nil && !bytes.Equal(file.Encode(), data) {
			t.Error("a file changed")
		}
	})
}

func TestPagesOfAListingGiveEachNameOnceInByteOrder(t *testing.T) {
	withNodeSize(t, 40)
	r, log, all := rand.New(rand.NewPCG(1, 0)), new(memoryLog), map[string]string{}
	word := func(most int) (w string) {
		for range r.IntN(most + 1) {
			w += []string{"a", "a/", "a.", "a0", "\xff", "\xff/"}[r.IntN(6)]
		}
		return w
	}
	for range 400 {
		all[word(4)+"a"] = "file"
	}
	tree := log.tree(log.edit(Ref{}, all))
	for range 600 {
		prefix, limit := word(2), 1+r.IntN(4)
		delimiter := []string{"", "/", "/", "\xff", "a.", "aa"}[r.IntN(6)]
		var want, got []string
		for path := range all {
			if rest, inside := strings.CutPrefix(path, prefix); inside && delimiter == "" {
				want = append(want, path)
			} else if inside {
				want = append(want, prefix+strings.SplitAfter(rest, delimiter)[0])
			}
		}
		slices.Sort(want)
		for after, more := "", true; more; {
			end := len(got) + limit
			more = false
			must(0, tree.List(prefix, after, delimiter, func(path string, _ []byte) error {
				if more = len(got) == end; more {
					return ErrStop
				}
				got, after = append(got, path), path
				return nil
			}))
		}
		if !slices.Equal(got, slices.Compact(want)) {
			t.Fatalf("under %q: %q, want %q", prefix, got, want)
		}
	}
}

// The keys of published names are public, so the bytes under the cipher are input too.
func FuzzOpenNode(f *testing.F) {
	f.Add(compressor().EncodeAll(encodeNode([]entry{{key: "a", value: make([]byte, 9000)}}), nil))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		var ref Ref
		if _, err := openNode(ref, ref.cipher().Seal(nil, zeroNonce, compressed, nil)); err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("the node is neither opened nor called damaged: %v", err)
		}
	})
}
