package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
)

// setDamagedNotesAside renames the damaged notes that would stop commands, and that a recovered folder can do without.
// The names must have been fetched, since only they then know the private folders.
func setDamagedNotesAside(a *archive.Archive) error {
	_, errGuard := guard.Load(a.Dir)
	_, errService := a.ReadNote("service.json", new(json.RawMessage))
	_, errInspections := a.ReadNote("inspections.json", new(json.RawMessage))
	return errors.Join(
		setNoteAside(a, "private-folders.json", errGuard, "only the private folders that the names have are known, so repeat any 'archive import --private' that did not finish"),
		setNoteAside(a, "service.json", errService, "the service writes a new one, so see that it runs"),
		setNoteAside(a, "inspections.json", errInspections, "the service begins its record of inspections anew"),
	)
}

// setNoteAside renames a note if unread says that it does not decode, and warns with what follows from that.
func setNoteAside(a *archive.Archive, name string, unread error, sequel string) error {
	if unread == nil || errors.As(unread, new(*fs.PathError)) {
		return unread
	}
	path := a.Path(name)
	if err := os.Rename(path, path+".damaged"); err != nil {
		return err
	}
	a.Warn(fmt.Sprintf("%s was damaged, and is kept as %s.damaged; %s", path, name, sequel))
	return nil
}
