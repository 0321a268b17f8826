package place

import (
	"encoding/json"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The sealed names are uploaded before they are listed, so a crash can leave copies of
// items that the catalog never has. A provider deletes an unlisted item only once a change
// has dropped it. So such orphans are listed with no holder, and dropped at once.

// uploadingFile has the sealed items that may have been uploaded, and not listed.
const uploadingFile = "manifest-uploading.json"

// orphanSize is what an orphan is listed with. No head has it, so none is looked for.
const orphanSize = 1

func readUploading(a *archive.Archive) (ids []mesh.ItemID, err error) {
	data, err := os.ReadFile(a.Path(uploadingFile))
	if err == nil && json.Unmarshal(data, &ids) != nil {
		return nil, nil // which costs only space
	}
	return ids, archive.IgnoreAbsent(err)
}

// noteUploading adds the unlisted items of some tasks to uploadingFile.
func noteUploading(a *archive.Archive, tasks []task) error {
	ids, err := readUploading(a)
	had := len(ids)
	for _, t := range tasks {
		if _, unlisted := a.Listed(t.item.ID); unlisted != nil && !slices.Contains(ids[:had], t.item.ID) {
			ids = append(ids, t.item.ID)
		}
	}
	if err != nil || len(ids) == had {
		return err
	}
	data, err := json.Marshal(ids)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.Path(uploadingFile), data)
}

// freeOrphans lets providers delete what was uploaded and is not listed.
func freeOrphans(a *archive.Archive) error {
	ids, err := readUploading(a)
	if err != nil || len(ids) == 0 {
		return err
	}
	var orphans []catalog.Item
	for _, id := range ids {
		if _, listed, err := a.Version.Item(id); err != nil {
			return err
		} else if !listed {
			orphans = append(orphans, catalog.Item{ID: id, Size: orphanSize})
		}
	}
	if len(orphans) > 0 {
		if err := a.Commit(catalog.Draft{Items: catalog.Sorted(orphans...)}); err != nil {
			return err
		}
	}
	if err := dropOrphans(a); err != nil {
		return err
	}
	return os.Remove(a.Path(uploadingFile))
}

// dropOrphans is the second half of freeOrphans, which a crash may have left undone.
func dropOrphans(a *archive.Archive) error {
	ids, err := readUploading(a)
	ids = slices.DeleteFunc(ids, func(id mesh.ItemID) bool {
		it, _ := a.Listed(id)
		return it.Size != orphanSize || len(it.Holders) > 0
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := a.Begin(); err != nil {
		return err
	}
	return a.Commit(catalog.Draft{Drop: ids})
}
