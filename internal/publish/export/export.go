// Package export writes a verdict's rows as CSV, JSON Lines or Parquet.
package export

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// Format names a file format. It is also the usual extension.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
	Parquet   Format = "parquet"
)

// ParseFormat checks the name of a format.
func ParseFormat(name string) (Format, error) {
	switch f := Format(strings.ToLower(name)); f {
	case CSV, JSONLines, Parquet:
		return f, nil
	}
	return "", fmt.Errorf("the format %q is not csv, jsonl or parquet", name)
}

// Write writes rows in a format, with the same columns in each.
func Write[Row Provider | Auditor | Finding](w io.Writer, format Format, rows []Row) error {
	if format == Parquet {
		// The library's own choice for text is an encoding that older readers lack.
		return parquet.Write(w, rows, parquet.Compression(&parquet.Snappy), parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))
	}
	out := bufio.NewWriter(w) // keeps the first error for Flush
	if format == CSV {
		writeCSV(out, rows)
		return out.Flush()
	}
	enc := json.NewEncoder(out)
	enc.SetEscapeHTML(false)
	for _, row := range rows {
		if err := enc.Encode(row); err != nil {
			return err
		}
	}
	return out.Flush()
}

// writeCSV follows RFC 4180. It quotes all text and no number, so that readers
// can tell the name "007" from 7; encoding/csv cannot be told to.
func writeCSV[Row any](w io.Writer, rows []Row) {
	fields := reflect.VisibleFields(reflect.TypeFor[Row]())
	cells := make([]string, len(fields))
	for i, f := range fields {
		cells[i] = f.Tag.Get("json")
	}
	fmt.Fprint(w, strings.Join(cells, ","), "\r\n")
	for _, row := range rows {
		value := reflect.ValueOf(row)
		for i := range fields {
			if v := value.Field(i); v.Kind() == reflect.String {
				cells[i] = TextCell(v.String())
			} else {
				cells[i] = fmt.Sprint(v)
			}
		}
		fmt.Fprint(w, strings.Join(cells, ","), "\r\n")
	}
}

// TextCell puts an apostrophe before text that a spreadsheet would run as a
// formula. Text that starts with an apostrophe gets one too, so that dropping
// a leading apostrophe always gives the original.
func TextCell(text string) string {
	if trimmed := strings.TrimSpace(text); strings.HasPrefix(text, "'") || strings.IndexAny(trimmed, "=+-@＝＋－＠") == 0 {
		text = "'" + text
	}
	return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
}
