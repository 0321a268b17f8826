package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/job/volume"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// runWithFiles runs a job with a manifest. The files whose names begin with "item" are stored items.
func runWithFiles(t *testing.T, pool *Pool, module, input []byte, arg string, files ...bundle.File) (job.Result, []bundle.File) {
	t.Helper()
	stored := map[mesh.ItemID][]byte{}
	for i, f := range files {
		if strings.HasPrefix(f.Name, "item") {
			stored[content.ID(f.Data)] = f.Data
			files[i] = bundle.File{Name: f.Name, Item: content.ID(f.Data), Size: uint64(len(f.Data))}
		}
	}
	set, err := bundle.New(files...)
	if err != nil {
		t.Fatal(err)
	}
	m := set.Manifest(job.PartOf(module), "")
	m.Seed, m.Args, m.Env, m.DiskBytes = mesh.Hash{1}, []string{arg}, []string{"B=1", "A=2=3"}, 8<<20
	j := jobOf(patient(), m.Encode(), len(input), "last")
	j.Features, j.Input, j.OutputBytes = job.HasManifest, content.ID(input), job.DefaultStreamBytes
	from := volume.Sources{Input: bytes.NewReader(input), Part: func(p job.Part) ([]byte, error) {
		if p == m.Module {
			return module, nil
		}
		return set.Part(p), nil
	}}
	for _, f := range m.Items() {
		from.Items = append(from.Items, bytes.NewReader(stored[f.Item]))
	}
	result, err := pool.runWhole(t.Context(), patient(), j, m.Encode(), volume.New(j, m, from))
	if err != nil {
		t.Fatal(err)
	}
	out, err := bundle.Unpack(m, io.NewSectionReader(bytes.NewReader(result.Output), 0, int64(len(result.Output))), nil, &result)
	if err != nil {
		t.Fatal(err)
	}
	return result, out
}

// Auditors compare these answers with those that another release gave. They must never change.
const folderAnswers = `[job probe last] [B=1 A=2=3] CN22JVWVCC5AQKRCFLXFPQK4PE
<nil>
<nil>
<nil>
open /out/../x: Read-only file system
open /out/../../x: Read-only file system
open /in/a: Read-only file system
open /input: Read-only file system
open /out/a\b: Invalid argument
open /out/none/x: No such file or directory
open /out/z/x: Not a directory
open /out: Is a directory
<nil> <nil> rename /out/b.d /out/b.d/empty/x: Invalid argument
rename /in/a /out/a: Read-only file system rename /out /tmp/o: Read-only file system remove /out/b.d: Directory not empty remove /tmp: Read-only file system remove /in/a: Read-only file system
symlink /input /out/s: Operation not permitted link /out/z /out/h: Operation not permitted <nil>
<nil>
1 <nil>
0 read /out/z: Bad file number
/ true 0 1 0 <nil>
/in true 0 2 0 <nil>
/in/a false 1 6 0 <nil>
/in/items true 0 7 0 <nil>
/in/items/b false 2 8 0 <nil>
/input false 5 5 0 <nil>
/out true 0 3 0 <nil>
/out/b false 6 10 0 <nil>
/out/b.d true 0 12 0 <nil>
/out/b.d/empty true 0 13 0 <nil>
/out/b.d/t false 6 11 0 <nil>
/out/z false 4 9 0 <nil>
/tmp true 0 4 0 <nil>
[b b.d z] <nil>
`

