package stripe_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

func TestTheDefaultCodesAndTheirThresholds(t *testing.T) {
	for homes, want := range map[int]string{49: "0-of-0", 50: "8-of-24 19 22", 159: "8-of-24 19 22", 160: "32-of-80 64 72"} {
		code, coded := stripe.ForHomes(homes)
		got := code.String()
		if coded {
			got = fmt.Sprint(code, code.RebuildAt(), code.Settled())
		}
		if got != want {
			t.Errorf("%d homes get %s, want %s", homes, got, want)
		}
	}
	for n := 2; n <= stripe.MaxShards; n++ {
		for k := 1; k < n; k++ {
			c, err := stripe.ParseCode(fmt.Sprintf("%d-of-%d", k, n))
			if err != nil || c.RebuildAt() < k || c.Settled() <= c.RebuildAt() || c.Settled() > n {
				t.Fatalf("%s is rebuilt at %d and settled at %d: %v", c, c.RebuildAt(), c.Settled(), err)
			}
		}
	}
	for _, bad := range []string{"", "4", "4-of-4", "0-of-3", "4-of-257", "4-of-8x", "+4-of-8", "-1-of-8"} {
		if _, err := stripe.ParseCode(bad); err == nil {
			t.Errorf("%q was taken for a code", bad)
		}
	}
}

type blockReader func(at, length uint64, blocks [][]byte) error

func rebuild(s stripe.Stripe, read blockReader, out map[int]io.Writer) error {
	r, err := stripe.NewRebuilder(s, out)
	first, n := s.Code.Rows(0, s.Length)
	for at := first; at < first+n && err == nil; at += stripe.CellSize {
		cells := make([][]byte, s.Code.N)
		err = errors.Join(read(at, stripe.CellSize, cells), r.Row(cells))
	}
	if err != nil {
		return err
	}
	return r.Close()
}

// someOf reads k shards, and other ones each time.
func someOf(rng *rand.Rand, shards [][]byte, k int) blockReader {
	return func(at, length uint64, blocks [][]byte) error {
		for _, i := range rng.Perm(len(shards))[:k] {
			blocks[i] = shards[i][at:][:length]
		}
		return nil
	}
}

// opener decodes extents from K shards that are drawn at random.
func opener(t *testing.T, rng *rand.Rand, coded []stripetest.Coded, locate func(offset, length uint64) []stripe.Extent) content.Opener {
	return func(offset, length uint64) (io.Reader, error) {
		var got []byte
		for _, e := range locate(offset, length) {
			c := coded[slices.IndexFunc(coded, func(c stripetest.Coded) bool { return c.ID() == e.Stripe })]
			at, n := c.Code.Rows(e.Offset, e.Length)
			blocks := make([][]byte, c.Code.N)
			coder, err := stripe.NewCoder(c.Code)
			if err := errors.Join(err, someOf(rng, c.Bytes, c.Code.K)(at, n, blocks), coder.Decode(blocks)); err != nil {
				t.Fatal(err)
			}
			got = c.Code.AppendPayload(got, blocks, at, e.Offset, e.Length)
		}
		return bytes.NewReader(got), nil
	}
}

func checkRead(t *testing.T, rng *rand.Rand, coded []stripetest.Coded, l stripe.Layout, data []byte) {
	t.Helper()
	size, start := uint64(len(data)), rng.Uint64N(uint64(len(data)))
	for _, r := range []content.Range{{Length: size}, {Offset: start, Length: 1 + rng.Uint64N(size-start)}} {
		tree := opener(t, rng, coded, func(offset, length uint64) []stripe.Extent { return l.Tree(size, offset, length) })
		it, err := content.Remote(size, r, tree, opener(t, rng, coded, l.Data))
		var got bytes.Buffer
		if err == nil {
			err = it.Copy(&got, content.ID(data), r)
		}
		if err != nil || !bytes.Equal(got.Bytes(), data[r.Offset:][:r.Length]) {
			t.Fatalf("reading %+v of %d bytes: %v", r, size, err)
		}
	}
}

