package content

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// siblingsOf turns a Bao slice of one chunk into its chunk proof, the slow way.
func siblingsOf(slice []byte, size, chunk uint64) []byte {
	var path []byte
	slice = slice[8:]
	for node := (span{0, size}); node.len() > ChunkSize; slice = slice[2*cvSize:] {
		left, right := node.split()
		sibling := slice[cvSize : 2*cvSize]
		if node = left; chunk*ChunkSize >= right.start {
			node, sibling = right, slice[:cvSize]
		}
		path = slices.Concat(sibling, path)
	}
	return slices.Concat(slice, path)
}

func TestChunkProofsAreTheSiblingsOfBaoSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range []uint64{0, 1, 1024, 1025, 7000, GroupSize, GroupSize + 1, 3*GroupSize - 1, blockSize, blockSize + 1,
		5*blockSize + 3*GroupSize + 2048, 64*blockSize + 1, 65*blockSize + GroupSize + 7} {
		data := randomBytes(size)
		id, item := InMemory(data)
		chunks := max(ceilDiv(size, ChunkSize), 1)
		for i := range uint64(100) {
			chunk := random.Uint64N(chunks)
			if i < min(chunks, 50) {
				chunk = chunks - 1 - i // the right edge, where levels are skipped
			}
			r := Range{Offset: chunk * ChunkSize, Length: 1}
			var checked bytes.Buffer
			if err := item.WriteCheckedSlice(&checked, id, r); err != nil || !bytes.Equal(checked.Bytes(), sliceOf(t, item, r)) {
				t.Fatalf("chunk %d of %d bytes: wrong checked slice (%v)", chunk, size, err)
			}
			want := siblingsOf(checked.Bytes(), size, chunk)
			proof, err := item.AppendChunkProof([]byte("head"), chunk)
			if err != nil || string(proof) != "head"+string(want) || ChunkProofSize(size, chunk) != len(want) {
				t.Fatalf("chunk %d of %d bytes: wrong proof (%v)", chunk, size, err)
			}
			got, err := VerifyChunkProof(want, id, size, chunk)
			if err != nil || !bytes.Equal(got, data[chunk*ChunkSize:min((chunk+1)*ChunkSize, size)]) {
				t.Fatalf("chunk %d of %d bytes: %v", chunk, size, err)
			}
		}
		if _, err := item.AppendChunkProof(nil, chunks); !errors.Is(err, ErrMismatch) || ChunkProofSize(size, chunks) != 0 {
			t.Errorf("a chunk past the end of %d bytes: %v", size, err)
		}
	}
}

