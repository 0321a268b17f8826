package provider

import (
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
)

// A store notes the stamp of each link's folder in sourceNotes, or unstamped if the folder has none.
const sourceNotes, unstamped = "v1/sources", "none"

func (d *daemon) sourceNote(id mesh.ItemID) string { return d.inStore(content.Path("sources", id)) }

func TestHashingMendsADamagedUploadOfTheSameBytes(t *testing.T) {
	data := randomBytes(1, 3000)
	for _, damaged := range [][]byte{data[:5], make([]byte, len(data))} {
		d, dir := start(t, nil), t.TempDir()
		writeFiles(t, dir, map[string][]byte{"own": data})
		check(t, os.WriteFile(d.inStore(content.ItemPath(d.add(data).ID)), damaged, 0))
		_, err := hashing.Run(t.Context(), d.hashConfig(dir))
		if check(t, err); d.serves(data) != mesh.Pass {
			t.Errorf("with an upload of %d wrong bytes, a read gives %v", len(damaged), d.serves(data))
		}
	}
}

func TestPruneMakesNoLinkToAnOriginalThatIsGone(t *testing.T) {
	d, dir, data := start(t, nil), t.TempDir(), randomBytes(1, 3000)
	d.add(data)
	writeFiles(t, dir, map[string][]byte{"own": data})
	_, err := hashing.Run(t.Context(), d.hashConfig(dir))
	check(t, errors.Join(err, os.RemoveAll(dir)))
	d.prune(data, func() bool { return true })
	if _, err := os.Lstat(d.inStore(content.ItemPath(content.ID(data)))); !fault.IsMissing(err) {
		t.Errorf("the store links to nothing: %v", err)
	}
}

func TestAStoreOfAnEarlierReleaseNeedsNoTreesForSmallItems(t *testing.T) {
	dir, small, large := t.TempDir(), randomBytes(1, 100), randomBytes(2, 50_000)
	d := serveAt(t, dir, t.TempDir())
	d.add(small)
	id := d.add(large).ID
	d.asEarlierRelease()
	check(t, errors.Join(os.Remove(d.inStore(content.ItemPath(id))), os.Remove(d.inStore(content.TreePath(id)))))
	upgraded := serveAt(t, dir, t.TempDir())
	for range 2 { // before and after it gains its identity
		check(t, upgraded.identify(t.Context()))
	}
}

func TestAFolderWithoutAStampProvesNoLossUntilThatIsAccepted(t *testing.T) {
	for _, note := range []string{"", unstamped, unstamped + " " + unstamped} {
		d, disk := start(t, nil), t.TempDir()
		edited, deleted, sound := randomBytes(1, 3000), randomBytes(2, 50_000), randomBytes(3, 50_000)
		writeFiles(t, disk, map[string][]byte{"edited": edited, "deleted": deleted, "sound": sound})
		_, err := hashing.Run(t.Context(), d.hashConfig(disk))
		for _, hashed := range [][]byte{edited, deleted, sound} {
			check(t, errors.Join(err, os.WriteFile(d.sourceNote(content.ID(hashed)), []byte(note), 0o644)))
		}
		check(t, os.Rename(disk+"/deleted", disk+"/away"))
		d.expect("a file is away", deleted, mesh.NoAnswer, "unknown", false)
		check(t, os.Rename(disk+"/away", disk+"/deleted"))
		d.expect("it is back", deleted, mesh.Pass, "intact", true)

		check(t, errors.Join(os.Remove(disk+"/deleted"), os.WriteFile(disk+"/edited", randomBytes(4, 3000), 0o644)))
		if d.serves(edited) != mesh.NoAnswer || d.lost(edited) == "lost" {
			t.Errorf("with the note %q, other bytes count as a loss", note)
		}
		if links := d.acceptLoss(); links != 2 {
			t.Errorf("accepting the loss removed %d links, want 2", links)
		}
		d.expect("accepted", deleted, mesh.BadData, "lost", true)
		d.expect("accepted", edited, mesh.BadData, "lost", true)
		d.expect("accepted", sound, mesh.Pass, "intact", true)
	}
}
