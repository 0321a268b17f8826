package names

import (
	"bytes"
	"errors"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func FuzzDecoders(f *testing.F) {
	f.Add(encodeVersions([]File{{Link: "\xff", Modified: -1, Added: true}, {Size: 3, Earlier: true}}))
	var w wire.Writer
	(&head{replaces: []mesh.ItemID{{1}}, public: publication.State{Folders: map[string]string{"a": "/\xff"}}}).write(&w)
	f.Add(w.Buf)
	f.Add([]byte(`{"path":"/a","size":1,"path_bytes":"/w=="}`))
	f.Add([]byte(`{"manifest_version":3}`))
	f.Add(Snapshot{Command: "import", scopes: []scope{{root: "/a"}}, gaps: []gap{{last: "/b"}}}.encode(link{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := decodeManifestHead(data); err == nil && (h.Version < 1 || h.Version > manifestVersion) {
			t.Errorf("a manifest of version %d was accepted", h.Version)
		}
		if s, parent, err := decodeSnapshot(data); err == nil && !bytes.Equal(s.encode(parent), data) {
			t.Error("a snapshot changed")
		}
		if versions, err := decodeVersions("/a", data); err == nil && !bytes.Equal(encodeVersions(versions), data) {
			t.Error("a record changed")
		}
		r, again := wire.NewReader("head", data), new(wire.Writer)
		if h := readHead(r); r.Close() == nil {
			if h.write(again); !reflect.DeepEqual(readHead(wire.NewReader("head", again.Buf)), h) {
				t.Error("a head changed")
			}
		}
		_, _ = decodeOldHead(nametree.Pack{}, data) // these must only not panic
		_ = (&oldHistory{keys: map[string]bool{}}).take(string(data), present)
		readDraft(wire.NewReader("draft", data))
		if line, err := decodeLine(data); err == nil {
			if got, err := decodeVersions(line.Path, encodeVersions([]File{line})); err != nil || got[0] != line {
				t.Errorf("converting %+v gave %+v, %v", line, got, err)
			}
		}
	})
}

// Generate fills every exported field. testing/quick cannot do that by itself, since File has one that is not.
func (File) Generate(random *rand.Rand, _ int) reflect.Value {
	f := reflect.New(reflect.TypeFor[File]()).Elem()
	for field, value := range f.Fields() {
		if field.IsExported() {
			made, _ := quick.Value(field.Type, random)
			value.Set(made)
		}
	}
	return f
}

func TestAnEditKeepsTheOptionalFieldsOfALaterRelease(t *testing.T) {
	later := wire.NewSchema("later")
	f := File{Path: "/a", Source: "/b"}
	textField(wire.Optional, later, 900, "optional").Set(&f.unknown, "kept")
	if got, err := decodeVersions("/a", encodeVersions([]File{f})); err != nil || got[0] != f {
		t.Errorf("got %+v, %v", got, err)
	}
	textField(wire.Required, later, 901, "required").Set(&f.unknown, "refused")
	if _, err := decodeVersions("/a", encodeVersions([]File{f})); !errors.Is(err, wire.ErrTooNew) {
		t.Errorf("a required field gave %v", err)
	}
}

func TestARecordKeepsEveryFieldOfAFile(t *testing.T) {
	err := quick.Check(func(f File) bool {
		got, err := decodeVersions(f.Path, encodeVersions([]File{f, f}))
		return err == nil && slices.Equal(got, []File{f, f})
	}, nil)
	if err != nil {
		t.Error(err)
	}
}
