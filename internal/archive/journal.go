package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The journal says which command has signed each change that was signed in this folder. Whatever sets a change aside
// keeps it in catalog/rivals, so the folder's lost changes are those that are in both places and not in the chain.
// Entries outlast adoption, since founding anew can take that back. Each is a file, so no command needs a lock to edit one.
const (
	journalDir = "signed"
	// overtakenDir has an entry for each command whose edit of the names could not be made again.
	overtakenDir = journalDir + "/overtaken"
	// AdoptedDraftsDir has what package names keeps of the folder's edits once they are adopted.
	AdoptedDraftsDir = journalDir + "/adopted"
)

// An Entry is what the journal has on one change, or on one overtaken edit of the names.
type Entry struct {
	// Change is zero for an overtaken edit.
	Change  mesh.CatalogRef `json:"change,omitzero"`
	Command string          `json:"command"`
	// Input is the hash of what the command has read from its files, or zero if it takes none.
	Input mesh.Hash `json:"input,omitzero"`
	// Unattended means that the service signed it. The service plans afresh, so nobody has to repeat its work.
	Unattended bool `json:"unattended,omitempty"`
	// Inherited means that the change is from before the journal. The entry then stands for all earlier changes too.
	Inherited bool `json:"inherited,omitempty"`

	// Settled means that all has been signed again that the program can sign by itself, and that more is missing.
	Settled bool `json:"settled,omitempty"`
	// Repeated means that the command has been run again, or that a person no longer wants it.
	Repeated bool `json:"repeated,omitempty"`
	// Told means that some command has named the loss.
	Told bool `json:"told,omitempty"`
}

func (e Entry) file() string {
	if e.Change.Seq == 0 {
		return filepath.Join(overtakenDir, mesh.Sum("overtaken command", []byte(e.Command)).String())
	}
	return filepath.Join(journalDir, catalog.RivalName(e.Change))
}

// Enter writes an entry of the journal. It deletes one that has nothing left to say.
func (a *Archive) Enter(e Entry) error {
	if e.Settled && (e.Repeated || e.Unattended) {
		return a.removeEntry(e)
	}
	path := a.Path(e.file())
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	// A command's arguments may be names of files, which are not public.
	return durable.Replace(path, 0o600, func(f *os.File) error { return json.NewEncoder(f).Encode(e) })
}

func (a *Archive) removeEntry(e Entry) error {
	path := a.Path(e.file())
	if err := os.Remove(path); err != nil {
		return IgnoreAbsent(err)
	}
	return durable.SyncDir(filepath.Dir(path))
}

// enterSigned is called between the signing of a change and its commit. Until the mesh is founded no change can be lost.
func (a *Archive) enterSigned(ref mesh.CatalogRef) error {
	if a.Genesis != nil {
		if err := a.Enter(Entry{Change: ref, Command: a.Command, Input: a.inputHash(), Unattended: a.Unattended}); err != nil {
			return err
		}
	}
	a.MayHaveSigned, a.signed = true, append(a.signed, ref)
	return nil
}

// NewInput returns where the running command writes what it reads from its files, before it signs.
// The same arguments with other input make another command, which does not replace a lost one.
func (a *Archive) NewInput() io.Writer {
	a.input = sha256.New()
	return a.input
}

func (a *Archive) inputHash() mesh.Hash {
	if a.input == nil {
		return mesh.Hash{}
	}
	return mesh.Hash(a.input.Sum(nil))
}

// SetAside returns the entries of this folder's changes that its chain lacks now, newest first.
func (a *Archive) SetAside() ([]Entry, error) {
	if err := a.convertOldLossNotes(); err != nil {
		return nil, err
	}
	rivals, err := a.Store.RivalNames()
	if err != nil {
		return nil, err
	}
	entries := a.readEntries(journalDir, rivals)
	if len(entries) == 0 {
		return nil, nil
	}
	now, err := catalog.Open(a.Path(CatalogDir)) // another command may have moved the chain
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return now.Expect(e.Change) == nil })
	slices.SortStableFunc(entries, func(x, y Entry) int { return cmp.Compare(y.Change.Seq, x.Change.Seq) })
	return entries, nil
}

