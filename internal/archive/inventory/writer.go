package inventory

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/export"
)

// Writer writes an inventory that Read accepts.
type Writer struct {
	out   *bufio.Writer
	lines *json.Encoder     // nil for CSV
	cells map[string]string // each provider's cell, with the comma before it
	// copying and stripes report that there are columns for Row.Copying and Row.Stripes.
	copying, stripes bool
}

// NewWriter starts an inventory in CSV, or else in JSON Lines.
func NewWriter(w io.Writer, asJSON bool) *Writer { return newWriter(w, asJSON, "hash,size,provider") }

// NewCopyingWriter is NewWriter for an inventory in which some copies are still to be made.
func NewCopyingWriter(w io.Writer, asJSON bool) *Writer {
	out := newWriter(w, asJSON, "hash,size,provider,copying")
	out.copying = true
	return out
}

// NewStripesWriter is NewCopyingWriter for an inventory that has stripes too.
func NewStripesWriter(w io.Writer, asJSON bool) *Writer {
	out := newWriter(w, asJSON, "hash,size,provider,copying,auditmesh_stripes")
	out.copying, out.stripes = true, true
	return out
}

func newWriter(w io.Writer, asJSON bool, header string) *Writer {
	out := bufio.NewWriterSize(w, 64<<10)
	if asJSON {
		return &Writer{out: out, lines: json.NewEncoder(out)}
	}
	fmt.Fprintln(out, header)
	return &Writer{out: out, cells: map[string]string{}}
}

// Write adds the row of a finished copy.
func (w *Writer) Write(id mesh.ItemID, size uint64, provider string) error {
	return w.WriteRow(Row{ID: id, Size: size, Provider: provider})
}

// WriteRow adds a row.
func (w *Writer) WriteRow(r Row) error {
	if w.lines != nil {
		return w.lines.Encode(struct {
			Hash     mesh.ItemID `json:"hash"`
			Size     uint64      `json:"size"`
			Provider string      `json:"provider"`
			Copying  bool        `json:"copying,omitempty"`
			Stripes  string      `json:"auditmesh_stripes,omitempty"`
		}{r.ID, r.Size, r.Provider, r.Copying, r.Stripes})
	}
	cell, known := w.cells[r.Provider]
	if !known {
		cell = "," + export.TextCell(r.Provider)
		w.cells[r.Provider] = cell
	}
	row := append(hex.AppendEncode(w.out.AvailableBuffer(), r.ID[:]), ',')
	if row = append(strconv.AppendUint(row, r.Size, 10), cell...); w.copying {
		row = strconv.AppendBool(append(row, ','), r.Copying)
	}
	if w.stripes {
		row = append(append(row, ','), r.Stripes...)
	}
	_, err := w.out.Write(append(row, '\n'))
	return err
}

// Flush writes what is buffered, and returns the first error so far.
func (w *Writer) Flush() error { return w.out.Flush() }
