package providercmd

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A joinedNote is the path of a file outside a store that says that the store has a member's key. It is "" if there is no such place.
type joinedNote string

// joinedNoteOf returns the note of a store. stateDir must not come from the flags that are saved in the store, which are gone with its disk.
func joinedNoteOf(store, stateDir string) joinedNote {
	home, _ := durable.StateHome()
	base := cmp.Or(stateDir, home)
	store, err := filepath.Abs(store)
	if base == "" || err != nil {
		return ""
	}
	return joinedNote(filepath.Join(base, "joined-"+mesh.Sum("joined store", []byte(osfile.Fold(store))).Short()))
}

func (n joinedNote) write() error {
	if n == "" {
		return nil
	}
	return durable.Ensure(string(n), nil)
}

// releasedNote is the text of a note whose provider has left. Other notes are empty.
const releasedNote = "left\n"

// releaseIf lets a provider join in its store's folder again, if it is told that it may delete that store.
func (n joinedNote) releaseIf(mayDelete bool) {
	if mayDelete && n != "" {
		_ = durable.Ensure(string(n), []byte(releasedNote)) // join names a note that stays
	}
}

// checkNeverJoined is for a store with no member's folder. It fails if the store once had one, as when its disk is not mounted.
// Without that folder the daemon would have no relays and make no requests, and join would fill the mount point as a new store.
func (f *providerServeFlags) checkNeverJoined(joining bool) error {
	note := joinedNoteOf(f.store.dir, f.mesh.Options.StateDir)
	if text, absent := osfile.ReadFile(string(note)); absent != nil || joining && string(text) == releasedNote {
		return nil
	}
	return fmt.Errorf("%s had a provider's key and has none now; mount its disk, or delete %s if that is gone for good", f.store.dir, note)
}
