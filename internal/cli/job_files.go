package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// readItemList returns the IDs that begin a file's lines, each once. It passes
// over empty lines, comments, and the header that "archive export" writes.
func readItemList(path string) (ids []client.ItemID, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, listed, number := bufio.NewScanner(userfile.Text(file)), map[client.ItemID]bool{}, 1
	for ; lines.Scan(); number++ {
		if strings.Contains(strings.TrimSpace(lines.Text()), "\r") {
			return nil, fmt.Errorf("%s: its lines end in a carriage return alone; save it with line feeds", path)
		}
		fields := strings.FieldsFunc(lines.Text(), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) })
		if len(fields) == 0 || fields[0][0] == '#' || len(ids) == 0 && strings.EqualFold(fields[0], "hash") {
			continue
		}
		id, err := client.ParseItemID(fields[0])
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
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

// jobLine is one line of a batch's results. It has Status or Error.
type jobLine struct {
	Input  client.ItemID `json:"input"`
	Module mesh.Hash     `json:"module"`
	Args   []string      `json:"args,omitempty"`
	Error  string        `json:"error,omitempty"`

	Status       string       `json:"status,omitempty"`
	ExitCode     *uint32      `json:"exit_code,omitempty"`
	Output       *string      `json:"output,omitempty"` // if it is UTF-8
	OutputBase64 []byte       `json:"output_base64,omitempty"`
	Stderr       string       `json:"stderr,omitempty"`
	Provider     string       `json:"provider,omitempty"`
	Job          string       `json:"job,omitempty"`
	Due          client.Epoch `json:"due,omitempty"`
}

// jobResults is a batch's file of results, which only grows.
type jobResults struct {
	file    *os.File
	lock    *flock.Flock
	program jobLine // what all lines share
	// earlier has the items that had a result at the start, and whether each job failed.
	earlier map[client.ItemID]bool
}

// openJobResults makes or continues the results of j's module and arguments.
func openJobResults(path string, j client.Job) (_ *jobResults, err error) {
	r := &jobResults{lock: flock.New(path), program: jobLine{Module: job.ModuleHash(j.Module), Args: j.Args}, earlier: map[client.ItemID]bool{}}
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666); err != nil {
		return nil, err
	}
	locked, err := r.lock.TryLock()
	if err == nil && !locked {
		err = errors.New("another batch is writing it")
	}
	if err == nil {
		err = r.readEarlier()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), r.close())
	}
	return r, nil
}

// readEarlier also cuts off a last line that a crash left unfinished.
func (r *jobResults) readEarlier() error {
	const start = `{"input":"`
	lines, whole := bufio.NewReader(r.file), int64(0)
	for number := 1; ; number++ {
		if head, _ := lines.Peek(len(start)); !bytes.HasPrefix([]byte(start), head) {
			return fmt.Errorf("line %d is not a job's result; choose another --out", number)
		}
		text, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return r.file.Truncate(whole)
		}
		var line jobLine
		if err == nil {
			err = json.Unmarshal(text, &line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		if line.Module != r.program.Module || !slices.Equal(line.Args, r.program.Args) {
			return fmt.Errorf("line %d is of another module or other arguments; choose another --out", number)
		}
		if whole += int64(len(text)); line.ExitCode != nil {
			r.earlier[line.Input] = line.Status != client.JobExited.String() || *line.ExitCode != 0
		}
	}
}

// add writes a job's result, or the cause of its having none.
func (r *jobResults) add(input client.ItemID, run *client.JobRun, cause error) error {
	line := r.program
	if line.Input = input; cause != nil {
		line.Error = cause.Error()
		return json.NewEncoder(r.file).Encode(line)
	}
	result := run.Result
	line.Status, line.ExitCode, line.Stderr = result.Status.String(), &result.ExitCode, string(result.Stderr)
	line.Provider, line.Job, line.Due = run.Attempts[len(run.Attempts)-1].Name, run.Record.ID().String(), run.Record.Due
	if utf8.Valid(result.Output) {
		line.Output = new(string(result.Output))
	} else {
		line.OutputBase64 = result.Output
	}
	return json.NewEncoder(r.file).Encode(line)
}

func (r *jobResults) close() error { return errors.Join(r.file.Sync(), r.file.Close(), r.lock.Close()) }
