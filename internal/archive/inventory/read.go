// Package inventory reads and writes lists of (hash, size, provider), as CSV or
// JSON Lines, and groups any number of such rows into items in bounded memory.
package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// MaxLine is the longest line that is read.
	MaxLine = 64 << 10
	// maxRecord is the longest row of a CSV file, whose quoted cells may have many lines.
	maxRecord = 4 << 20
	// maxErrors is how many bad lines are reported before reading stops.
	maxErrors = 10
)

// Row says that a provider holds an item.
type Row struct {
	Line     int
	ID       mesh.ItemID
	Size     uint64
	Provider string // empty if the file does not say
	Copying  bool   // the copy is still to be made
	// Stripes, unless it is empty, has a stripe, a layout or another record in place of a copy.
	Stripes string
}

// Read calls visit for each row of an inventory, whose format it tells from the
// first character. It goes on past a few bad rows, those that visit refuses
// included, and returns their errors together, each with its line number.
func Read(r io.Reader, visit func(Row) error) error {
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), 2*MaxLine)
	start, err := text.Peek(MaxLine)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	p := &parser{visit: visit}
	in := &lineGuard{r: text}
	switch first := bytes.TrimSpace(start); {
	case bytes.HasPrefix(first, []byte("PK\x03\x04")) || bytes.IndexByte(start, 0) >= 0:
		return errors.New("this is not text; save the sheet as CSV UTF-8")
	case bytes.HasPrefix(first, []byte("[")):
		return errors.New("line 1: this is a JSON array; write one object on each line (jq -c '.[]' does)")
	case bytes.HasPrefix(first, []byte("{")):
		err = p.readJSON(in)
	default:
		err = p.readCSV(in, string(start))
	}
	if err == nil && p.rows == 0 && len(p.errs) == 0 {
		err = errors.New("the inventory has no rows")
	}
	return errors.Join(append(p.errs, err)...)
}

// A parser turns cells into rows, whichever format they came from.
type parser struct {
	visit func(Row) error
	sizes sizeParser
	rows  int
	errs  []error
}

var errTooMany = errors.New("more lines may be wrong too")

// row takes one row's cells. It returns an error only to stop the reading.
func (p *parser) row(line int, hash, size, provider, copying, stripes string) error {
	row := Row{Line: line, Provider: strings.TrimSpace(provider), Stripes: strings.TrimSpace(stripes)}
	var err error
	if row.ID, err = mesh.ParseItemID(strings.TrimSpace(hash)); err != nil {
		return p.fail(line, fmt.Errorf("hash %.80q is not the 64 hexadecimal digits that b3sum prints", hash))
	}
	if row.Size, err = p.sizes.parse(size); err != nil {
		return p.fail(line, err)
	}
	if row.Copying, err = strconv.ParseBool(cmp.Or(strings.TrimSpace(copying), "false")); err != nil {
		return p.fail(line, fmt.Errorf("copying is %.80q, and must be true or false", copying))
	}
	if err = (catalog.Item{ID: row.ID, Size: row.Size}).Check(); err == nil {
		err = p.visit(row)
	}
	if err != nil {
		return p.fail(line, err)
	}
	p.rows++
	return nil
}

func (p *parser) fail(line int, err error) error {
	if p.errs = append(p.errs, fmt.Errorf("line %d: %w", line, err)); len(p.errs) == maxErrors {
		return errTooMany
	}
	return nil
}

// The columns, in the order that a file with no header has them. Such a file lacks the last two.
const (
	hashColumn = iota
	sizeColumn
	providerColumn
	copyingColumn
	stripesColumn
	columns
)

var headings = [columns][]string{
	hashColumn:     {"hash", "blake3", "b3sum", "blake3hash", "itemid", "item", "id"},
	sizeColumn:     {"size", "sizebytes", "sizeinbytes", "bytes", "length"},
	providerColumn: {"provider", "providername", "holder"},
	copyingColumn:  {"copying"},
	stripesColumn:  {"auditmeshstripes"},
}

// findColumns returns where each column is among names, or -1. An earlier
// heading wins, so that an "id" beside a "hash" is ignored.
func findColumns(names []string) (at [columns]int, err error) {
	plain := make([]string, len(names))
	for i, name := range names {
		plain[i] = plainWord(name)
	}
	for column, wanted := range headings {
		at[column] = -1
		for _, heading := range wanted {
			for i, name := range plain {
				if name == heading && at[column] >= 0 {
					return at, fmt.Errorf("two columns are named %q", heading)
				} else if name == heading {
					at[column] = i
				}
			}
			if at[column] >= 0 {
				break
			}
		}
	}
	return at, nil
}

func plainWord(text string) string { return strings.Map(lettersAndDigits, strings.ToLower(text)) }

func lettersAndDigits(r rune) rune {
	if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
		return r
	}
	return -1
}

// A lineGuard refuses lines over MaxLine, and turns the lone carriage returns
// that spreadsheets on a Mac write into newlines.
type lineGuard struct {
	r            *bufio.Reader
	line, length int
	// title is how many lines come before the rows. Their quotes are blanked, so that none runs on into the rows.
	title int
}

func (g *lineGuard) Read(b []byte) (int, error) {
	n, err := g.r.Read(b)
	for i, c := range b[:n] {
		if c == '\r' && g.after(b[i+1:n]) != '\n' {
			b[i] = '\n'
		} else if c == '"' && g.line < g.title {
			b[i] = ' '
		}
		if g.length++; b[i] == '\n' {
			g.line, g.length = g.line+1, 0
		} else if g.length > MaxLine {
			return i, fmt.Errorf("line %d is over the limit of %d bytes", g.line+1, MaxLine)
		}
	}
	return n, err
}

// after returns the first byte of rest, or else of what is still unread.
func (g *lineGuard) after(rest []byte) byte {
	if len(rest) == 0 {
		rest, _ = g.r.Peek(1) // the next Read reports any error
	}
	if len(rest) == 0 {
		return 0
	}
	return rest[0]
}
