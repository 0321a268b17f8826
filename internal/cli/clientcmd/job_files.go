package clientcmd

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// jobLine is one line of a batch's results. It has Status or Error.
type jobLine struct {
	Input    client.ItemID `json:"input"`
	Module   mesh.Hash     `json:"module"`
	Args     []string      `json:"args,omitempty"`
	LineArgs []string      `json:"line_args,omitempty"`
	Error    string        `json:"error,omitempty"`
	jobSettings

	Status       string       `json:"status,omitempty"`
	ExitCode     *uint32      `json:"exit_code,omitempty"`
	Output       *string      `json:"output,omitempty"` // if it is UTF-8
	OutputBase64 []byte       `json:"output_base64,omitempty"`
	OutputFile   string       `json:"output_file,omitempty"` // if it is large; from the folder of the results
	Stderr       string       `json:"stderr,omitempty"`
	Provider     string       `json:"provider,omitempty"`
	Job          string       `json:"job,omitempty"`
	Due          client.Epoch `json:"due,omitempty"`

	ProviderID *client.ProviderID `json:"provider_id,omitempty"`
	Verdict    client.Epoch       `json:"verdict,omitempty"` // that chose the provider
	// Convicted comes with Error, in a line that withdraws the job's result. It is the epoch of the provider's conviction.
	Convicted client.Epoch `json:"convicted,omitempty"`
}

// A jobResult is what a batch remembers of a job's last line, if that has a result.
type jobResult struct {
	job    listedJob
	failed bool
	// The provider that gave it, and the verdict that chose that one. Lines of earlier releases have only the name.
	provider   string
	providerID *client.ProviderID
	verdict    client.Epoch
	due        client.Epoch // of its record
}

func (line *jobLine) result() jobResult {
	return jobResult{
		job: listedJob{line.Input, line.LineArgs}, failed: line.Status != client.JobExited.String() || *line.ExitCode != 0,
		provider: line.Provider, providerID: line.ProviderID, due: line.Due,
		verdict: cmp.Or(line.Verdict, line.Due-min(line.Due, job.CountedWithin)), // no older verdict can have chosen it
	}
}

// jobSettings are the flags that can make a module fail. Zero stands for a flag that was not given.
type jobSettings struct {
	InputFile bool   `json:"input_file,omitzero"`
	Memory    uint64 `json:"memory,omitzero"`
	MaxOutput uint64 `json:"max_output,omitzero"`
}

// jobResults is a batch's file of results, which only grows.
type jobResults struct {
	file    *os.File
	program jobLine // what all lines share
	// standing has the jobs that have a result, by name. It leaves out those that were withdrawn, that
	// failed with other settings or whose output's file is gone, so they run again.
	standing map[string]jobResult
	// convicted has the providers whose results were withdrawn.
	convicted []client.ProviderID
	// misses counts the lines that said, at the start, that a job gave no result.
	misses map[string]int
	// failed is why a write did, which may have left half a line. The next run mends that only at the file's end.
	failed error
}

// openJobResults makes or continues the results of j's module and arguments.
func openJobResults(path string, j client.Job) (_ *jobResults, err error) {
	r := &jobResults{program: jobLine{Module: j.Program(), Args: j.Args}, standing: map[string]jobResult{}, misses: map[string]int{}}
	r.program.jobSettings = jobSettings{j.InputFile, j.MemoryBytes, j.OutputBytes}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: %w, and a batch reads its results back to go on", path, durable.ErrNotRegular)
	}
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666); err != nil {
		return nil, err
	}
	if err = osfile.TryLock(r.file); errors.Is(err, osfile.ErrLocked) {
		err = errors.New("another batch is writing it")
	}
	if err == nil {
		err = r.readEarlier()
	}
	if err == nil {
		err = syncName(path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), r.close())
	}
	return r, nil
}

// syncName makes the name of the file that path leads to durable.
func syncName(path string) error {
	path, err := osfile.Resolve(path)
	if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// A span is a range of bytes in a file.
type span struct{ at, length int64 }

// readEarlier also removes what a crash leaves: an unfinished last line, and zeros
// where the disk had not yet been written. It changes no file that is not of this batch.
func (r *jobResults) readEarlier() error {
	const start = `{"input":"`
	lines, whole, doubtful := bufio.NewReader(r.file), int64(0), false
	var holes []span
	for at, number := int64(0), 1; ; number++ {
		head, _ := lines.Peek(len(start))
		if head, _, _ = bytes.Cut(head, []byte{0}); !strings.HasPrefix(start, string(bytes.TrimLeft(head, " "))) {
			return fmt.Errorf("line %d is not a job's result; choose another --out", number)
		}
		text, err := lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("line %d: %w", number, err)
		}
		// JSON has no zero byte. A whole line may follow the last.
		rest := text[bytes.LastIndexByte(text, 0)+1:]
		var line jobLine
		invalid := cmp.Or(err, json.Unmarshal(rest, &line))
		switch {
		case invalid == nil:
			if err := r.remember(line); err != nil {
				return fmt.Errorf("line %d %w; choose another --out", number, err)
			}
			if whole = at + int64(len(text)); len(rest) < len(text) {
				holes = append(holes, span{at, int64(len(text) - len(rest))})
			}
		case err == nil && len(rest) == len(text):
			return fmt.Errorf("line %d: %w", number, invalid)
		default:
			holes = append(holes, span{at, int64(len(text))})
			written := bytes.TrimRight(text, "\x00")
			doubtful = doubtful || !bytes.HasPrefix(written, []byte(start)) && !bytes.HasPrefix([]byte(start), written)
		}
		if at += int64(len(text)); err == nil {
			continue
		}
		if doubtful && whole == 0 {
			return errors.New("it holds no job's result; choose another --out")
		}
		return r.repair(holes, whole)
	}
}

