package job

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const manifestVersion = 1

// Limits of a manifest's format.
const (
	// PartBytes is the most that one part of the attached files has.
	PartBytes = 1 << 20
	// MaxItems bounds the stored items that a job mounts. A runner has all of them open at once.
	MaxItems = 256
	// MaxLongArgBytes bounds a manifest's arguments, and its environment, counting one more byte for each.
	MaxLongArgBytes = 1 << 20

	maxParts     = 1 << 13
	maxSizeBytes = 1 << 40 // of anything that a manifest names, so that no sum overflows
	// attachedShare is by how much the limit on attached files is lower than that on inputs. Their runner must keep them for two days.
	attachedShare = 4
)

// DefaultDiskBytes is the quota of a job that asks for no other. Every mesh allows it.
const DefaultDiskBytes = 64 << 20

var manifestFields = wire.NewSchema("job's manifest")

// Both fields need rules with DatesJobFiles.
var (
	// StartField is the second after 1970 at which the job's clock starts. Only a job that has it has times on its files.
	StartField = wire.Required(manifestFields, 1, "start of a job's clock", wire.WriteUint[uint64], func(r *wire.Reader) uint64 {
		return r.UintUpTo(math.MaxUint32)
	})
	// EmptyFoldersField has the paths of the empty folders under /in, in order.
	EmptyFoldersField = wire.Required(manifestFields, 2, "empty folders of a job", func(paths []string, w *wire.Writer) {
		wire.WriteList(w, paths, func(p string, w *wire.Writer) { w.Text(p) })
	}, func(r *wire.Reader) []string {
		return wire.ReadList(r, MaxFiles, func(r *wire.Reader) string { return r.Text(MaxPathBytes) })
	})
)

// A Manifest says what a job with the feature HasManifest runs and sees. The job names it by its
// ModuleHash, in Program.Module. It and its parts are kept, served and withheld just as modules are.
type Manifest struct {
	Module Part
	Args   []string // before the job's own
	Env    []string // each NAME=VALUE
	// Seed, with the input and the arguments, fixes the job's random bytes.
	Seed mesh.Hash
	// Millis, unless 0, is when a runner gives the job up. Auditors allow the mesh's time, so it changes no result.
	Millis uint64
	// DiskBytes is the quota of /tmp and /out together.
	DiskBytes uint64
	Files     []File // by path
	// Parts has the bytes of the attached files, one file after another, cut at any places.
	Parts  []Part
	Fields wire.Fields
}

// A Part is a module, or a piece of the files that a client has attached to a job.
type Part struct {
	Hash mesh.Hash // its ModuleHash
	Size uint64
}

// PartOf names some bytes.
func PartOf(data []byte) Part { return Part{ModuleHash(data), uint64(len(data))} }

// A File is mounted under /in. It is a stored item, or else attached.
type File struct {
	Path string
	Size uint64
	Item mesh.ItemID
}

// Attached reports whether the file's bytes are in the manifest's parts.
func (f File) Attached() bool { return f.Item == mesh.ItemID{} }

// HasInput reports whether the job has an input. One without has an empty standard input.
func (j Job) HasInput() bool { return j.Features&HasManifest == 0 || j.Input != mesh.ItemID{} }

// ManifestIn decodes the bytes that a job names as its module. It returns nil for a job that has no manifest.
func (j Job) ManifestIn(named []byte, params mesh.Params) (*Manifest, error) {
	if j.Features&HasManifest == 0 {
		return nil, nil //nolint:nilnil // the methods that callers use accept nil
	}
	m, err := DecodeManifest(named)
	if err != nil {
		return nil, err
	}
	return m, m.check(j, params)
}

func (m *Manifest) check(j Job, params mesh.Params) error {
	var stored uint64
	for _, f := range m.Items() {
		stored += f.Size
	}
	return errors.Join(within("module", m.Module.Size, params.JobModuleBytes),
		within("quota", m.DiskBytes, max(DefaultDiskBytes, params.JobMemoryBytes)),
		within("attachment", m.AttachedBytes(), params.JobInputBytes/attachedShare),
		within("input with its mounted items", j.InputSize+stored, params.JobInputBytes))
}

// CheckRules fails if a mesh may have auditors that cannot read m. They would find that its job gives no result, and accuse
// the provider, so that must refuse the job. An auditor that can read m re-runs it under any rules. m may be nil.
func (m *Manifest) CheckRules(params mesh.Params) error {
	if m == nil || params.Row().DatesJobFiles {
		return nil
	}
	_, dated := StartField.Get(m.Fields)
	if _, hasFolders := EmptyFoldersField.Get(m.Fields); dated || hasFolders {
		return fmt.Errorf("times on a job's files, and empty folders, need rules 8, and this mesh has rules %d", params.Rules)
	}
	return nil
}

// Narrow returns params with the job's own time limit, if it has one. m may be nil.
func (m *Manifest) Narrow(params mesh.Params) mesh.Params {
	if m != nil && m.Millis != 0 {
		params.JobMillis = min(params.JobMillis, m.Millis)
	}
	return params
}

