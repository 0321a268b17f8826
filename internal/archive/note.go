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

// A note is a small file of JSON in the archive's folder.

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

func (a *Archive) RemoveNote(name string) error {
	return errors.Join(os.Remove(a.Path(name)), durable.SyncDir(a.Dir))
}
