package demo

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// readFromFew kills every provider that the code can spare, and restores a file that has no whole copy.
func (d *demo) readFromFew() error {
	d.heading("Kill %d of the %d providers, and read a file", providers-needed, providers)
	down := d.providers[needed:]
	for _, p := range down {
		p.end(syscall.SIGKILL)
	}
	const target = "restored"
	file := chooseVictim(d.files)
	if err := d.show("restore", file.Path, target, "--allow", loopback); err != nil {
		return err
	}
	restored, err := os.Open(filepath.Join(d.dir, target, filepath.Base(file.Path)))
	if err != nil {
		return err
	}
	defer restored.Close()
	if id, err := content.Hash(restored, file.Size, nil); err != nil || id != file.ID {
		return fmt.Errorf("%q came back as item %s: %w", file.Path, id, cmp.Or(err, content.ErrMismatch))
	}
	d.say("%q came back from the other %d, and has the right ID.", filepath.Base(file.Path), needed)
	for _, p := range down {
		if err := d.startProvider(p, d.uploadFlags...); err != nil {
			return err
		}
	}
	return d.awaitUp(down)
}

// addCopies gives the folder whole copies beside its stripes.
func (d *demo) addCopies() error {
	d.heading("Start them again, and keep %d whole copies too, as for a folder that jobs scan", copies)
	return d.show("archive", "place", "--folder", d.from, "--copies", fmt.Sprint(copies), "--allow", loopback)
}