// FetchTime returns how long a runner may take to get all that m names. m may be nil.
func (m *Manifest) FetchTime() time.Duration {
	if m == nil {
		return 0
	}
	total := m.Module.Size
	for _, f := range m.Files {
		total += f.Size
	}
	return time.Duration(total/leastInputRate) * time.Second
}

// AllParts returns the module and the parts of the attached files, each once. m may be nil.
func (m *Manifest) AllParts() (parts []Part) {
	if m == nil {
		return nil
	}
	seen := map[Part]bool{}
	return slices.DeleteFunc(append([]Part{m.Module}, m.Parts...), func(p Part) bool {
		again := seen[p]
		seen[p] = true
		return again
	})
}

// Items returns the files that are stored items. m may be nil.
func (m *Manifest) Items() []File {
	if m == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.Files), File.Attached)
}

// AttachedBytes returns the size of all attached files.
func (m *Manifest) AttachedBytes() (total uint64) {
	for _, p := range m.Parts {
		total += p.Size
	}
	return total
}

// Encode returns the bytes whose hash names the manifest.
func (m *Manifest) Encode() []byte {
	var w wire.Writer
	w.Uint(manifestVersion)
	m.Module.write(&w)
	for _, list := range [...][]string{m.Args, m.Env} {
		wire.WriteList(&w, list, func(text string, w *wire.Writer) { w.Text(text) })
	}
	w.Fixed(m.Seed[:])
	w.Uint(m.Millis)
	w.Uint(m.DiskBytes)
	wire.WriteList(&w, m.Files, File.write)
	wire.WriteList(&w, m.Parts, Part.write)
	m.Fields.Write(&w)
	return w.Buf
}

// DecodeManifest is the inverse of Encode.
func DecodeManifest(data []byte) (*Manifest, error) {
	r := wire.NewReader("job manifest", data)
	r.Version(manifestVersion)
	m := &Manifest{Module: readPart(r, maxSizeBytes), Args: readLongArgs(r), Env: readLongArgs(r)}
	r.Fixed(m.Seed[:])
	m.Millis, m.DiskBytes = r.UintUpTo(maxSizeBytes), r.UintUpTo(maxSizeBytes)
	m.Files = wire.ReadList(r, MaxFiles, readFile)
	m.Parts = wire.ReadList(r, maxParts, func(r *wire.Reader) Part { return readPart(r, PartBytes) })
	m.Fields = manifestFields.Read(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	if err := m.checkForm(); err != nil {
		return nil, fmt.Errorf("job manifest: %w", err)
	}
	return m, nil
}

func (m *Manifest) checkForm() error {
	var attached uint64
	paths := make([]string, len(m.Files))
	for i, f := range m.Files {
		paths[i] = f.Path
		if f.Attached() {
			attached += f.Size
		}
	}
	switch {
	case attached != m.AttachedBytes():
		return fmt.Errorf("its attached files have %d bytes, and their parts %d", attached, m.AttachedBytes())
	case len(m.Items()) > MaxItems:
		return fmt.Errorf("it mounts %d stored items, and the limit is %d", len(m.Items()), MaxItems)
	case slices.ContainsFunc(m.Env, func(entry string) bool { return strings.IndexByte(entry, '=') < 1 }):
		return errors.New("each entry of its environment must be NAME=VALUE")
	}
	folders, _ := EmptyFoldersField.Get(m.Fields)
	if err := cmp.Or(checkPaths(paths), checkPaths(folders)); err != nil || len(folders) == 0 {
		return err
	}
	return checkPaths(slices.Sorted(slices.Values(append(paths, folders...))))
}

func readLongArgs(r *wire.Reader) []string {
	var total int
	return wire.ReadList(r, MaxLongArgBytes, func(r *wire.Reader) string {
		arg := r.Text(r.Left())
		if total += len(arg) + 1; total > MaxLongArgBytes {
			r.Failf("the arguments are over the limit of %d bytes", MaxLongArgBytes)
		} else if strings.ContainsRune(arg, 0) || !utf8.ValidString(arg) {
			r.Fail(errArgText)
		}
		return arg
	})
}

func (p Part) write(w *wire.Writer) {
	w.Fixed(p.Hash[:])
	w.Uint(p.Size)
}

func readPart(r *wire.Reader, limit uint64) (p Part) {
	r.Fixed(p.Hash[:])
	if p.Size = r.UintUpTo(limit); p.Size == 0 {
		r.Failf("a module or part is empty")
	}
	return p
}

func (f File) write(w *wire.Writer) {
	w.Text(f.Path)
	w.Uint(f.Size)
	w.Bool(!f.Attached())
	if !f.Attached() {
		w.Fixed(f.Item[:])
	}
}

func readFile(r *wire.Reader) File {
	f := File{Path: r.Text(MaxPathBytes), Size: r.UintUpTo(maxSizeBytes)}
	if r.Bool() {
		r.Fixed(f.Item[:])
		if f.Attached() {
			r.Failf("a mounted item has no ID")
		}
	}
	return f
}
