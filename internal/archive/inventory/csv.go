package inventory

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/export"
)

// A csvLayout says how a CSV file is laid out.
type csvLayout struct {
	comma     rune
	at        [columns]int
	header    []string // nil if there is none
	remarks   []remark
	firstLine int // what comes before it is a title or the header
}

func newCSVReader(r io.Reader, comma rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = comma, -1, true
	rows.TrimLeadingSpace = comma != '\t'
	return rows
}

// findLayout looks at the start of a file for the first line that, under some
// separator, is a header or a row.
func findLayout(start string) (csvLayout, error) {
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(start), "\n")
	for i, line := range lines {
		for _, comma := range ",;\t|" {
			cells, err := newCSVReader(strings.NewReader(line), comma).Read()
			if err != nil || len(cells) < 2 {
				continue
			}
			at, err := findColumns(cells)
			if err != nil {
				return csvLayout{}, fmt.Errorf("line %d: %w", i+1, err)
			}
			if at[hashColumn] >= 0 && at[sizeColumn] >= 0 {
				title := strings.Join(lines[:i], " ")
				if err := cmp.Or(checkTitle(title+" "+cells[at[hashColumn]]), checkTitleUnit(title, cells[at[sizeColumn]])); err != nil {
					return csvLayout{}, fmt.Errorf("the title: %w", err)
				}
				s := csvLayout{comma, at, cells, findRemarks(cells, at), i + 2}
				if row := slices.IndexFunc(lines[:i], s.looksLikeRow); row >= 0 {
					return csvLayout{}, fmt.Errorf("line %d is a row, and the header is below it, on line %d; put the header first", row+1, i+1)
				}
				return s, nil
			}
			if err := checkTitle(line); at[sizeColumn] >= 0 && err != nil {
				return csvLayout{}, fmt.Errorf("line %d: %w", i+1, err)
			}
			// With no header, nothing above is taken for a title: it could be a row with a typo.
			if isItemID(cells[0]) {
				return csvLayout{comma, [columns]int{0, 1, 2, -1, -1}, nil, nil, 1}, nil
			}
		}
	}
	return csvLayout{}, errors.New("line 1: no header names the columns hash and size, and no line starts with a hash")
}

func (p *parser) readCSV(r *lineGuard, start string) error {
	s, err := findLayout(start)
	if err != nil {
		return err
	}
	p.sizes.commaGroups, r.title = s.comma == ',', s.firstLine-1
	var split splitWatch
	record := &io.LimitedReader{R: r}
	rows := newCSVReader(record, s.comma)
	// A row may leave out its last cells. But one that has fewer than the row before,
	// and ends the file without a line end, may have lost the end of its size too.
	width, shorter := len(s.header), false
	for line := 0; ; {
		record.N = maxRecord
		cells, err := rows.Read()
		if record.N == 0 {
			return fmt.Errorf("line %d: a quote is never closed, or a row is over the limit of %d bytes", line+1, maxRecord)
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", bad.StartLine, bad.Err)
		} else if errors.Is(err, io.EOF) && shorter && r.length > 0 {
			return fmt.Errorf("line %d: the file ends in the middle of this row, so it may have been cut short", line)
		} else if errors.Is(err, io.EOF) {
			return split.end()
		} else if err != nil {
			return err
		}
		line, _ = rows.FieldPos(0)
		shorter = false
		if line < s.firstLine || blank(cells) || slices.Equal(cells, s.header) {
			continue
		}
		width, shorter = len(cells), len(cells) < width
		if err := p.csvRow(s, line, cells); err != nil {
			return err
		}
		if err := split.see(s, rows, cells); err != nil {
			return err
		}
	}
}

func (s csvLayout) width() int { return cmp.Or(len(s.header), copyingColumn) }

// swallowsRow reports whether a quoted cell of several lines has the rest of its own row, or a later one.
func (s csvLayout) swallowsRow(cell string) bool {
	first, later, several := strings.Cut(cell, "\n")
	return several && (slices.ContainsFunc(strings.Split(first, string(s.comma))[1:], isItemID) ||
		slices.ContainsFunc(strings.Split(later, "\n"), s.looksLikeRow))
}

func isItemID(cell string) bool {
	_, err := mesh.ParseItemID(strings.TrimSpace(cell))
	return err == nil
}

// looksLikeRow reports whether a line has an item's ID in the column of hashes.
func (s csvLayout) looksLikeRow(line string) bool {
	cells, err := newCSVReader(strings.NewReader(line), s.comma).Read()
	if err != nil {
		cells = strings.Split(line, string(s.comma))
	}
	return len(cells) > max(s.at[hashColumn], s.at[sizeColumn]) && isItemID(cells[s.at[hashColumn]])
}

func (p *parser) csvRow(s csvLayout, line int, cells []string) error {
	// An unquoted "1,024" would otherwise be read as a size of 1.
	if width := s.width(); len(cells) > width && !blank(cells[width:]) {
		return p.fail(line, fmt.Errorf("it has %d cells, more than there are columns", len(cells)))
	}
	if slices.ContainsFunc(cells, s.swallowsRow) {
		return p.fail(line, errors.New("a quote that opens here takes in the rows after it"))
	}
	for _, column := range s.remarks {
		if column.at < len(cells) {
			if err := column.check(cells[column.at]); err != nil {
				return p.fail(line, err)
			}
		}
	}
	cell := func(column int) string {
		if i := s.at[column]; i >= 0 && i < len(cells) {
			return cells[i]
		}
		return ""
	}
	return p.row(line, cell(hashColumn), cell(sizeColumn), unguard(cell(providerColumn)), cell(copyingColumn), cell(stripesColumn))
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// unguard drops the apostrophe that Writer puts before a name that a
// spreadsheet would run as a formula, and no other.
func unguard(name string) string {
	if rest, ok := strings.CutPrefix(name, "'"); ok && strings.HasPrefix(export.TextCell(rest), `"'`) {
		return rest
	}
	return name
}
