package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/delta"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A TableFile gives the bytes of a published table, whether it is stored whole or as a delta.
type TableFile struct {
	*io.SectionReader
	files []*os.File
}

// OpenTable opens a table without checking it. A missing one is fs.ErrNotExist.
func (d *Dir) OpenTable(e mesh.Epoch) (*TableFile, error) {
	t := new(TableFile)
	var err error
	t.SectionReader, err = d.readTable(e, func(path string) (*io.SectionReader, error) {
		f, info, err := durable.OpenRegular(os.OpenFile, path)
		if err != nil {
			return nil, err
		}
		t.files = append(t.files, f)
		return io.NewSectionReader(f, 0, info.Size()), nil
	})
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Content returns the table's own file if it is whole, which the kernel can send without copying.
func (t *TableFile) Content() io.ReadSeeker {
	if len(t.files) == 1 {
		return t.files[0]
	}
	return t.SectionReader
}

// Close closes the files behind the table.
func (t *TableFile) Close() {
	for _, f := range t.files {
		_ = f.Close() // it was only read
	}
}

// errNoBase says nothing about the table itself.
var errNoBase = errors.New("it is stored as a delta, whose base cannot be used")

func noBase(e mesh.Epoch, why error) error {
	return fmt.Errorf("table %d: %w: %s", e, errNoBase, why.Error())
}

// readTable takes the whole file if there is one.
func (d *Dir) readTable(e mesh.Epoch, open func(path string) (*io.SectionReader, error)) (*io.SectionReader, error) {
	whole, absent := open(d.Path(layout.Table(e)))
	if !errors.Is(absent, fs.ErrNotExist) || staysWhole(e) {
		return whole, absent
	}
	stored, err := open(d.Path(deltaName(e)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, absent
	} else if err != nil {
		return nil, err
	}
	base, err := d.readTable(baseOf(e), open)
	if err != nil {
		return nil, noBase(e, err)
	}
	return delta.Open(stored, base)
}

// HasTable reports whether all the files of an epoch's table exist.
func (d *Dir) HasTable(e mesh.Epoch) bool {
	return d.Has(layout.Table(e)) || !staysWhole(e) && d.Has(deltaName(e)) && d.HasTable(baseOf(e))
}

// Table returns a published table, checked against its head.
func (d *Dir) Table(e mesh.Epoch) (*verdict.Table, error) {
	head, err := d.Head(e)
	if err != nil {
		return nil, err
	}
	return d.TableOf(head)
}

// TableOf is Table for a head that need not be served.
func (d *Dir) TableOf(head *verdict.Head) (table *verdict.Table, err error) {
	err = d.judgeTable(head.Epoch, func(file *io.SectionReader) error {
		data, err := merkle.ReadPart(file, file.Size())
		if err == nil {
			table, err = verdict.OpenTable(data, head.Certificate.Root)
		}
		return err
	})
	return table, err
}

// CheckTable returns the error that Table would, and holds little of the table in memory.
func (d *Dir) CheckTable(e mesh.Epoch) error {
	head, err := d.Head(e)
	if err != nil {
		return err
	}
	return d.CheckTableOf(head)
}

// CheckTableOf is CheckTable for a trusted head, which need not be served.
func (d *Dir) CheckTableOf(head *verdict.Head) error {
	return d.judgeTable(head.Epoch, func(file *io.SectionReader) error { return checkTable(file, head.Certificate.Root) })
}

func checkTable(file *io.SectionReader, root mesh.Hash) error {
	table, err := verdict.OpenFile(file, file.Size())
	if err != nil {
		return err
	}
	if table.Root() != root {
		return verdict.ErrWrongTable
	}
	return table.Check()
}

// judgeTable runs a check on an epoch's table. It reports ErrDamaged only if the epoch's own file is to blame.
func (d *Dir) judgeTable(e mesh.Epoch, check func(*io.SectionReader) error) error {
	file, err := d.OpenTable(e)
	if err == nil {
		err = check(file.SectionReader)
		file.Close()
	}
	if _, unreadable := errors.AsType[*fs.PathError](err); err == nil || unreadable || errors.Is(err, errNoBase) {
		return err
	}
	var inBase error
	if !d.Has(layout.Table(e)) && !staysWhole(e) {
		if err := d.CheckTable(baseOf(e)); err != nil {
			inBase = noBase(e, err)
		}
	}
	return cmp.Or(inBase, d.damaged(layout.Table(e), err))
}
