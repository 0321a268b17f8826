package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Work that takes two changes leaves a note of the second in the folder before it signs
// the first. Whichever command comes next after a crash signs what the note says.

func (a *Archive) WriteNote(name string, note any) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.Path(name), data)
}

func (a *Archive) ReadNote(name string, note any) (found bool, err error) {
	data, err := os.ReadFile(a.Path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err = cmp.Or(err, json.Unmarshal(data, note)); err != nil {
		return false, fmt.Errorf("%s: %w", a.Path(name), err)
	}
	return true, nil
}

// FinishNoted finishes what an interrupted command began, so that no signed change stays unsent, and
// no first change is sent without its second. It needs the key only if a note asks for a change.
func (a *Archive) FinishNoted() error {
	if a.lock == nil && a.Store.Unfinished() {
		err := a.Exclude()
		if err == nil {
			err = a.Resume()
		}
		if err := errors.Join(err, a.Close()); err != nil {
			return err
		}
	}
	for _, name := range []string{owedFile, resizedFile, clearingFile} {
		if _, err := os.Stat(a.Path(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := a.Ready(); err != nil {
			return fmt.Errorf("an interrupted command still owes the change that %s describes: %w", name, err)
		}
	}
	return nil
}

func (a *Archive) RemoveNote(name string) error {
	return errors.Join(os.Remove(a.Path(name)), durable.SyncDir(a.Dir))
}
