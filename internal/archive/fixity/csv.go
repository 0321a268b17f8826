package fixity

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Columns is the header of the report as CSV.
var Columns = []string{
	"path", "size", "blake3", "sha256", "deposited_checksum", "encrypted_item", "imported", "version",
	"holders", "served", "margin", "copies", "code", "stripes", "last_whole_check", "whole_check_result", "repairs", "last_repair_change",
}

// Cells returns the row's cells, in the order of Columns. None begins with a provider's own text, which a spreadsheet might take for a formula.
func (r Row) Cells() []string {
	var copies, stripes []string
	for _, c := range r.Copies {
		copies = append(copies, fmt.Sprintf("%s at %s", c.State, c.Name))
	}
	for _, id := range r.Stripes {
		stripes = append(stripes, id.String())
	}
	version, checked, result := "current", "", ""
	if r.Earlier {
		version = "earlier"
	}
	if r.LastCheck != nil {
		checked, result = r.LastCheck.Time.Format(time.RFC3339), r.LastCheck.result()
	}
	imported := ""
	if !r.Imported.IsZero() {
		imported = r.Imported.Format(time.RFC3339)
	}
	return []string{
		r.Path, strconv.FormatUint(r.Size, 10), r.BLAKE3.String(), unlessZero(r.SHA256), r.Deposited, unlessZero(r.Encrypted), imported, version,
		strconv.Itoa(r.Holders), strconv.Itoa(r.Served), strconv.Itoa(r.Margin), strings.Join(copies, "; "), unlessZero(r.Code), strings.Join(stripes, " "),
		checked, result, strconv.Itoa(r.Count), unlessZero(r.LastChange),
	}
}

func unlessZero[T comparable](value T) string {
	if value == *new(T) {
		return ""
	}
	return fmt.Sprint(value)
}

func (c *Check) result() string {
	switch {
	case c.Failed != "" && c.Remarks != "":
		return "failed: " + c.Failed + "; " + c.Remarks
	case c.Failed != "":
		return "failed: " + c.Failed
	case c.Remarks != "":
		return "passed, but " + c.Remarks
	}
	return "passed"
}
