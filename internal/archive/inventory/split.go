package inventory

import (
	"encoding/csv"
	"fmt"
	"regexp"
)

var (
	firstGroup = regexp.MustCompile(`^[1-9]\d{0,2}$`)
	laterGroup = regexp.MustCompile(`^\d{3}(\.0+)?$`)
	number     = regexp.MustCompile(`^\d+(\.\d+)?$`)
)

// A splitWatch looks for a size such as 1,024 without quotes, whose end has fallen into the
// next column. That could also be a small size beside a number, which other rows may show.
type splitWatch struct {
	suspect error // the first
	numbers bool  // the next column has one in a row that is beyond doubt
}

// see takes the row that rows has just read. It returns an error if no other row could excuse this one.
func (w *splitWatch) see(s csvLayout, rows *csv.Reader, cells []string) error {
	size, next := s.at[sizeColumn], s.at[sizeColumn]+1
	tooWide := len(cells) > s.width()
	if s.comma != ',' || next >= len(cells) || next == s.at[providerColumn] || w.numbers && !tooWide { // a provider is looked up
		return nil
	}
	line, from := rows.FieldPos(size)
	_, to := rows.FieldPos(next)
	if bare := to-from == len(cells[size])+1; !bare || !firstGroup.MatchString(cells[size]) || !laterGroup.MatchString(cells[next]) {
		w.numbers = w.numbers || number.MatchString(cells[next])
		return nil
	}
	err := fmt.Errorf("line %d: its size could be %s or %[2]s,%s; put it in quotes", line, cells[size], cells[next])
	if tooWide {
		return err
	} else if w.suspect == nil {
		w.suspect = err
	}
	return nil
}

// end returns the doubt that is left after the last row.
func (w *splitWatch) end() error {
	if w.numbers {
		return nil
	}
	return w.suspect
}
