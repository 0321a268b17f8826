package sealed

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

var ours, theirs = Key{1}, Key{2}

func TestOnlyItsKeyOpensAManifest(t *testing.T) {
	text := []byte("/a/secret/name")
	part, item := ours.SealPart(text)
	again, _ := ours.SealPart(text)
	other, _ := theirs.SealPart(text)
	if again != part || other.ID == part.ID || bytes.Contains(item, []byte("secret")) || !bytes.Equal(must(io.ReadAll(must(part.Open(item)))), text) {
		t.Error("a part must follow from its text and key, and hide the text")
	}
	if _, err := other.Open(item); err == nil {
		t.Error("another part's key opened it")
	}
	for _, parts := range [][]Part{nil, {part}, slices.Repeat([]Part{part, other}, 6)} {
		head := ours.SealHead(parts)
		if !MayBeHead(catalog.Item{ID: content.ID(head), Size: uint64(len(head))}) || !slices.Equal(must(ours.OpenHead(head)), parts) {
			t.Errorf("a head of %d parts is not found, or not read", len(parts))
		}
		if _, err := theirs.OpenHead(head); !errors.Is(err, ErrNotOurs) {
			t.Errorf("under another key: %v", err)
		}
	}
}

func TestANoteLeadsBackAndNeverForward(t *testing.T) {
	note := ours.Note(theirs, 70_000)
	if before, ok := ours.OpenNote(note); !ok || before != theirs || !IsNote(note) || note.Check() != nil {
		t.Errorf("%+v opened as %x", note, before)
	}
	if _, ok := theirs.OpenNote(note); ok {
		t.Error("the old key opened it")
	}
}

func FuzzHead(f *testing.F) {
	f.Add(append([]byte{headVersion, 0, 0, 0, 1}, make([]byte, partSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parts, _ := decodeHead(data); len(parts)*partSize > len(data) {
			t.Errorf("%d parts in %d bytes", len(parts), len(data))
		}
		if _, err := ours.OpenHead(data); err == nil {
			t.Error("a forged head was opened")
		}
		if _, err := ours.OpenSnapshot(data); err == nil {
			t.Error("a forged snapshot was opened")
		}
		_, _ = ours.OpenSnapshot(ours.seal(bytes.Clone(data))) // it must not panic
		if got, err := ours.OpenSnapshot(ours.SealSnapshot(data)); err != nil || !bytes.Equal(got, data) {
			t.Errorf("a snapshot changed: %v", err)
		}
	})
}

func TestTheHeadOfASnapshotHasTheMarkAtAnySizeAndIsNoManifest(t *testing.T) {
	key := RandomKey()
	for size := 0; size < 40_000; size += 1 + size/3 {
		head := bytes.Repeat([]byte{7}, size)
		item := key.SealSnapshot(head)
		got, err := key.OpenSnapshot(item)
		if err != nil || !bytes.Equal(got, head) || !MayBeHead(catalog.Item{ID: content.ID(item), Size: uint64(len(item))}) {
			t.Fatalf("%d bytes became item %s: %v", size, content.ID(item), err)
		}
		_, errManifest := key.OpenHead(item)
		if _, errKey := RandomKey().OpenSnapshot(item); !errors.Is(errKey, ErrNotOurs) || errManifest == nil {
			t.Fatalf("under another key: %v; as a manifest: %v", errKey, errManifest)
		}
	}
}