func (r *jobResults) remember(line jobLine) error {
	if line.Module != r.program.Module || !slices.Equal(line.Args, r.program.Args) {
		return errors.New("is of another module or other arguments")
	}
	name := listedJob{line.Input, line.LineArgs}.name()
	switch {
	case line.Convicted != 0 && line.ProviderID != nil:
		r.forget(name, *line.ProviderID)
	case line.ExitCode == nil:
		r.misses[name]++
	case !line.result().failed || line.jobSettings == r.program.jobSettings:
		r.standing[name] = line.result()
	}
	if line.OutputFile == "" {
		return nil
	}
	folder, _ := filepath.Split(r.file.Name())
	if _, err := os.Stat(folder + filepath.FromSlash(line.OutputFile)); errors.Is(err, fs.ErrNotExist) {
		delete(r.standing, name)
	} else if err != nil {
		return fmt.Errorf("names an output that cannot be found (%w)", err)
	}
	return nil
}

// forget drops a job's result, whose provider is convicted.
func (r *jobResults) forget(name string, provider client.ProviderID) {
	delete(r.standing, name)
	if !slices.Contains(r.convicted, provider) {
		r.convicted = append(r.convicted, provider)
	}
}

// repair cuts the file after its last whole line, and turns the holes before that into
// spaces, which JSON allows before a line. Zeros go first, so that a hole stays one until it is gone.
func (r *jobResults) repair(holes []span, whole int64) error {
	holes = slices.DeleteFunc(holes, func(hole span) bool { return hole.at >= whole })
	for _, filler := range []byte{0, ' '} {
		for _, hole := range holes {
			if _, err := r.file.WriteAt(bytes.Repeat([]byte{filler}, int(hole.length)), hole.at); err != nil {
				return err
			}
			if err := r.file.Sync(); err != nil {
				return err
			}
		}
	}
	_, err := r.file.Seek(whole, io.SeekStart)
	return errors.Join(err, r.file.Truncate(whole))
}

// add writes a job's result, or the cause of its having none.
func (r *jobResults) add(j listedJob, run *batchRun, cause error) error {
	line := r.program
	line.Input, line.LineArgs = j.Input, j.Args
	if cause != nil {
		line.Error = cause.Error()
		return r.write(line)
	}
	result := run.Result
	line.Status, line.ExitCode, line.Stderr = result.Status.String(), &result.ExitCode, string(result.Stderr)
	line.Provider, line.Job, line.Due = run.Attempts[len(run.Attempts)-1].Name, run.Record.ID().String(), run.Record.Due
	line.ProviderID, line.Verdict = new(run.Record.Provider), run.Epoch
	switch {
	case run.outputFile != "":
		line.OutputFile = run.outputFile
	case utf8.Valid(result.Output):
		line.Output = new(string(result.Output))
	default:
		line.OutputBase64 = result.Output
	}
	r.standing[j.name()] = line.result()
	return r.write(line)
}

// withdraw writes a line that takes the place of a result, whose provider has been caught with a wrong one.
func (r *jobResults) withdraw(result jobResult, wrong *client.WrongJob) error {
	line := r.program
	line.Input, line.LineArgs = result.job.Input, result.job.Args
	line.Provider, line.ProviderID, line.Convicted = result.provider, new(wrong.Record.Provider), wrong.Caught
	line.Error = fmt.Sprintf("the result is withdrawn, since verdict %d convicted %s of a wrong one", wrong.Caught, result.provider)
	if err := r.write(line); err != nil {
		return err
	}
	r.forget(result.job.name(), wrong.Record.Provider)
	return nil
}

func (r *jobResults) write(line jobLine) error {
	if r.failed == nil {
		r.failed = json.NewEncoder(r.file).Encode(line)
	}
	return r.failed
}

// sync makes the lines added so far outlast a power cut. It may run beside add.
func (r *jobResults) sync() error { return r.file.Sync() }

func (r *jobResults) close() error { return errors.Join(r.file.Sync(), r.file.Close()) }
