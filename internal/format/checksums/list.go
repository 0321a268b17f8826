package checksums

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// maxLine bounds a line of a manifest, or of a bag's other tag files.
const maxLine = 16 << 20

// A List says where a list of checksums is, and which folder it is for.
type List struct {
	Name string // of its file, for errors. It may also name the algorithm, as SHA256SUMS does.
	// Folder is the absolute path of the folder, with which the paths in the list may begin.
	Folder string
	// Own is the list's own path inside that folder, if it lies there.
	Own string
	// Has reports whether the folder has something at a path.
	Has func(path string) bool
}

var (
	// plainLine is as sha256sum prints it, and taggedLine as that does with --tag, and as the BSDs and OpenSSL do.
	plainLine  = regexp.MustCompile(`^(\\?)([[:xdigit:]]{8,})(?: [ *]|[ \t])(.+)$`)
	taggedLine = regexp.MustCompile(`^(\\?)([[:alnum:]-]+) ?\((.+)\) ?= ?([[:xdigit:]]+)\s*$`)
	unescaper  = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// Read reads the list.
func (l List) Read(from io.Reader) (*Manifest, error) {
	text, err := io.ReadAll(userfile.Text(from))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.Name, err)
	}
	var listed []string
	_ = l.each(string(text), func(name string, _ checksum) error { listed = append(listed, name); return nil }) // the second pass reports its faults
	m, starts := newManifest(), l.starts(listed)
	m.needsChecksum = func(name string) bool { return name != l.Own }
	err = l.each(string(text), func(name string, sum checksum) error {
		sum.from = path.Base(l.Name)
		if name, _ = l.resolve(name, starts); name == l.Own { // a list that the shell began before the command ran cannot have its own checksum
			return nil
		}
		return m.add(name, sum)
	})
	if err == nil && m.Len() == 0 {
		err = errors.New("it has no checksums")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.Name, err)
	}
	return m, nil
}

// each visits the list's checksums, each with its path as the list spells it.
func (l List) each(text string, visit func(string, checksum) error) error {
	if name := strings.ToLower(path.Base(l.Name)); strings.Contains(name, "b2sum") || strings.Contains(name, "blake2") {
		return fmt.Errorf("by its name it has checksums of BLAKE2; this program knows %s", knownAlgorithms)
	}
	if table := findTable(text); table != nil {
		return table.read(l.algorithmByName(), visit)
	}
	text = strings.ReplaceAll(text, "\x00", "\n") // as 'sha256sum --zero' ends a line
	return eachLine(strings.NewReader(text), func(line string) error { return l.readLine(line, visit) })
}

func (l List) readLine(line string, add func(string, checksum) error) error {
	var escaped, digits, name string
	a := l.algorithmByName()
	line = strings.TrimLeft(line, " \t")
	if parts := plainLine.FindStringSubmatch(line); parts != nil {
		escaped, digits, name = parts[1], parts[2], parts[3]
	} else if parts := taggedLine.FindStringSubmatch(line); parts != nil {
		escaped, name, digits = parts[1], parts[3], parts[4]
		if a = algorithmNamed(parts[2]); a == nil {
			return fmt.Errorf("%q is not among the algorithms that this program knows: %s", parts[2], knownAlgorithms)
		}
	} else if line[0] == '#' || line[0] == ';' {
		return nil
	} else {
		return fmt.Errorf("%.100q is not a checksum and then a path, as sha256sum prints them, nor the header of a CSV file with columns such as \"path\" and \"sha256\"", line)
	}
	if escaped != "" {
		name = unescaper.Replace(name)
	}
	sum, err := parseChecksum(digits, a)
	if err != nil {
		return err
	}
	return add(name, sum)
}

// algorithmByName returns BLAKE3 for a list whose name says so. The length of any other's checksums shows their algorithm.
func (l List) algorithmByName() *algorithm {
	if name := strings.ToLower(path.Base(l.Name)); strings.Contains(name, "b3sum") || strings.Contains(name, "blake3") || path.Ext(name) == ".b3" {
		return algorithmNamed("blake3")
	}
	return nil
}

// starts returns what may come before a path inside the folder, the likeliest first. If the folder holds one of its
// own name, a line can be read in two ways. The list was then made above the folder if more of its lines fit that.
func (l List) starts(listed []string) []string {
	above, fitBetter := path.Base(l.Folder)+"/", 0
	for i := 0; i < len(listed) && l.Has(path.Base(l.Folder)); i++ {
		_, fromAbove := l.resolve(listed[i], []string{above})
		if _, fromInside := l.resolve(listed[i], []string{""}); fromAbove && !fromInside {
			fitBetter++
		} else if fromInside && !fromAbove {
			fitBetter--
		}
	}
	if fitBetter > 0 {
		return []string{above, l.Folder + "/", ""}
	}
	return []string{"", l.Folder + "/", above}
}

// elsewhere matches the start of an absolute path, also on Windows.
var elsewhere = regexp.MustCompile(`^(/|[A-Za-z]:/)`)

// resolve returns the path inside the folder that a line means, and reports whether the folder has it. The list may have been made
// on Windows, outside the folder or on another machine, or have stray blanks. A name's last carriage return, which macOS gives
// to a folder's icon, looks like a part of the line's end. A wrong guess can only fail the check.
func (l List) resolve(name string, starts []string) (inside string, found bool) {
	for _, spelling := range []string{name, strings.TrimSpace(name), strings.ReplaceAll(strings.TrimSpace(name), `\`, "/"), name + "\r"} {
		spelling = path.Clean(spelling)
		starts, folder := slices.Clip(starts), "/"+path.Base(l.Folder)+"/"
		if before, _, has := strings.Cut(spelling, folder); has && elsewhere.MatchString(spelling) {
			starts = append(starts, before+folder)
		}
		for _, start := range starts {
			if inside, has := strings.CutPrefix(spelling, start); has && !path.IsAbs(inside) && !strings.HasPrefix(inside, "../") && l.Has(inside) {
				return inside, true
			}
		}
	}
	return strings.TrimPrefix(name, l.Folder+"/"), false
}

// eachLine visits the lines that are not blank. They may end in LF, CR or both. An error gets its line's number.
func eachLine(text io.Reader, visit func(line string) error) error {
	lines, number := bufio.NewScanner(text), 0
	lines.Buffer(nil, maxLine)
	for lines.Split(scanLines); lines.Scan(); {
		if number++; strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		if err := visit(lines.Text()); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", number+1, err)
	}
	return nil
}

// scanLines is bufio.ScanLines, for which a lone CR ends a line too.
func scanLines(data []byte, atEnd bool) (advance int, line []byte, err error) {
	for i, b := range data {
		if b == '\n' {
			break
		} else if b == '\r' && i+1 < len(data) && data[i+1] != '\n' {
			return i + 1, data[:i], nil
		}
	}
	return bufio.ScanLines(data, atEnd)
}
