package job

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func exampleManifest() *Manifest {
	return &Manifest{
		Module: Part{mesh.Hash{1}, 100}, Args: []string{"a", ""}, Env: []string{"A=b"}, Seed: mesh.Hash{2}, Millis: 3, DiskBytes: 4,
		Files: []File{{Path: "a", Size: 5}, {Path: "a.b/c", Size: 6, Item: mesh.ItemID{7}}, {Path: "d", Size: 1}},
		Parts: []Part{{mesh.Hash{8}, 2}, {mesh.Hash{9}, 4}},
	}
}

// Records name manifests by hash, and re-runs depend on their seeds. So neither may ever change.
func TestAManifestKeepsItsEncodingAndItsSeed(t *testing.T) {
	m := exampleManifest()
	hash, seed := ModuleHash(m.Encode()), m.SeedOf(Job{Input: mesh.ItemID{1}, Args: []string{"z"}})
	if got := hex.EncodeToString(hash[:8]) + " " + hex.EncodeToString(seed[:8]); got != "e57a8a7b31e5181d 6fca1517ac4b5807" {
		t.Error(got)
	}
	if got, err := DecodeManifest(m.Encode()); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAManifestThatIsMalformedOrOverALimitIsRefused(t *testing.T) {
	params := mesh.DefaultParams()
	for want, edit := range map[string]func(*Manifest){
		"stay inside":              func(m *Manifest) { m.Files[0].Path = "../a" },
		"out of order":             func(m *Manifest) { m.Files[2].Path = "a.b/c" },
		"both a file and a folder": func(m *Manifest) { m.Files[2].Path = "a/d" },
		"and their parts 6":        func(m *Manifest) { m.Files[0].Size++ },
		"is empty":                 func(m *Manifest) { m.Parts = append(m.Parts, Part{}) },
		"NAME=VALUE":               func(m *Manifest) { m.Env = []string{"=a"} },
		"no zero byte":             func(m *Manifest) { m.Args = []string{"\x00"} },
		"arguments are over":       func(m *Manifest) { m.Args = []string{strings.Repeat("x", MaxLongArgBytes)} },
		"job module":               func(m *Manifest) { m.Module.Size = params.JobModuleBytes + 1 },
		"job quota":                func(m *Manifest) { m.DiskBytes = params.JobMemoryBytes + 1 },
		"with its mounted items":   func(m *Manifest) { m.Files[1].Size = params.JobInputBytes },
		"job attachment": func(m *Manifest) {
			for m.AttachedBytes() <= params.JobInputBytes/attachedShare {
				m.Parts, m.Files[0].Size = append(m.Parts, Part{Size: PartBytes}), m.Files[0].Size+PartBytes
			}
		},
	} {
		m := exampleManifest()
		edit(m)
		j := Job{Program: Program{Features: HasManifest}, InputSize: 1}
		if _, err := j.ManifestIn(m.Encode(), params); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
	if (Job{Program: Program{Features: HasManifest}}).Check(params) == nil {
		t.Error("a job of the first format may have a manifest")
	}
}

func FuzzAManifestHasOneEncoding(f *testing.F) {
	f.Add(exampleManifest().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := DecodeManifest(data); err == nil && !bytes.Equal(m.Encode(), data) {
			t.Errorf("%+v has two encodings", m)
		}
	})
}

func section(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// forgedOutput has 10 bytes before an index that gives each path the same size.
func forgedOutput(size uint64, paths ...string) []byte {
	var index wire.Writer
	wire.WriteList(&index, paths, func(path string, w *wire.Writer) {
		w.Text(path)
		w.Uint(size)
	})
	return binary.BigEndian.AppendUint32(append([]byte("0123456789"), index.Buf...), uint32(len(index.Buf)))
}

func TestAnOutputThatNoSandboxGivesIsRefused(t *testing.T) {
	m := &Manifest{DiskBytes: 8}
	for name, output := range map[string][]byte{
		"nothing": nil, "a long index": {0, 0, 0, 1}, "over the quota": forgedOutput(5, "a", "b"), "an overflow": forgedOutput(1<<63, "a", "b"),
		"up": forgedOutput(1, "../a"), "absolute": forgedOutput(1, "/a"), "the folder": forgedOutput(1, "."), "a backslash": forgedOutput(1, `..\a`),
		"an escape": forgedOutput(1, "\x1b[2J"), "twice": forgedOutput(1, "a", "a"), "under a file": forgedOutput(1, "a", "a.b", "a/b"),
	} {
		if _, _, err := m.Split(Exited, section(output)); !errors.Is(err, ErrFolder) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func FuzzAnOutputHasOneFormAndOnlyLocalPaths(f *testing.F) {
	f.Add(forgedOutput(4, "a.b", "a/b"))
	f.Fuzz(func(t *testing.T, data []byte) {
		stdout, files, err := (&Manifest{DiskBytes: 8}).Split(Exited, section(data))
		if err != nil {
			return
		}
		var again bytes.Buffer
		if _, err := again.ReadFrom(stdout); err != nil || WriteFolder(&again, files) != nil || !bytes.Equal(again.Bytes(), data) {
			t.Errorf("it is also %q", &again)
		}
		for _, file := range files {
			if !filepath.IsLocal(file.Path) {
				t.Errorf("%q leaves the folder", file.Path)
			}
		}
	})
}

func TestAPermitIsValidOnlyAsItsClientSignedItAndForTwoEpochs(t *testing.T) {
	client, meshID := meshtest.Key("client"), mesh.Hash{1}
	charter := &mesh.Charter{Archive: client.Public().Sign}
	valid := func(p Permit, latest mesh.Epoch) bool {
		p, err := DecodePermit(p.Encode())
		return err == nil && p.Valid(meshID, &mesh.Charters{Epoch: latest, Next: charter, After: charter})
	}
	p := NewPermit(client, meshID, 5, mesh.Hash{2})
	other, later := p, p
	other.Hash, later.Epoch = mesh.Hash{3}, 6
	if !valid(p, 4) || !valid(p, 5) || valid(p, 6) || valid(p, 2) || valid(other, 4) || valid(later, 4) ||
		valid(NewPermit(meshtest.Key("stranger"), meshID, 5, p.Hash), 4) || valid(NewPermit(client, mesh.Hash{9}, 5, p.Hash), 4) {
		t.Fail()
	}
}