func TestAnyKShardsGiveEveryByteAndEveryOtherShard(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 1))
		code := []stripe.Code{{K: 1, N: 2}, {K: 2, N: 3}, {K: 4, N: 8}, {K: 8, N: 24}, {K: 32, N: 80}}[seed%5]
		var items [][]byte
		for i := range 1 + rng.IntN(8) {
			items = append(items, stripetest.Bytes(seed<<8|uint64(i), 2+rng.IntN(1<<rng.IntN(21))))
		}
		c := stripetest.Pack(t, code, items...)
		for i, data := range items {
			checkRead(t, rng, []stripetest.Coded{c}, c.Layout(i), data)
			if e := c.Entries[i]; len(data) <= content.GroupSize && len(slices.Collect(code.Pieces(e.Offset, e.Length))) != 1 {
				t.Errorf("seed %d: an item of %d bytes takes more than one read", seed, len(data))
			}
		}
		out := map[int]io.Writer{}
		for _, i := range rng.Perm(code.N)[:1+rng.IntN(code.N)] {
			out[i] = new(bytes.Buffer)
		}
		if err := rebuild(c.Stripe, someOf(rng, c.Bytes, code.K), out); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for i, w := range out {
			got := w.(*bytes.Buffer).Bytes()
			if !bytes.Equal(got, c.Bytes[i]) || content.ID(got) != c.Shards[i] || uint64(len(got)) != c.ID().ShardSize() {
				t.Fatalf("seed %d: shard %d was rebuilt wrong", seed, i)
			}
		}
		if err := rebuild(c.Stripe, someOf(rng, c.Bytes, code.K-1), out); !errors.Is(err, stripe.ErrTooFew) {
			t.Fatalf("seed %d: with a shard too few: %v", seed, err)
		}
	}
}

func TestAHugeItemSpansStripes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, 448 << 10, 449 << 10, 3<<20 + 17} {
		data := stripetest.Bytes(1, size)
		coded, l := stripetest.Split(t, stripe.Code{K: 3, N: 5}, 512<<10, data)
		if want := (stripe.StoredSize(uint64(size)) + 448<<10 - 1) / (448 << 10); uint64(len(l)) != want {
			t.Errorf("%d bytes take %d stripes, want %d", size, len(l), want)
		}
		checkRead(t, rng, coded, l, data)
	}
}

func TestContentsStayWithinTheirCapacity(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	c, refused := stripe.NewContents(stripe.Code{K: 4, N: 8}, 4<<20), 0
	for i := 0; refused < 100; i++ {
		if !c.Add(content.ID(fmt.Append(nil, i)), 1+rng.Uint64N(4000)) {
			refused++
		}
	}
	if c.Length() > 4<<20 || c.Length() < 4<<20-stripe.CellSize || c.Count() < 1024 {
		t.Errorf("%d items take %d bytes", c.Count(), c.Length())
	}
}

func TestWrongBytesAreNeverEncodedOrRebuiltInSilence(t *testing.T) {
	data := stripetest.Bytes(1, 100_000)
	if err := stripe.WriteStored(io.Discard, content.ID(data[1:]), 100_000, bytes.NewReader(data), nil); !errors.Is(err, content.ErrMismatch) {
		t.Errorf("bytes of another item: %v", err)
	}
	contents := stripe.NewContents(stripe.Code{K: 2, N: 4}, 0)
	contents.Add(content.ID(data[:10]), 10)
	for _, n := range []int{9, 11} {
		e, err := stripe.NewEncoder(contents, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = e.Write(data[:n])
		if _, err := e.Close(); err == nil {
			t.Errorf("%d bytes were taken for an item of 10", n)
		}
	}
	c := stripetest.Pack(t, stripe.Code{K: 2, N: 4}, data)
	c.Bytes[0][stripe.HeaderSize+5]++
	if err := rebuild(c.Stripe, someOf(rand.New(rand.NewPCG(1, 1)), c.Bytes[:2], 2), map[int]io.Writer{3: nil}); !errors.Is(err, content.ErrMismatch) {
		t.Errorf("rebuilding from a damaged shard: %v", err)
	}
}

func TestNoShardIsRebuiltUnderItsIDFromAWrongByte(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 7))
		code := []stripe.Code{{K: 1, N: 2}, {K: 2, N: 4}, {K: 8, N: 24}, {K: 32, N: 80}}[seed%4]
		c := stripetest.Pack(t, code, stripetest.Bytes(seed, 2+rng.IntN(300_000)))
		order := rng.Perm(code.N)
		sources := func(at, length uint64, blocks [][]byte) error {
			for _, i := range order[:code.K] {
				blocks[i] = c.Bytes[i][at:][:length]
			}
			return nil
		}
		missing := map[int]io.Writer{order[code.K]: nil}
		if err := rebuild(c.Stripe, sources, missing); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		c.Bytes[order[0]][stripe.HeaderSize+rng.IntN(stripe.CellSize)]++
		if err := rebuild(c.Stripe, sources, missing); !errors.Is(err, content.ErrMismatch) {
			t.Errorf("seed %d: rebuilding shard %d from a damaged shard %d: %v", seed, order[code.K], order[0], err)
		}
	}
}

