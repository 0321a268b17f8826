// Package publication edits an archive's published names: the paths that anyone with the genesis can list and read.
//
// A published path names one content for good. Readers' tools resume, cache and compare files by path, and most
// never say which content they have begun, so no server can stop them from joining two. A path that is withdrawn
// therefore leaves a binding, and can return only with the same bytes. A correction is published as a new edition.
//
// The package reads the private names through a Folder, and stores its tree through a Store.
package publication

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A State is what the archive keeps of its published names, in the head of its private names.
// The zero State has never published anything.
type State struct {
	// Folders has every public name that was ever used, with the imported folder behind it.
	// The folder is empty if the name is not published now.
	Folders map[string]string
	nametree.PublicHead
}

// Published returns the folder behind each name that is published now.
func (s State) Published() map[string]string {
	published := maps.Clone(s.Folders)
	maps.DeleteFunc(published, func(_, folder string) bool { return folder == "" })
	return published
}

// Items returns the packs of the published names, and then their head.
func (s State) Items() nametree.Packs {
	if len(s.Folders) == 0 {
		return nil
	}
	item := s.Encode()
	return slices.Concat(s.Packs, nametree.Packs{{ID: content.ID(item), Size: uint64(len(item))}})
}

// Head returns the item that readers start from. It is zero if nothing was ever published.
func (s State) Head() mesh.ItemID {
	if len(s.Folders) == 0 {
		return mesh.ItemID{}
	}
	return content.ID(s.Encode())
}

// with returns the folders after a name has been given to one, or to none.
func (s State) with(name, folder string) map[string]string {
	folders := map[string]string{}
	maps.Copy(folders, s.Folders)
	folders[name] = folder
	return folders
}

// nextEdition returns a public name that was never used: "films-v2" after "films", and "films-v3" after that.
func (s State) nextEdition(name string) string {
	base, number := name, uint64(1)
	if at := strings.LastIndex(name, "-v"); at >= 0 {
		if n, err := strconv.ParseUint(name[at+len("-v"):], 10, 16); err == nil {
			base, number = name[:at], n
		}
	}
	for {
		number++
		edition := fmt.Sprintf("%s-v%d", base, number)
		if _, used := s.Folders[edition]; !used {
			return edition
		}
	}
}

// inside returns the start of every path in a folder.
func inside(folder string) string { return strings.TrimSuffix(folder, "/") + "/" }
