package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"testing"
)

func TestABufferGivesBackWhatWasWrittenAndHoldsLittleInMemory(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		r, b := rand.New(source), &Buffer{Dir: t.TempDir()}
		var want []byte
		for range r.IntN(12) {
			p := make([]byte, r.IntN(2*InMemory>>r.IntN(6)))
			_, _ = source.Read(p)
			want = append(want, p...)
			if _, err := b.Write(p); err != nil || len(b.pending) > InMemory {
				t.Fatalf("seed %d: %d bytes are in memory: %v", seed, len(b.pending), err)
			}
		}
		contents, err := b.Contents()
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(contents); err != nil || !bytes.Equal(got, want) {
			t.Errorf("seed %d: got %d bytes for %d: %v", seed, len(got), len(want), err)
		}
		b.Close()
		if left, _ := os.ReadDir(b.Dir); len(left) > 0 {
			t.Errorf("seed %d left %v", seed, left)
		}
	}
}

func TestABufferWithNoRoomOnDiskGivesNoPartOfItsContents(t *testing.T) {
	b := &Buffer{Dir: t.TempDir(), MinFree: 1 << 62}
	defer b.Close()
	if _, err := b.Write(make([]byte, InMemory)); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Write([]byte{1}); err == nil {
		t.Error("it took space that must stay free")
	}
	if _, err := b.Contents(); err == nil {
		t.Error("it hides the failed write")
	}
}
