package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// CopyNotes names a folder in the archive's, in which commands leave each other what they have learnt about copies.
// Each note is a file with one number, so no lock is needed. Every release verifies a copy anew, so errors are ignored.
type CopyNotes string

const (
	// DamageNotes has the copies that the archive's own read found missing or wrong, with the offset.
	// Without a note such a copy counts as good until a verdict marks it.
	DamageNotes CopyNotes = "damaged"
	// ProofNotes has the doubted copies that the archive has read whole, with the number of its newest change before that.
	// Without a note such a copy is read again.
	ProofNotes CopyNotes = "proved"
	// FetchNotes has the copies that a target has fetched in part, with the time of the note in Unix seconds.
	// Without a note the next task may choose another target, which starts from nothing.
	FetchNotes CopyNotes = "fetching"
	// FailedReadNotes has the providers that have failed one of the archive's own reads, each under the zero item.
	// The service's inspector takes them, and tests those providers sooner.
	FailedReadNotes CopyNotes = "failed-reads"
)

func (n CopyNotes) name(c health.Placed) string {
	return filepath.Join(string(n), fmt.Sprintf("%s.%d", c.Item, c.Provider))
}

// Write leaves a note. Root may do that too, when it restores files.
func (n CopyNotes) Write(a *archive.Archive, c health.Placed, number uint64) {
	if top, err := os.Stat(a.Dir); err == nil && durable.MkdirAll(a.Path(string(n))) == nil {
		osfile.GiveToOwnerOf(top, a.Path(string(n)))
		_ = a.WriteNote(n.name(c), number)
		osfile.GiveToOwnerOf(top, a.Path(n.name(c)))
	}
}

// Read returns a note's number, or 0.
func (n CopyNotes) Read(a *archive.Archive, c health.Placed) (number uint64) {
	_, _ = a.ReadNote(n.name(c), &number)
	return number
}

// Remove deletes a note, if there is one.
func (n CopyNotes) Remove(a *archive.Archive, c health.Placed) { _ = os.Remove(a.Path(n.name(c))) }

// List returns the copies that have a note.
func (n CopyNotes) List(a *archive.Archive) map[health.Placed]bool {
	noted := map[health.Placed]bool{}
	entries, _ := os.ReadDir(a.Path(string(n)))
	for _, entry := range entries {
		var id mesh.ItemID
		item, provider, _ := strings.Cut(entry.Name(), ".")
		if p, err := strconv.ParseUint(provider, 10, 32); err == nil && p < catalog.MaxProviders && id.UnmarshalText([]byte(item)) == nil {
			noted[health.Placed{Item: id, Provider: mesh.ProviderID(p)}] = true
		}
	}
	return noted
}

// NoteFailedRead enters a provider in FailedReadNotes.
func NoteFailedRead(a *archive.Archive, p mesh.ProviderID) {
	FailedReadNotes.Write(a, health.Placed{Provider: p}, 0)
}