// readEntries returns those entries with some names that exist. It warns of one that is damaged, which may not stop all work.
func (a *Archive) readEntries(dir string, names []string) (entries []Entry) {
	for _, name := range names {
		var e Entry
		if found, err := a.ReadNote(filepath.Join(dir, name), &e); err != nil {
			a.Warn("a change that this folder has signed did not stand, and the note of its command cannot be read: " + err.Error())
		} else if found && filepath.Base(e.file()) == name {
			entries = append(entries, e)
		}
	}
	return entries
}

// NoteOvertaken enters a command that has to be run again, although no change in catalog/rivals may show that.
func (a *Archive) NoteOvertaken(command string) error {
	return a.Enter(Entry{Command: command, Settled: true})
}

// ClearOvertaken takes back NoteOvertaken.
func (a *Archive) ClearOvertaken(command string) error {
	return errors.Join(a.convertOldLossNotes(), a.removeEntry(Entry{Command: command}))
}

// Overtaken returns the entries that NoteOvertaken has made.
func (a *Archive) Overtaken() ([]Entry, error) {
	if err := a.convertOldLossNotes(); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(a.Path(overtakenDir))
	var names []string
	for _, f := range files {
		if f.Name()[0] != '.' { // such a file is still being written
			names = append(names, f.Name())
		}
	}
	return a.readEntries(overtakenDir, names), IgnoreAbsent(err)
}

// ErrSetAside means that a change of the running command has been set aside.
var ErrSetAside = errors.New("another folder signed first, so this command's change is set aside; run the command again")

// NoteDone is called when the running command has done all its work. That replaces the lost changes of this run,
// and of earlier runs with the same arguments and input. It fails with ErrSetAside if the chain lacks some of that work.
func (a *Archive) NoteDone() error {
	entries, err := a.SetAside() // first, so that no change is marked which is lost after the test
	if a.LostOwn() {
		return errors.Join(err, ErrSetAside)
	}
	input := a.inputHash()
	return errors.Join(err, a.markRepeated(entries, func(e Entry) bool { return e.Command == a.Command && e.Input == input && !e.Inherited }))
}

// Repeating notes that the running command is about to repeat what it has itself signed and lost, so no other command need tell of that.
func (a *Archive) Repeating() error {
	entries, err := a.SetAside()
	return errors.Join(err, a.markRepeated(entries, func(e Entry) bool { return slices.Contains(a.signed, e.Change) }))
}

func (a *Archive) markRepeated(entries []Entry, selects func(Entry) bool) (err error) {
	for _, e := range entries {
		if !e.Repeated && selects(e) {
			e.Repeated = true
			err = errors.Join(err, a.Enter(e))
		}
	}
	return err
}

// RelyOnChain says that the running command's result depends on the folder's chain as it is now, even if the command has signed nothing.
func (a *Archive) RelyOnChain() {
	if head := a.Store.Head(); head.Seq > 0 {
		a.noteOwn(head)
	}
}

// noteOwn takes a change that this process depends on. It stands for the one before, if it follows that.
func (a *Archive) noteOwn(ref mesh.CatalogRef) {
	if n := len(a.own); n > 0 && a.Store.Expect(a.own[n-1]) == nil && a.own[n-1].Seq <= ref.Seq {
		a.own = a.own[:n-1]
	}
	a.own = append(a.own, ref)
}

// LostOwn reports whether a change that this process has signed or relied on has been set aside since the last call.
func (a *Archive) LostOwn() bool {
	before := len(a.own)
	a.own = slices.DeleteFunc(a.own, func(ref mesh.CatalogRef) bool { return a.Store.Expect(ref) != nil })
	return len(a.own) < before
}
