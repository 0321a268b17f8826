package archive

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Marker is the entry of the catalog that names the head of a snapshot.
type Marker struct {
	ID, Head mesh.ItemID
	Seq      uint64 // of the change that listed both
}

// FindMarkers returns the markers whose heads a catalog lists, newest first.
func FindMarkers(v *catalog.Version) (markers []Marker, err error) {
	err = v.ItemsWithPrefix([]byte(sealed.MarkerPrefix), func(marker catalog.Item) error {
		if !sealed.IsNote(marker) {
			return nil
		}
		seq, prefix := sealed.ReadMarker(marker.ID)
		return v.ItemsWithPrefix(prefix, func(head catalog.Item) error {
			markers = append(markers, Marker{ID: marker.ID, Head: head.ID, Seq: seq})
			return nil
		})
	})
	slices.Reverse(markers)
	return markers, err
}

// FindHeads returns the items with holders that look like the head of a snapshot or a manifest, under any key.
func FindHeads(v *catalog.Version) (heads []catalog.Item, err error) {
	err = v.ItemsWithPrefix([]byte(sealed.HeadMark), func(it catalog.Item) error {
		if sealed.MayBeHead(it) && len(it.Holders) > 0 {
			heads = append(heads, catalog.Item{ID: it.ID, Size: it.Size, Holders: slices.Clone(it.Holders)})
		}
		return nil
	})
	return heads, err
}

// FindKeyNotes returns the notes that rotations of the key have left. It reads the whole catalog.
func FindKeyNotes(v *catalog.Version) (notes []catalog.Item, err error) {
	err = v.Items(func(it catalog.Item) error {
		if sealed.IsKeyNote(it) {
			notes = append(notes, catalog.Item{ID: it.ID, Size: it.Size})
		}
		return nil
	})
	return notes, err
}

// checkHoldable refuses a holder for an entry that is the archive's own: a setting, marker, pointer or note.
// It would end their meaning. it is as the catalog has it, or has only an ID.
func checkHoldable(it catalog.Item) error {
	if settings.HasMark(it.ID) || bytes.HasPrefix(it.ID[:], []byte(sealed.MarkerPrefix)) || nametree.IsPointer(it.ID) || sealed.IsNote(it) {
		return notAFileError(it.ID)
	}
	return nil
}

func notAFileError(id mesh.ItemID) error {
	return fmt.Errorf("%s is not the hash of a file: the archive keeps that ID for its settings, or for finding its names", id)
}

// mistakenFor reports whether the marker would lead to another item than its head, since it has only the start of that ID.
func (m Marker) mistakenFor(id mesh.ItemID) bool {
	_, prefix := sealed.ReadMarker(m.ID)
	return id != m.Head && bytes.HasPrefix(id[:], prefix)
}
