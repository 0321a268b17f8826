package demo

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// bestShare is the share of its provider's challenges that the corrupted copy
// should get: enough to be met within an epoch, too few to fail the provider.
const bestShare = 0.02

// damage corrupts one copy of an item, empties the provider of a second, and
// kills an auditor.
func (d *demo) damage() error {
	d.heading("Do some damage")
	victim, holders, err := d.victim()
	if err != nil {
		return err
	}
	s, killed := &d.summary, d.auditors[auditors-1]
	s.Item, s.Corrupted, s.Emptied, s.Killed = victim.ID, holders[0].name, holders[1].name, killed.name

	if err := invert(d.copyPath(holders[0], victim.ID)); err != nil {
		return err
	}
	d.say("Corrupted %s's copy of %q.", s.Corrupted, filepath.Base(victim.Path))
	if err := empty(filepath.Join(d.dir, s.Emptied)); err != nil {
		return err
	}
	d.say("Deleted everything that %s stores.", s.Emptied)
	killed.end(syscall.SIGKILL)
	d.say("Killed %s.", s.Killed)
	return nil
}

// victim returns the file to damage, and its holders. With few files, other providers may hold nothing, and so are not audited.
func (d *demo) victim() (names.File, []*party, error) {
	victim := chooseVictim(d.files)
	holders := slices.DeleteFunc(slices.Clone(d.providers), func(p *party) bool {
		_, err := os.Stat(d.copyPath(p, victim.ID))
		return err != nil
	})
	if len(holders) < copies {
		return victim, nil, errors.New("the item to damage does not have all its copies")
	}
	return victim, holders, nil
}

func (d *demo) copyPath(p *party, id mesh.ItemID) string {
	return folderstore.CopyPath(filepath.Join(d.dir, p.name), id)
}

// chooseVictim returns the file whose share of challenges is nearest to bestShare.
// Half of a provider's challenges pick among its items, and half among its bytes.
func chooseVictim(files []names.File) (victim names.File) {
	const held = float64(copies) / providers
	sizes, total := map[mesh.ItemID]uint64{}, 0.0
	for _, f := range files {
		if sizes[f.ID] == 0 && f.Size > 0 {
			sizes[f.ID], total = f.Size, total+float64(f.Size)
		}
	}
	nearest := math.Inf(1)
	for _, f := range files {
		size := float64(f.Size)
		share := 0.5/(1+float64(len(sizes)-1)*held) + 0.5*size/(size+(total-size)*held)
		if distance := math.Abs(math.Log(share / bestShare)); f.Size > 0 && distance < nearest {
			victim, nearest = f, distance
		}
	}
	return victim
}

// invert flips every bit of a file, in place.
func invert(path string) error {
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	buf := make([]byte, 1<<20)
	for offset := int64(0); ; {
		n, readErr := file.ReadAt(buf, offset)
		for i := range buf[:n] {
			buf[i] = ^buf[i]
		}
		if _, err := file.WriteAt(buf[:n], offset); err != nil {
			return err
		}
		if offset += int64(n); errors.Is(readErr, io.EOF) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

// empty moves a store's folders out before it deletes them, since its daemon may be writing in them.
func empty(dir string) error {
	bin, err := os.MkdirTemp(filepath.Dir(dir), "deleted")
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(bin, entry.Name())))
	}
	return errors.Join(err, os.RemoveAll(bin))
}
