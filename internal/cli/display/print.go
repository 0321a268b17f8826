// Package display prints a command's result, as text or as JSON, and its progress.
package display

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
)

// WantsJSON reports whether --json is set.
func WantsJSON(cmd *cobra.Command) bool {
	asJSON, _ := cmd.Flags().GetBool("json")
	return asJSON
}

// Show prints value as JSON under --json, and otherwise calls text, whose tabs
// become aligned columns.
func Show(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	if WantsJSON(cmd) {
		enc := json.NewEncoder(cmd.OutOrStdout())
		enc.SetIndent("", "  ")
		return enc.Encode(value)
	}
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// RoundAge rounds d to a second, or to a tenth of one if d is under a minute.
func RoundAge(d time.Duration) time.Duration {
	if d.Abs() < time.Minute {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}

// PercentOf formats part as a percentage of whole.
func PercentOf(part, whole uint64) string {
	percent := 100 * float64(part) / float64(whole)
	if part > 0 && percent < 0.0001 {
		return "<0.0001%"
	}
	return fmt.Sprintf("%.4g%%", percent)
}

// Printable keeps text from others on one line, and from acting on the terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// QuoteIfOdd quotes a name that would not print as plain text.
func QuoteIfOdd(name string) string {
	if Printable(name) != name {
		return strconv.Quote(name)
	}
	return name
}

// ShowEach prints a list that may not fit in memory: a line for each entry, or a JSON array.
func ShowEach[T any](cmd *cobra.Command, each func(visit func(T) error) error, describe func(T) string) error {
	w := bufio.NewWriter(cmd.OutOrStdout())
	if !WantsJSON(cmd) {
		return cmp.Or(each(func(entry T) error { _, err := fmt.Fprintln(w, describe(entry)); return err }), w.Flush())
	}
	fmt.Fprint(w, "[")
	separator := ""
	err := each(func(entry T) error {
		line, err := json.Marshal(entry)
		if err == nil {
			_, err = fmt.Fprintf(w, "%s\n  %s", separator, line)
		}
		separator = ","
		return err
	})
	if err == nil {
		fmt.Fprintln(w, "\n]")
	}
	return cmp.Or(err, w.Flush())
}
