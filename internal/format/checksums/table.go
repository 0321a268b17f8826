package checksums

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// The names that a column may have, as plainWord gives them. Of several columns with a path, the earliest name here counts.
var (
	pathColumns     = []string{"relativepath", "path", "filepath", "fullpath", "file", "filename", "name"}
	checksumColumns = []string{"checksum", "hash", "digest"}
)

// A table is a CSV file whose header has been read.
type table struct {
	rows *csv.Reader
	// skipped counts the lines above the header.
	skipped int
	path    int
	// algorithm is the column that names each row's, as PowerShell writes one, or -1.
	algorithm int
	// kind is the column in which DROID says that a row is a folder's, or -1.
	kind int
	sums []sumColumn
}

// A sumColumn has checksums. Its algorithm is nil unless its name gives one.
type sumColumn struct {
	index     int
	algorithm *algorithm
}

// maxAboveHeader is how many lines, such as titles, may come before the header.
const maxAboveHeader = 10

// findTable returns nil unless one of the first lines names a column of paths and one of checksums.
func findTable(text string) *table {
	if !strings.Contains(text, "\n") {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	for skipped := range maxAboveHeader + 1 {
		line, rest, _ := strings.Cut(text, "\n")
		if plainLine.MatchString(line) || taggedLine.MatchString(line) {
			return nil
		}
		for _, separator := range ",;\t|" {
			rows := csv.NewReader(strings.NewReader(text))
			rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, -1, separator != '\t'
			if header, err := rows.Read(); err == nil && strings.TrimSpace(line) != "" {
				if t := tableWith(header); t != nil {
					if t.rows, t.skipped = rows, skipped; strings.HasPrefix(line, "%%%% ") { // hashdeep's header, which comments follow
						rows.Comment = '#'
					}
					return t
				}
			}
		}
		text = rest
	}
	return nil
}

func tableWith(header []string) *table {
	t := &table{path: -1}
	for i, name := range header {
		header[i] = plainWord(name)
		word := header[i]
		for _, filler := range []string{"value", "checksum", "sum", "hash", "digest"} {
			word = strings.TrimSuffix(strings.TrimPrefix(word, filler), filler)
		}
		if a := algorithmNamed(word); a != nil || slices.Contains(checksumColumns, header[i]) {
			t.sums = append(t.sums, sumColumn{i, a})
		}
	}
	for _, name := range pathColumns {
		if t.path < 0 {
			t.path = slices.Index(header, name)
		}
	}
	if t.algorithm, t.kind = slices.Index(header, "algorithm"), slices.Index(header, "type"); t.path < 0 || len(t.sums) == 0 {
		return nil
	}
	return t
}

// read adds each row. usual is the algorithm of a checksum for which the table names none, or nil.
func (t *table) read(usual *algorithm, add func(string, checksum) error) error {
	for {
		row, err := t.rows.Read()
		if malformed, is := errors.AsType[*csv.ParseError](err); is {
			return fmt.Errorf("line %d: %w", t.skipped+malformed.StartLine, malformed.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := t.readRow(row, usual, add); err != nil {
			line, _ := t.rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", t.skipped+line, err)
		}
	}
}

func (t *table) readRow(row []string, usual *algorithm, add func(string, checksum) error) error {
	cell := func(i int) string {
		if i < 0 || i >= len(row) {
			return ""
		}
		return row[i]
	}
	if strings.TrimSpace(strings.Join(row, "")) == "" || cell(t.kind) == "Folder" {
		return nil
	}
	if name := strings.TrimSpace(cell(t.algorithm)); name != "" {
		if usual = algorithmNamed(name); usual == nil {
			return fmt.Errorf("%q is not among the algorithms that this program knows: %s", name, knownAlgorithms)
		}
	}
	failure := fmt.Errorf("%q has no checksum", cell(t.path))
	for _, column := range t.sums {
		digits := strings.TrimSpace(cell(column.index))
		if digits == "" {
			continue
		}
		sum, err := parseChecksum(digits, cmp.Or(column.algorithm, usual))
		if err != nil {
			return err
		}
		if failure = add(cell(t.path), sum); failure != nil {
			return failure
		}
	}
	return failure
}
