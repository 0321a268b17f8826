package content

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"lukechampine.com/blake3/bao"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func randomBytes(n uint64) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func sliceOf(t testing.TB, item Item, r Range) []byte {
	t.Helper()
	var slice bytes.Buffer
	if err := item.WriteSlice(&slice, r); err != nil {
		t.Fatalf("%+v of %d bytes: %v", r, item.Size, err)
	}
	if want := SliceSize(item.Size, r); uint64(slice.Len()) != want {
		t.Fatalf("%+v of %d bytes: wrote %d, announced %d", r, item.Size, slice.Len(), want)
	}
	return slice.Bytes()
}

// opener serves a file by ranges, and counts the requests and their bytes.
func opener(file []byte, requests, total *uint64) Opener {
	return func(offset, length uint64) (io.Reader, error) {
		*requests, *total = *requests+1, *total+length
		return bytes.NewReader(file[offset : offset+length]), nil
	}
}

// The sizes straddle every boundary: chunk, group, page and second-level page.
func TestSlicesMatchTheBaoLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []uint64{1, 1024, 1025, GroupSize, GroupSize + 1, 3*GroupSize - 1, blockSize - 1, blockSize,
		blockSize + 1, 4*blockSize + 100, 5*blockSize + 3*GroupSize, 64*blockSize + 1, 65*blockSize + GroupSize + 7} {
		data := randomBytes(size)
		id, tree := TreeOf(data)
		item := Item{Size: size, Data: bytes.NewReader(data), Tree: bytes.NewReader(tree)}
		for _, group := range []int{0, 4} {
			outboard, root := bao.EncodeBuf(data, group, true)
			if id != root {
				t.Fatalf("%d bytes: wrong ID", size)
			}
			for i := range 8 {
				r := Range{Offset: random.Uint64N(size), Grouped: group > 0}
				if i < 2 {
					r.Offset = uint64(i) * (size - 1)
				}
				r.Length = 1 + random.Uint64N(min(size-r.Offset, 64<<(2*i)<<1))
				var want bytes.Buffer
				leaves := r.leaves(size, r.leafSize())
				err := bao.ExtractSlice(&want, bytes.NewReader(data[leaves.start:]), bytes.NewReader(outboard), group, r.Offset, r.Length)
				if err != nil || !bytes.Equal(sliceOf(t, item, r), want.Bytes()) {
					t.Fatalf("%+v of %d bytes differs (%v)", r, size, err)
				}
				var requests, total uint64
				remote, err := Remote(size, r, opener(tree, &requests, &total), opener(data, &requests, &total))
				var read, copied bytes.Buffer
				err = errors.Join(err, ReadSlice(&read, &want, id, size, r), remote.Copy(&copied, id, r))
				if part := data[r.Offset:][:r.Length]; err != nil || !bytes.Equal(read.Bytes(), part) || !bytes.Equal(copied.Bytes(), part) {
					t.Fatalf("reading %+v of %d bytes: %v", r, size, err)
				}
			}
		}
	}
}

func TestEveryDamagedOrMissingByteIsCaught(t *testing.T) {
	data := randomBytes(5*GroupSize + 9)
	id, item := InMemory(data)
	r := Range{Offset: 2*GroupSize - 500, Length: 1000}
	slice := sliceOf(t, item, r)
	for at := range slice {
		var out bytes.Buffer
		slice[at] ^= 0x10
		err := ReadSlice(&out, bytes.NewReader(slice), id, item.Size, r)
		if slice[at] ^= 0x10; !errors.Is(err, ErrMismatch) || !bytes.HasPrefix(data[r.Offset:], out.Bytes()) {
			t.Fatalf("damage at %d gave %v, or let wrong bytes out", at, err)
		}
		if err := ReadSlice(io.Discard, bytes.NewReader(slice[:at]), id, item.Size, r); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("a slice cut at %d gave %v", at, err)
		}
	}
	r.Offset += GroupSize
	if err := ReadSlice(io.Discard, bytes.NewReader(slice), id, item.Size, r); !errors.Is(err, ErrMismatch) {
		t.Errorf("an answer replayed for another range gave %v", err)
	}
}

// countingZeros is a file of any size that counts the bytes read.
type countingZeros struct{ read int }

