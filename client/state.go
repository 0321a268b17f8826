package client

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const stateVersion = 1

// defaultStateDir goes by the mesh's name, so that a mesh founded anew
// inherits the old one's highest epoch. Test meshes are unrelated to each other.
func defaultStateDir(g *Genesis) (string, error) {
	base, err := durable.StateHome()
	if err != nil {
		return "", fmt.Errorf("no folder for the client's state: %w", err)
	}
	name := "mesh-" + mesh.Sum("state folder", []byte(g.Name)).Short()
	if g.Test {
		name = "test-" + g.ID().Short()
	}
	return filepath.Join(base, name), nil
}

// A mark is the highest verdict seen. Its charter says where the auditors are
// now, which matters once those in the genesis have all gone.
type mark struct {
	head    *verdict.Head
	charter *mesh.Charter
	encoded []byte
}

// encodeMark leaves the charter out. It is a hundred times the size of the head
// and seldom changes, so it has a file of its own.
func encodeMark(head *verdict.Head) []byte {
	var w wire.Writer
	w.Uint(stateVersion)
	w.Bytes(head.Encode())
	sum := mesh.Sum("client record", w.Buf)
	return append(w.Buf, sum[:]...)
}

func decodeMark(data []byte) (*verdict.Head, error) {
	r := wire.NewReader("record", data)
	r.Version(stateVersion)
	head := r.Bytes(verdict.MaxHeadBytes)
	sum := mesh.Sum("client record", data[:len(data)-r.Left()])
	if !bytes.Equal(r.Take(len(sum)), sum[:]) {
		r.Failf("the checksum does not match")
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return verdict.DecodeHead(head)
}

// state is the folder that clients share. The caller serializes advance.
type state struct {
	dir      string
	checkDir func() error
	origin   *verdict.Header
	founding *mesh.Charter
	first    mesh.Epoch  // of the mesh
	mark     *mark       // the highest that this client has found durable
	file     watchedFile // of the mark
	unfiled  sync.Map    // by hash, each *mesh.Charter that could not be written
	spare    *state      // of Options.SpareStateDir, or nil
}

func (s *state) markPath() string { return filepath.Join(s.dir, "highest") }

// advance raises the mark to found, if that is not nil and is higher, and
// returns the mark. When it returns, no crash can lower the mark.
func (s *state) advance(found *remote.Found) (*mark, error) {
	var offered *mark
	if found != nil {
		offered = &mark{found.Head, found.Charter(), encodeMark(found.Head)}
	}
	if s.spare != nil {
		return s.raiseEither(offered)
	}
	return s.raise(offered)
}

// raiseEither brings both folders up to the highest mark that either has, and succeeds if one takes it.
// A main folder that is damaged, or that has seen the mesh founded anew, is an error all the same.
func (s *state) raiseEither(offered *mark) (*mark, error) {
	stored, err := s.read(s.markPath())
	if err != nil {
		return nil, err
	}
	spared, _ := s.spare.read(s.spare.markPath()) // then raising it fails too
	highest := higher(stored, spared, s.mark, s.spare.mark, offered)
	if highest != nil {
		if highest.head.Mesh != s.origin.Mesh { // the spare folder is for this mesh alone
			return s.raise(highest)
		}
		if _, err := s.checkFounding(); err != nil {
			return nil, err
		}
	}
	inMain, errMain := s.raise(highest)
	inSpare, errSpare := s.spare.raise(highest)
	if errMain != nil && errSpare != nil {
		return nil, errors.Join(errMain, errSpare)
	}
	return higher(inMain, inSpare), nil
}

// raise is advance for this folder alone.
func (s *state) raise(offered *mark) (*mark, error) {
	path := s.markPath()
	if s.mark != nil && higher(s.mark, offered) == s.mark {
		if data, _ := s.file.read(path); bytes.Equal(data, s.mark.encoded) {
			return s.mark, nil // the usual case needs no lock
		}
	}
	unlock, err := lock(s.dir, "lock", s.checkDir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	stored, err := s.read(path)
	if err != nil {
		return nil, err
	}
	highest := higher(stored, s.mark, offered) // s.mark is higher if the file was deleted or restored
	if highest == nil {
		reserveRecord(path)
		reserveRecord(s.foundedPath())
		reserveRecord(filepath.Join(s.dir, bulletinMarkFile))
		return nil, nil
	}
	if highest.head.Mesh == s.origin.Mesh {
		if err := s.recordFounding(); err != nil {
			return nil, err
		}
	}
	if highest != stored {
		err = s.write(path, highest, stored)
	} else if highest != s.mark {
		err = durable.SyncDir(s.dir) // its writer may have died before syncing
	}
	if err != nil {
		return nil, err
	}
	s.mark = highest
	return highest, nil
}

func (s *state) foundedPath() string { return filepath.Join(s.dir, "founded") }

// checkFounding reports whether the mesh's first epoch has yet to be recorded, and fails if a mesh
// that began later has been seen. The old mesh's auditors may go on signing higher epochs, so
// the mark cannot tell.
func (s *state) checkFounding() (isNew bool, err error) {
	path := s.foundedPath()
	var newest mesh.Epoch
	data, err := osfile.ReadFile(path)
	if err == nil {
		if _, err := fmt.Sscanf(string(data), "%d\n", &newest); err != nil {
			return false, fmt.Errorf("%s is damaged (%w); deleting it lets the client go on, at the risk of an older mesh's verdict", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if newest > s.first {
		return false, fmt.Errorf("%s has seen the mesh founded anew at epoch %d, under another genesis, and never goes back to this one; "+
			"if that mesh is unrelated, use another state folder", s.dir, newest)
	}
	return newest < s.first, nil
}

func (s *state) recordFounding() error {
	isNew, err := s.checkFounding()
	if !isNew {
		return err
	}
	return writeRecord(s.foundedPath(), fmt.Appendln(nil, uint64(s.first)))
}

// higher returns the first of the highest marks. Any may be nil.
func higher(marks ...*mark) (highest *mark) {
	for _, m := range marks {
		if m != nil && (highest == nil || m.head.Epoch > highest.head.Epoch) {
			highest = m
		}
	}
	return highest
}

func (s *state) read(path string) (*mark, error) {
	data, err := osfile.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case s.mark != nil && bytes.Equal(data, s.mark.encoded):
		return s.mark, nil
	}
	m := &mark{encoded: data}
	if m.head, err = decodeMark(data); err != nil {
		return nil, fmt.Errorf("%s is damaged (%w); deleting it lets the client start again, at the risk of an older verdict", path, err)
	}
	if m.charter, err = s.readCharter(m.head); err != nil {
		hash := m.head.Terms.Charter
		return nil, &lostCharterError{hash, fmt.Errorf("%s is damaged (%w)", s.charterPath(hash), err)}
	}
	return m, nil
}

// A lostCharterError means that the mark is intact, and its charter is not.
type lostCharterError struct {
	hash Hash
	error
}

func (s *state) charterPath(hash Hash) string {
	return filepath.Join(s.dir, "charter-"+hash.String())
}

// filed reports whether a head's charter is read from the folder. The founding
// one is in the genesis, and that of another mesh is never used.
func (s *state) filed(head *verdict.Head) bool {
	return head.Mesh == s.origin.Mesh && head.Terms.Charter != s.origin.Terms.Charter
}

func (s *state) readCharter(head *verdict.Head) (*mesh.Charter, error) {
	if !s.filed(head) {
		return s.founding, nil
	}
	return s.charter(head.Terms.Charter)
}

// charter returns a charter from the folder, or from memory if it could not be written there.
func (s *state) charter(hash Hash) (*mesh.Charter, error) {
	if charter, ok := s.unfiled.Load(hash); ok {
		return charter.(*mesh.Charter), nil
	}
	data, err := osfile.ReadFile(s.charterPath(hash))
	if err != nil {
		return nil, err
	}
	charter, err := mesh.DecodeCharter(data)
	if err == nil && charter.Hash() != hash {
		err = errors.New("the charter beside it is not the verdict's")
	}
	return charter, err
}

// keep files a charter. If that fails, memory has it until a later write succeeds.
// That loses no more than addresses, since a charter can be fetched again by its hash.
func (s *state) keep(charter *mesh.Charter) {
	if hash := charter.Hash(); replaceFile(s.charterPath(hash), charter.Encode()) == nil {
		s.unfiled.Delete(hash)
	} else {
		s.unfiled.Store(hash, charter)
	}
}

// filedAuditors returns those of the genesis, and of every intact charter in the folder.
func (s *state) filedAuditors() mesh.Roster {
	auditors := slices.Clone(s.founding.Roster)
	names, _ := fs.Glob(os.DirFS(s.dir), "charter-*") // the pattern is valid
	for _, name := range names {
		data, _ := osfile.ReadFile(filepath.Join(s.dir, name)) // then it does not decode
		if charter, err := mesh.DecodeCharter(data); err == nil {
			auditors = append(auditors, charter.Roster...)
		}
	}
	return auditors
}

// write replaces the stored mark, if any. A new charter is filed first, and the old one
// is deleted only after that, so a crash at any point leaves auditors to ask.
func (s *state) write(path string, m, stored *mark) error {
	hash := m.head.Terms.Charter
	if s.filed(m.head) && (stored == nil || stored.head.Terms.Charter != hash || stored.head.Mesh != m.head.Mesh) {
		s.unfiled.Store(hash, m.charter)
	}
	for _, charter := range s.unfiled.Range {
		s.keep(charter.(*mesh.Charter))
	}
	if err := writeRecord(path, m.encoded); err != nil {
		return err
	}
	if _, unfiled := s.unfiled.Load(hash); unfiled || stored == nil || stored.head.Terms.Charter == hash {
		return nil
	}
	return osfile.RemoveAll(s.charterPath(stored.head.Terms.Charter))
}
