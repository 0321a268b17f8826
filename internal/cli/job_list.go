package cli

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// readItemList returns the IDs that begin a file's lines, each once. It passes over empty lines,
// comments, the header that "archive export" writes, and the sep= line that spreadsheets put above it.
func readItemList(ctx context.Context, path string) (ids []client.ItemID, err error) {
	file, err := openInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, listed, number := bufio.NewScanner(userfile.Text(file)), map[client.ItemID]bool{}, 1
	lines.Split(scanAnyLines)
	for ; lines.Scan(); number++ {
		fields := strings.FieldsFunc(lines.Text(), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) })
		if len(fields) == 0 || fields[0][0] == '#' || len(ids) == 0 && (isIDHeading(fields[0]) || strings.HasPrefix(fields[0], "sep=")) {
			continue
		}
		id, err := client.ParseItemID(fields[0])
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number, whyNoID(fields, len(ids) == 0, err))
		}
		if !listed[id] {
			ids, listed[id] = append(ids, id), true
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s lists no item", path)
	}
	return ids, nil
}

// scanAnyLines is bufio.ScanLines for which a carriage return alone ends a line too.
func scanAnyLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && i+1 < len(data) && data[i] == '\r' && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func isIDHeading(field string) bool { return strings.EqualFold(field, "hash") }

// whyNoID explains a line whose first field is not an ID.
func whyNoID(fields []string, atTop bool, cause error) error {
	isID := func(field string) bool {
		_, err := client.ParseItemID(field)
		return err == nil || atTop && isIDHeading(field)
	}
	switch {
	case slices.ContainsFunc(fields, isID):
		return fmt.Errorf("it begins with %.70q, and has the item's ID in a later column; make that column the first", fields[0])
	case atTop:
		return fmt.Errorf("%w; if %.70q is a title or a header, delete the line or begin it with #", cause, strings.Join(fields, " "))
	}
	return cause
}