func (z *countingZeros) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	z.read += len(p)
	return len(p), nil
}

func TestASliceOfAHugeItemReadsOnePageALevel(t *testing.T) {
	for size, levels := range map[uint64]int{10 << 30: 4, MaxSize: maxLevels} {
		var data, tree countingZeros
		sliceOf(t, Item{Size: size, Data: &data, Tree: &tree}, Range{Offset: size / 3, Length: 1024})
		if data.read != GroupSize || tree.read > levels*pageSize {
			t.Errorf("%d bytes: read %d of data and %d of the tree", size, data.read, tree.read)
		}
	}
}

func TestDamagedFilesAreNamed(t *testing.T) {
	data := randomBytes(3 * GroupSize)
	id, tree := TreeOf(data)
	size := uint64(len(data))
	for name, item := range map[string]Item{
		"item":      {Size: size, Data: bytes.NewReader(data[:size-1]), Tree: bytes.NewReader(tree)},
		"tree file": {Size: size, Data: bytes.NewReader(data), Tree: bytes.NewReader(tree[:len(tree)-1])},
	} {
		if err := item.Copy(io.Discard, id, Range{Length: size}); !errors.Is(err, ErrMismatch) || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("a short %s gave %v", name, err)
		}
	}
	if CheckTree(bytes.NewReader(tree), size) != nil || !errors.Is(CheckTree(bytes.NewReader(tree), size+1), ErrMismatch) {
		t.Error("the size in the tree file was not checked")
	}
	if tree[0]++; CheckTree(bytes.NewReader(tree), size) == nil {
		t.Error("a tree file of another version passed")
	}
	if _, err := Hash(bytes.NewReader(data), size+1, nil); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("hashing short data gave %v", err)
	}
}

func FuzzOnlyTrueBytesGetOut(f *testing.F) {
	data := randomBytes(2*GroupSize + 77)
	id, item := InMemory(data)
	_, tree := TreeOf(data)
	f.Add(sliceOf(f, item, Range{Offset: 20000, Length: 10}), uint64(20000), uint64(10), false)
	f.Add(tree, uint64(1), uint64(1<<64-1), true)
	f.Fuzz(func(t *testing.T, input []byte, offset, length uint64, grouped bool) {
		r := Range{offset, length, grouped}
		want := data[r.wanted(item.Size).start:r.wanted(item.Size).end]
		var asSlice, asTree bytes.Buffer
		for out, err := range map[*bytes.Buffer]error{
			&asSlice: ReadSlice(&asSlice, bytes.NewReader(input), id, item.Size, r),
			&asTree:  Item{Size: item.Size, Data: item.Data, Tree: bytes.NewReader(input)}.Copy(&asTree, id, r),
		} {
			if !bytes.HasPrefix(want, out.Bytes()) || err == nil && out.Len() != len(want) {
				t.Fatalf("wrong bytes got out, with error %v", err)
			}
		}
	})
}

func FuzzParseRead(f *testing.F) {
	path, query, _ := strings.Cut(string(AppendRead(nil, mesh.ItemID{1}, Range{5, 7, true})), "?")
	f.Add(path, query)
	f.Add(path, "offset=-1&length=99999999999")
	f.Fuzz(func(t *testing.T, path, query string) {
		id, r, err := ParseRead(path, query)
		if err != nil {
			return
		}
		path, query, _ = strings.Cut(string(AppendRead(nil, id, r)), "?")
		if id2, r2, err := ParseRead(path, query); err != nil || id2 != id || r2 != r || r.Length > MaxRead {
			t.Fatalf("%+v came back as %+v: %v", r, r2, err)
		}
	})
}

func BenchmarkSlice(b *testing.B) {
	id, item := InMemory(randomBytes(160 << 20))
	r := Range{Offset: 77_777 * ChunkSize, Length: 4096}
	slice := sliceOf(b, item, r)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			_ = item.WriteSlice(io.Discard, r)
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			_ = ReadSlice(io.Discard, bytes.NewReader(slice), id, item.Size, r)
		}
	})
	for name, grouped := range map[string]bool{"whole in chunks": false, "whole in groups": true} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(item.Size))
			for b.Loop() {
				_ = item.WriteSlice(io.Discard, Range{Length: item.Size, Grouped: grouped})
			}
		})
	}
}
