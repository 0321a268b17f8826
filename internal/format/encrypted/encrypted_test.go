package encrypted

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"filippo.io/age"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var identity = must(age.GenerateHybridIdentity())

func encrypt(size int) (plain, item []byte, ref Ref) {
	plain = make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(plain))
	var out bytes.Buffer
	w := must(NewWriter(&out, identity.Recipient(), uint64(size)))
	must(w.Write(plain))
	ref = must(w.Finish())
	return plain, out.Bytes(), ref
}

// reading serves an item, and counts the bytes that are asked for.
func reading(item []byte, asked chan<- uint64) RangeFunc {
	return func(_ context.Context, offset, length uint64, w io.Writer) error {
		asked <- length
		_, err := w.Write(item[offset : offset+length])
		return err
	}
}

func TestAnItemIsAnAgeFileWithItsOwnID(t *testing.T) {
	plain, item, ref := encrypt(100_000)
	if ref.Item != content.ID(item) || ref.Size != uint64(len(item)) || !IsItem(item) || IsItem(plain) {
		t.Errorf("the item of %d bytes has the reference %+v", len(item), ref)
	}
	if got := must(io.ReadAll(must(age.Decrypt(bytes.NewReader(item), identity)))); !bytes.Equal(got, plain) {
		t.Error("age gives other bytes")
	}
}

func TestEveryRangeGivesItsBytesAndReadsLittleElse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []uint64{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 2 * chunkSize, 9*chunkSize + 77} {
		plain, item, ref := encrypt(int(size))
		if !MayBeItem(ref.Size) || MayBeItem(ref.Size+1) {
			t.Errorf("a file of %d bytes has an item of %d", size, ref.Size)
		}
		edges := []uint64{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 2 * chunkSize, size - 1, size, random.Uint64N(size + 1)}
		for _, offset := range edges {
			for _, length := range append(edges, 1<<63) {
				asked := make(chan uint64, 3)
				var got bytes.Buffer
				err := must(Open(ref, size, reading(item, asked))).WriteRange(t.Context(), offset, length, &got)
				if offset > size {
					if err == nil {
						t.Errorf("byte %d of %d was read", offset, size)
					}
					continue
				}
				want, total := plain[offset:offset+min(length, size-offset)], uint64(0)
				for range len(asked) {
					total += <-asked
				}
				if err != nil || !bytes.Equal(got.Bytes(), want) || total > uint64(len(want))+3*storedChunkSize+2000 {
					t.Errorf("%d bytes from %d of %d: got %d bytes by reading %d, %v", length, offset, size, got.Len(), total, err)
				}
			}
		}
	}
}

func TestAWrongKeyAndAFailedReadAreToldApart(t *testing.T) {
	const size = 5 * chunkSize
	plain, item, ref := encrypt(size)
	for _, offset := range []uint64{0, 2 * chunkSize} {
		wrong := ref
		wrong.Key[0]++
		var got bytes.Buffer
		if err := must(Open(wrong, size, reading(item, make(chan uint64, 3)))).WriteRange(t.Context(), offset, size, &got); !errors.Is(err, ErrWrongKey) || got.Len() > 0 {
			t.Errorf("a wrong key gave %d bytes and %v", got.Len(), err)
		}
		for _, failure := range []error{io.EOF, io.ErrUnexpectedEOF} { // as a holder gives that hangs up
			got.Reset()
			cutOff := func(_ context.Context, offset, length uint64, w io.Writer) error {
				if must(w.Write(item[offset : offset+min(length, 100_000)])); length > 100_000 {
					return failure
				}
				return nil
			}
			err := must(Open(ref, size, cutOff)).WriteRange(t.Context(), offset, size, &got)
			if !errors.Is(err, failure) || errors.Is(err, ErrWrongKey) || !bytes.HasPrefix(plain[offset:], got.Bytes()) {
				t.Errorf("a read that broke off gave %d bytes and %v", got.Len(), err)
			}
		}
	}
	if _, err := Open(ref, ref.Size, nil); err == nil {
		t.Error("a size that the item cannot have was taken")
	}
}