func TestAJobsFolders(t *testing.T) {
	t.Parallel()
	module := jobtest.Build(t, "./testdata/folders")
	for _, engine := range []Engine{Native, Interpreter} {
		pool := &Pool{Engine: engine}
		defer pool.Close()
		t.Run(fmt.Sprint("give fixed answers, interpreted ", engine), func(t *testing.T) {
			for range 2 { // the second finds nothing of the first
				got, out := runWithFiles(t, pool, module, []byte("12345"), "probe", bundle.File{Name: "items/b", Data: []byte("bb")}, bundle.File{Name: "a", Data: []byte("a")})
				want := []bundle.File{{Name: "b", Data: []byte("/out/b")}, {Name: "b.d/t", Data: []byte("/tmp/t")}, {Name: "z", Data: []byte("/ou!")}}
				if string(got.Output) != folderAnswers || got.Reason != "" || !reflect.DeepEqual(out, want) {
					t.Fatalf("got %v, %q, %q and\n%s", out, got.Reason, got.Stderr, got.Output)
				}
			}
		})
		t.Run(fmt.Sprint("stop it at the quota, interpreted ", engine), func(t *testing.T) {
			got, out := runWithFiles(t, pool, module, nil, "fill")
			if got.Status != job.OutputLimit || len(out) > 0 || !strings.Contains(got.Reason, "quota of 8388608 bytes") {
				t.Errorf("got %+v", got)
			}
			if got, _ := runWithFiles(t, pool, module, nil, "link"); !strings.Contains(got.Reason, `"/out/link": a job can make no links`) {
				t.Errorf("a link gave %+v", got)
			}
		})
		t.Run(fmt.Sprint("have the bytes of each file, interpreted ", engine), func(t *testing.T) {
			random := rand.NewChaCha8([32]byte{})
			bytesOf := func(size int) []byte {
				data := make([]byte, size)
				_, _ = random.Read(data)
				return data
			}
			var files []bundle.File
			for _, kind := range []string{"attached", "item", "later"} {
				for i, size := range []int{1, 0, volume.Alignment, 7, job.PartBytes + 1} {
					files = append(files, bundle.File{Name: fmt.Sprint(kind, "/", i), Data: bytesOf(size)})
				}
			}
			input := bytesOf(leastPiece + 1)
			got, out := runWithFiles(t, pool, module, input, "copy", append([]bundle.File{}, files...)...)
			if !bytes.Equal(got.Output, input) || !reflect.DeepEqual(out, files) {
				t.Errorf("got %d bytes and %d files, or other bytes", len(got.Output), len(out))
			}
		})
	}
}

func TestCompiledCodeIsReusedUnlessItIsDamaged(t *testing.T) {
	if Native.Interprets() {
		t.Skip("nothing is compiled here")
	}
	module, cache := jobtest.Padded(job.WordCount, leastCachedModule), CodeCache{Dir: t.TempDir()}
	count := func() (code string, written time.Time) {
		t.Helper()
		got, err := (&Pool{Code: cache, closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), module, 3), module, strings.NewReader("a b"))
		if err != nil || string(got.Output) != "0 2 3\n" {
			t.Fatalf("got %q, %v", got.Output, err)
		}
		files, _ := filepath.Glob(filepath.Join(cache.Dir, "*", "wazero*", "*"))
		if len(files) != 1 {
			return "", written
		}
		info, _ := os.Stat(files[0])
		return files[0], info.ModTime()
	}
	code, _ := count()
	old := time.Unix(1e9, 0)
	if err := os.Chtimes(code, old, old); err != nil {
		t.Fatal(err)
	}
	if _, written := count(); !written.Equal(old) {
		t.Error("the module was compiled again")
	}
	data, _ := os.ReadFile(code)
	data[len("WAZEVO")+1+int(data[len("WAZEVO")])+4] ^= 16 // in the table of functions, which the engine does not check
	if err := errors.Join(os.WriteFile(code, data, 0o600), os.Chtimes(code, old, old)); err != nil {
		t.Fatal(err)
	}
	if _, written := count(); !written.After(old) {
		t.Error("the damaged code was kept")
	}
	cache.trimTo(leastCachedModule - 1)
	if _, err := os.Stat(code); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("code over the limit was kept: %v", err)
	}
	cache.MinFree = 1 << 62
	if code, _ := count(); code != "" {
		t.Error("code was kept on a full disk")
	}
}
