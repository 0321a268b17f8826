package names

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func FuzzDecoders(f *testing.F) {
	f.Add(encodeVersions([]File{{Link: "\xff", Modified: -1, Added: true}, {Size: 3, Earlier: true}}))
	f.Add((&head{replaces: []mesh.ItemID{{1}}, public: publicNames{State: publication.State{Folders: map[string]string{"a": "/\xff"}}}}).encode())
	f.Add([]byte(`{"path":"/a","size":1,"path_bytes":"/w=="}`))
	f.Add([]byte(`{"manifest_version":3}`))
	f.Add(Snapshot{Command: "import"}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := decodeManifestHead(data); err == nil && (h.Version < 1 || h.Version > manifestVersion) {
			t.Errorf("a manifest of version %d was accepted", h.Version)
		}
		if s, err := decodeSnapshot(historyKey(1, nil), data); err == nil && !bytes.Equal(s.encode(), data) {
			t.Error("a snapshot changed")
		}
		if versions, err := decodeVersions("/a", data); err == nil && !bytes.Equal(encodeVersions(versions), data) {
			t.Error("a record changed")
		}
		if h, err := decodeHead(nametree.Pack{}, data); err == nil {
			if again, err := decodeHead(nametree.Pack{}, h.encode()); err != nil || !reflect.DeepEqual(again, h) {
				t.Errorf("a head changed: %v", err)
			}
		}
		if line, err := decodeLine(data); err == nil {
			if got, err := decodeVersions(line.Path, encodeVersions([]File{line})); err != nil || got[0] != line {
				t.Errorf("converting %+v gave %+v, %v", line, got, err)
			}
		}
	})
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
