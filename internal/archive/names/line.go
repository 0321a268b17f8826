package names

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"unicode/utf8"
)

// Since version 4, each line of a manifest ends with the field "crc". It has the CRC-32C of
// the bytes before its comma, in hex. So a damaged line is known by itself, wherever it stands.
const (
	firstWithChecksums = 4
	checksumField      = `,"crc":"`
	checksumLength     = len(checksumField + `12345678"}`)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum appends the end of the line that begins with body.
func appendChecksum(to, body []byte) []byte {
	var sum [4]byte
	binary.BigEndian.PutUint32(sum[:], crc32.Checksum(body, castagnoli))
	return append(hex.AppendEncode(append(to, checksumField...), sum[:]), `"}`...)
}

// checkLine fails if a line has a wrong checksum, or has none although one is required.
func checkLine(text []byte, required bool) error {
	at := max(len(text)-checksumLength, 0)
	body, end := text[:at], text[at:]
	if !required && !bytes.HasPrefix(end, []byte(checksumField)) {
		return nil
	}
	if !bytes.Equal(end, appendChecksum(make([]byte, 0, checksumLength), body)) {
		return fmt.Errorf("its checksum is wrong or missing: %w", errDamagedLine)
	}
	return nil
}

// manifestLine is a File as stored. JSON cannot carry a name that is not UTF-8,
// so the exact bytes of such a name are kept beside it.
type manifestLine struct {
	File
	ExactPath  []byte `json:"path_bytes,omitempty"`
	ExactLink  []byte `json:"link_bytes,omitempty"`
	ExactMount []byte `json:"mount_bytes,omitempty"`
}

func exact(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}

// decodeFile does not look at the checksum.
func decodeFile(text []byte) (File, error) {
	var line manifestLine
	if err := json.Unmarshal(text, &line); err != nil {
		return File{}, fmt.Errorf("%w: %w", err, errDamagedLine)
	}
	line.Path = cmp.Or(string(line.ExactPath), line.Path)
	line.Link = cmp.Or(string(line.ExactLink), line.Link)
	line.Mount = cmp.Or(string(line.ExactMount), line.Mount)
	return line.File, nil
}

// decodeHead returns the zero head with any error.
func decodeHead(text []byte) (manifestHead, error) {
	var head manifestHead
	if err := json.Unmarshal(text, &head); err != nil {
		return manifestHead{}, fmt.Errorf("%w: %w", err, errDamagedLine)
	}
	if err := checkLine(text, head.Version == firstWithChecksums); err != nil {
		return manifestHead{}, err
	}
	switch {
	case head.Version < 1:
		return manifestHead{}, fmt.Errorf("it has no format version: %w", errDamagedLine)
	case head.Version > manifestVersion:
		return manifestHead{}, fmt.Errorf("format version is %d, and this build reads versions 1 to %d", head.Version, manifestVersion)
	}
	return head, nil
}

// uncheckedHead returns a head line that requires no checksums, to put before lines of any
// version that are known to be sound.
func uncheckedHead(head manifestHead) []byte {
	head.Version = firstWithChecksums - 1
	text, _ := json.Marshal(head) // it has only numbers and a hash
	return append(text, '\n')
}

// A lineWriter writes lines of JSON with their checksums.
type lineWriter struct {
	out  *bufio.Writer
	line bytes.Buffer
	json *json.Encoder // into line
}

func newLineWriter(out io.Writer) *lineWriter {
	w := &lineWriter{out: bufio.NewWriterSize(out, 256<<10)}
	w.json = json.NewEncoder(&w.line)
	w.json.SetEscapeHTML(false)
	return w
}

func (w *lineWriter) writeFile(f File) error {
	return w.write(manifestLine{File: f, ExactPath: exact(f.Path), ExactLink: exact(f.Link), ExactMount: exact(f.Mount)})
}

func (w *lineWriter) write(object any) error {
	w.line.Reset()
	if err := w.json.Encode(object); err != nil {
		return err
	}
	body := bytes.TrimSuffix(w.line.Bytes(), []byte("}\n"))
	_, err := w.out.Write(append(appendChecksum(body, body), '\n'))
	return err
}