func TestEveryDamagedByteOfAChunkProofIsCaught(t *testing.T) {
	id, item := InMemory(make([]byte, 5*GroupSize+9)) // equal chunks, so only its place tells one from another
	proof, _ := item.AppendChunkProof(nil, 37)
	refuse := func(what string, proof []byte, chunk uint64) {
		if _, err := VerifyChunkProof(proof, id, item.Size, chunk); !errors.Is(err, ErrMismatch) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	for i := range proof {
		refuse("a short proof", proof[:i], 37)
		proof[i] ^= 1
		refuse("a flipped bit", proof, 37)
		proof[i] ^= 1
	}
	refuse("a long proof", append(proof, 0), 37)
	refuse("another chunk", proof, 36)
	if n := testing.AllocsPerRun(10, func() { _, _ = VerifyChunkProof(proof, id, item.Size, 37) }); n != 0 {
		t.Errorf("verifying allocates %v times", n)
	}
}

func TestACheckedSliceShowsItsDamageToBothSides(t *testing.T) {
	for _, r := range []Range{{Offset: 100, Length: 5 * GroupSize, Grouped: true}, {Offset: 3*GroupSize + 5000, Length: 10}} {
		data := randomBytes(6*GroupSize + 9)
		id, item := InMemory(data)
		var sent bytes.Buffer
		if err := item.WriteCheckedSlice(&sent, id, r); err != nil || !bytes.Equal(sent.Bytes(), sliceOf(t, item, r)) {
			t.Fatalf("%+v: an intact item gave another slice (%v)", r, err)
		}
		data[3*GroupSize] ^= 1
		sent.Reset()
		damage, found := errors.AsType[Damage](item.WriteCheckedSlice(&sent, id, r))
		if !found || !errors.Is(item.Copy(io.Discard, id, Range{Offset: damage.Start, Length: 1}), ErrMismatch) {
			t.Errorf("%+v: the sender got %v", r, damage)
		}
		if err := ReadSlice(io.Discard, &sent, id, item.Size, r); !errors.Is(err, ErrMismatch) {
			t.Errorf("%+v: the reader got %v", r, err)
		}
	}
}

func FuzzOnlyATrueChunkProofVerifies(f *testing.F) {
	data := randomBytes(3*GroupSize + 9)
	id, item := InMemory(data)
	seed, _ := item.AppendChunkProof(nil, 20)
	f.Add(seed, item.Size, uint64(20))
	f.Fuzz(func(t *testing.T, proof []byte, size, chunk uint64) {
		got, err := VerifyChunkProof(proof, id, size, chunk)
		if err == nil && !bytes.HasPrefix(data[chunk*ChunkSize:], got) {
			t.Fatalf("chunk %d of %d bytes verified with other bytes", chunk, size)
		}
	})
}

// An item of 128 MiB has a path of 17 levels.
func BenchmarkChunkProof(b *testing.B) {
	id, item := InMemory(randomBytes(128 << 20))
	const chunks = 128 << 10
	b.Run("append", func(b *testing.B) {
		proof := make([]byte, 0, MaxChunkProof)
		for b.Loop() {
			if _, err := item.AppendChunkProof(proof, rand.Uint64N(chunks)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("verify", func(b *testing.B) {
		var asked [256]uint64
		var proofs [len(asked)][]byte
		for i := range asked {
			asked[i] = rand.Uint64N(chunks)
			proofs[i], _ = item.AppendChunkProof(nil, asked[i])
		}
		for i := uint8(0); b.Loop(); i++ {
			if _, err := VerifyChunkProof(proofs[i], id, item.Size, asked[i]); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestATopGivesTheSameProofsAndRefusesDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, size := range []uint64{blockSize + 1, 3 * blockSize, 5*blockSize + 7, 17 * blockSize, 64*blockSize + 1, 75*blockSize + GroupSize} {
		data := randomBytes(size)
		id, tree := TreeOf(data)
		plain := Item{Size: size, Data: bytes.NewReader(data), Tree: bytes.NewReader(tree)}
		top, err := ReadTop(plain.Tree, id, size)
		if err != nil {
			t.Fatal(err)
		}
		wiped := slices.Clone(tree)
		clear(wiped[:layoutOf(size).levels[0].start]) // so that only the top can give it
		topped := Item{Size: size, Data: plain.Data, Tree: bytes.NewReader(wiped), Top: top}
		for i := range uint64(40) {
			r := Range{Offset: max(random.Uint64N(size), i%4/3*(size-1)), Grouped: i%2 == 0}
			r.Length = random.Uint64N(min(size-r.Offset, 1<<(i/2+2)))
			want, _ := plain.AppendChunkProof(nil, r.Offset/ChunkSize)
			if got, err := topped.AppendChunkProof(nil, r.Offset/ChunkSize); err != nil || !bytes.Equal(got, want) || !bytes.Equal(sliceOf(t, topped, r), sliceOf(t, plain, r)) {
				t.Fatalf("%+v of %d bytes differs (%v)", r, size, err)
			}
		}
		tree[layoutOf(size).levels[1].end-1] ^= 1
		if _, err := ReadTop(plain.Tree, id, size); !errors.Is(err, ErrMismatch) {
			t.Errorf("a damaged top of %d bytes: %v", size, err)
		}
	}
}
