package publish

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/delta"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// LargeTable is the size from which an auditor stores old tables as deltas. Smaller ones take
// under 44 GB in 90 days, and whole files are faster to serve and can be copied to a web server.
const LargeTable = 20_000_000

const (
	// wholeEvery is a power of two. A table is read through at most log2 of it deltas.
	wholeEvery = 64
	// newestWhole is how many of the newest tables stay whole, since most readers ask for those.
	newestWhole = 3
)

func deltaName(e mesh.Epoch) string { return layout.Table(e) + "-delta" }

func staysWhole(e mesh.Epoch) bool { return e%wholeEvery == 0 }

// baseOf returns the epoch whose table is the base of e's delta: the next that is divisible by a
// higher power of two. Most bases are then near, and none is dropped for its age before its deltas.
func baseOf(e mesh.Epoch) mesh.Epoch { return e + e&-e }

// Shrink replaces the old tables of at least so many bytes by deltas. It asks before each whether
// to go on, and returns the first failure. One table that fails holds up no other.
func (d *Dir) Shrink(leastBytes int64, goOn func() bool) (failure error) {
	d.mu.Lock()
	epochs, latest := slices.Clone(d.epochs), d.Latest()
	d.mu.Unlock()
	for _, e := range epochs {
		if latest == nil || e+newestWhole > latest.Epoch || staysWhole(e) || baseOf(e) > latest.Epoch {
			continue
		}
		if whole, err := os.Stat(d.Path(layout.Table(e))); err != nil || whole.Size() < leastBytes || !d.HasTable(baseOf(e)) {
			continue
		}
		if !goOn() {
			break
		}
		if err := d.shrink(e); err != nil {
			failure = cmp.Or(failure, fmt.Errorf("shrinking table %d: %w", e, err))
		}
	}
	return failure
}

// shrink deletes the whole table only once the delta is durable, and both it and its base have
// passed their checks. After a crash both files may be there, and the delta is then made again.
func (d *Dir) shrink(e mesh.Epoch) error {
	head, err := d.Head(e)
	if err = cmp.Or(err, d.CheckTable(baseOf(e))); err != nil {
		return err
	}
	base, err := d.OpenTable(baseOf(e))
	if err != nil {
		return err
	}
	defer base.Close()
	durable.RemoveStale(d.Path(layout.Epoch(e)), "."+path.Base(deltaName(e))+"*", 0)
	if err := durable.Replace(d.Path(deltaName(e)), 0o644, func(out *os.File) error {
		restored, err := d.writeDelta(out, e, base.SectionReader)
		if err != nil {
			return err
		}
		return checkTable(restored, head.Certificate.Root)
	}); err != nil {
		return err
	}
	defer d.mapped.forgetAll() // Earlier tables may have this one's file open as their base.
	return os.Remove(d.Path(layout.Table(e)))
}

// writeDelta returns the table as it reads from what was written.
func (d *Dir) writeDelta(out *os.File, e mesh.Epoch, base *io.SectionReader) (*io.SectionReader, error) {
	table, err := d.OpenTable(e)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	if err := delta.Write(out, table.SectionReader, base); err != nil {
		return nil, err
	}
	written, err := out.Stat()
	if err != nil {
		return nil, err
	}
	return delta.Open(io.NewSectionReader(out, 0, written.Size()), base)
}
