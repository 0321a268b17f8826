package jobbatch

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// An Entry is one job of a batch's list.
type Entry struct {
	Input   client.ItemID `json:"input"`
	Args    []string      `json:"args,omitempty"` // these follow the batch's own
	NoInput bool          `json:"no_input,omitzero"`
	// Path is the input's name. It goes into the job's line, and names the folder for its files.
	Path string `json:"path,omitempty"`
}

// job returns the batch's job for this entry.
func (j Entry) job(batch client.Job) client.Job {
	batch.Input, batch.NoInput, batch.Args = j.Input, j.NoInput, slices.Concat(batch.Args, j.Args)
	return batch
}

// String names the job for a person.
func (j Entry) String() string {
	name := cmp.Or(j.Path, j.Input.String())
	if j.NoInput {
		name = cmp.Or(j.Path, "the job")
	}
	if len(j.Args) > 0 {
		name += fmt.Sprintf(" with %.80q", j.Args)
	}
	return display.Printable(name)
}

// name tells a batch's jobs apart, and names the file of a large output.
func (j Entry) name() string {
	if len(j.Args) == 0 && j.Path == "" && !j.NoInput {
		return j.Input.String()
	}
	var w wire.Writer
	for _, arg := range j.Args {
		w.Text(arg)
	}
	sum := mesh.Sum("job arguments", w.Buf)
	if j.Path != "" {
		sum = mesh.Sum("job path", sum[:], []byte(j.Path))
	}
	if j.NoInput {
		return fmt.Sprintf("%x", sum[:16])
	}
	return fmt.Sprintf("%s-%x", j.Input, sum[:16])
}

// ReadList returns the jobs of a file's lines. A repeated line gives one, and so do the copies of an item in an inventory. It passes over empty lines,
// comments, the header that "archive export" writes, and the sep= line that spreadsheets put above it.
func ReadList(ctx context.Context, path string, warn func(string)) (jobs []Entry, err error) {
	file, err := streams.OpenInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, listed, number := bufio.NewScanner(userfile.Text(file)), map[string]bool{}, 1
	lines.Split(scanAnyLines)
	twins := twinFiles{least: map[client.ItemID]string{}}
	for ; lines.Scan(); number++ {
		fields := strings.FieldsFunc(lines.Text(), isSeparator)
		if len(fields) == 0 || fields[0][0] == '#' || len(jobs) == 0 && (isIDHeading(fields[0]) || strings.HasPrefix(fields[0], "sep=")) {
			if len(fields) > 0 && isIDHeading(fields[0]) {
				twins.header = fields
			}
			continue
		}
		j, err := parseEntry(lines.Text(), fields, len(jobs) == 0)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
		}
		if fields[0][0] != '{' {
			j.Path = twins.pathOf(j.Input, lines.Text(), fields)
		}
		if name := j.name(); !listed[name] {
			listed[name] = true
			jobs = append(jobs, j)
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, fmt.Errorf("%s, line %d: it is over the limit of %d bytes", path, number, bufio.MaxScanTokenSize)
	} else if err != nil {
		return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("%s lists no item", path)
	}
	if twins.merged > 0 {
		warn(fmt.Sprintf("warning: %d lines of %s are taken for further providers of an item, and run no job. If they are files, begin the list with the line hash,size,path", twins.merged, path))
	}
	if twins.split > 0 {
		warn(fmt.Sprintf("warning: %d lines of %s are taken for further files with an item's bytes, and each runs a job. If they are its providers, begin the list with the line hash,provider", twins.split, path))
	}
	return jobs, nil
}

// twinFiles tells apart the lines of files that have the same bytes, and so the same ID.
type twinFiles struct {
	header []string
	least  map[client.ItemID]string // of the texts that have followed each ID, the one that sorts first
	// For want of a header, merged lines were taken for an inventory's, and split ones for files.
	merged, split int
}

var (
	// sizeColumn is what "archive files" writes before a path.
	sizeColumn = regexp.MustCompile(`^\d+  `)
	// inventoryRow is a size and a provider's name, and then perhaps the columns of "archive export" that begin with "copying".
	inventoryRow   = regexp.MustCompile(`^\d+"?[,;\t][^/,;\t]*($|[,;\t]"?(?i:true|false)\b)`)
	providerColumn = regexp.MustCompile(`(?i)^(provider([-_]?name)?|holder)$`)
)

// pathOf returns the path of the job that a line adds, or "" for the ID's own job. That job has no path, so that it keeps the result
// that an earlier release has for it. It stands for the file that sorts first, which may be on this line: the path is then that of
// the file it stood for until now. So the order of the lines changes no job, and a batch's lists never give it more jobs than files.
func (t *twinFiles) pathOf(id client.ItemID, line string, fields []string) string {
	_, afterID, _ := strings.Cut(line, fields[0])
	rest, least := strings.TrimFunc(afterID, isSeparator), t.least[id]
	if least == "" {
		t.least[id] = rest
		return ""
	}
	switch {
	case rest == least || rest == "" || slices.ContainsFunc(t.header, providerColumn.MatchString):
		return ""
	case t.header != nil || strings.HasPrefix(afterID, "  "): // Two spaces follow the ID in "ls", "archive files" and b3sum.
	case inventoryRow.MatchString(rest):
		t.merged++
		return ""
	case !strings.Contains(rest, "/"):
		t.split++
	}
	t.least[id] = min(rest, least)
	return sizeColumn.ReplaceAllString(max(rest, least), "")
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) }

// parseEntry reads a line that begins with an ID, or is a JSON object.
func parseEntry(line string, fields []string, atTop bool) (j Entry, err error) {
	if fields[0][0] != '{' {
		if j.Input, err = client.ParseItemID(fields[0]); err != nil {
			return j, whyNoID(fields, atTop, err)
		}
		return j, nil
	}
	const form = `write one {"input": "ID", "args": ["A", "B"]} on a line, or "no_input": true in place of the input`
	object := json.NewDecoder(strings.NewReader(line))
	object.DisallowUnknownFields()
	if err := object.Decode(&j); err != nil {
		return j, fmt.Errorf("%w; %s", err, form)
	}
	if (j.Input == client.ItemID{}) != j.NoInput || strings.TrimSpace(line[object.InputOffset():]) != "" {
		return j, errors.New(form)
	}
	// The decoder puts this character in place of bytes that are not UTF-8, and of half a surrogate pair.
	const replacement = "\ufffd"
	if strings.Count(strings.Join(j.Args, ""), replacement) > strings.Count(line, replacement)+strings.Count(strings.ToLower(line), `\ufffd`) {
		return j, errors.New("an argument is not valid Unicode; save the list as UTF-8")
	}
	return j, nil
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
	case atTop && fields[0][0] == '[':
		return errors.New("the list is a JSON array; write one job on each line, as `jq -c '.[]'` does")
	case slices.ContainsFunc(fields, isID):
		return fmt.Errorf("it begins with %.70q, and has the item's ID in a later column; make that column the first", fields[0])
	case atTop:
		return fmt.Errorf("%w; if %.70q is a title or a header, delete the line or begin it with #", cause, strings.Join(fields, " "))
	}
	return cause
}