func TestTheTableOfContentsIsVerified(t *testing.T) {
	c := stripetest.Pack(t, stripe.Code{K: 2, N: 4}, stripetest.Bytes(1, 10), stripetest.Bytes(2, 99_000))
	payload := c.Code.AppendPayload(nil, c.Bytes, 0, 0, c.Length)
	if got, err := stripe.ReadTable(c.Stripe, bytes.NewReader(payload)); err != nil || !slices.Equal(got, c.Entries) {
		t.Fatalf("got %v, %v; want %v", got, err, c.Entries)
	}
	for i := range 16 + 2*64 {
		damaged := slices.Clone(payload)
		damaged[i]++
		if _, err := stripe.ReadTable(c.Stripe, bytes.NewReader(damaged)); !errors.Is(err, stripe.ErrTable) {
			t.Errorf("with byte %d wrong: %v", i, err)
		}
	}
}

// A stripe's ID hashes every byte of every shard. If one of these changes, stored stripes can no longer be rebuilt.
func TestFixedVectors(t *testing.T) {
	long := make([]byte, 3_000_000)
	for i := range long {
		long[i] = byte(i % 251)
	}
	for code, want := range map[stripe.Code]string{
		{K: 4, N: 8}:   "000c4315dc3dcc72e84af84071e14942216b9d5019a3349232f837520099",
		{K: 8, N: 24}:  "000643153a1cd31c9eccebcba9fa7c031ea9ff76b37d94328598ff4f1555",
		{K: 32, N: 80}: "00024315abad41dfc7edc81ee38ecf9efd785a087ac020d824c37ada2aaf",
	} {
		if got := stripetest.Pack(t, code, []byte("abc"), long, long[:20_000]).ID().String(); got != want {
			t.Errorf("%s gives stripe %s, want %s", code, got, want)
		}
	}
}

// This is the code as docs/concepts/stripes.md defines it, with no library.
func TestParityIsByTheCauchyMatrix(t *testing.T) {
	times := func(a, b byte) (product byte) {
		for ; b > 0; b >>= 1 {
			product ^= a * (b & 1)
			a = a<<1 ^ 0x1d*(a>>7)
		}
		return product
	}
	var inverse [256]byte
	for ab := range 1 << 16 {
		if times(byte(ab>>8), byte(ab)) == 1 {
			inverse[ab>>8] = byte(ab)
		}
	}
	c := stripetest.Pack(t, stripe.Code{K: 32, N: 80}, stripetest.Bytes(1, 5<<20))
	for at := stripe.HeaderSize; at < stripe.HeaderSize+3*stripe.CellSize; at += 499 {
		for p := 32; p < 80; p++ {
			var sum byte
			for d := range 32 {
				sum ^= times(inverse[p^d], c.Bytes[d][at])
			}
			if sum != c.Bytes[p][at] {
				t.Fatalf("byte %d of shard %d is %d, want %d", at, p, c.Bytes[p][at], sum)
			}
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	data := stripetest.Bytes(1, 128<<20)
	id, contents := content.ID(data), stripe.NewContents(stripe.Code{K: 32, N: 80}, 0)
	contents.Add(id, uint64(len(data)))
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		e, err := stripe.NewEncoder(contents, nil)
		if err != nil {
			b.Fatal(err)
		}
		err = stripe.WriteStored(e, id, uint64(len(data)), bytes.NewReader(data), nil)
		if _, closing := e.Close(); err != nil || closing != nil {
			b.Fatal(err, closing)
		}
	}
}

func BenchmarkRebuild16Shards(b *testing.B) {
	c, rng := stripetest.Pack(b, stripe.Code{K: 32, N: 80}, stripetest.Bytes(1, 128<<20)), rand.New(rand.NewPCG(1, 1))
	out := map[int]io.Writer{}
	for i := range 16 {
		out[5*i] = io.Discard
	}
	b.SetBytes(int64(c.Length))
	for b.Loop() {
		if err := rebuild(c.Stripe, someOf(rng, c.Bytes, 32), out); err != nil {
			b.Fatal(err)
		}
	}
}
