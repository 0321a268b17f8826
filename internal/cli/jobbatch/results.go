package jobbatch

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

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// jobResults is a batch's file of results, which only grows.
type jobResults struct {
	file     *os.File
	folder   string // absolute; the paths in lines begin there
	readOnly bool
	// program is what all lines share. It is nil until the first line is read, if any program will do.
	program *jobLine
	// anySettings lets a failed job's result stand, whatever its settings were.
	anySettings bool
	// confirm is how many providers a result needs.
	confirm int

	// standing has the jobs that have a result, by name, and lacking the others that have a line. Those run again.
	standing map[string]jobResult
	lacking  map[string]Problem
	// cheats are the providers that get no more jobs. For those that this machine has caught, caught has the latest wrong result.
	cheats []client.ProviderID
	caught map[client.ProviderID]client.JobRecord
	// misses counts the lines that said, at the start, that a job gave no result.
	misses map[string]int
	// failed is why a write did, which may have left half a line. The next run mends that only at the file's end.
	failed error
}

// openJobResults makes or continues the results of j's module and arguments.
func openJobResults(path string, j client.Job, confirm int) (*jobResults, error) {
	program := &jobLine{Module: j.Program(), Args: j.Args, jobSettings: jobSettings{j.InputFile, j.MemoryBytes, j.OutputBytes}}
	r := &jobResults{program: program, confirm: confirm}
	return r, r.open(path, os.O_RDWR|os.O_CREATE)
}

// readJobResults opens the results of any batch. Unless they are to be added to, the batch may still be running.
func readJobResults(path string, confirm int, toAdd bool) (*jobResults, error) {
	r := &jobResults{readOnly: !toAdd, anySettings: true, confirm: confirm}
	if toAdd {
		return r, r.open(path, os.O_RDWR)
	}
	return r, r.open(path, os.O_RDONLY)
}

func (r *jobResults) open(path string, flags int) (err error) {
	r.standing, r.lacking, r.misses = map[string]jobResult{}, map[string]Problem{}, map[string]int{}
	r.caught = map[client.ProviderID]client.JobRecord{}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s: %w, and a batch reads its results back to go on", path, durable.ErrNotRegular)
	}
	if r.folder, err = filepath.Abs(filepath.Dir(path)); err != nil {
		return err
	}
	if r.file, err = os.OpenFile(path, flags, 0o666); err != nil {
		return err
	}
	if !r.readOnly {
		err = osfile.TryLock(r.file)
	}
	if errors.Is(err, osfile.ErrLocked) {
		err = errors.New("another batch is writing it")
	}
	if err == nil {
		err = r.readEarlier()
	}
	if err == nil && !r.readOnly {
		err = syncName(path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), r.file.Close())
	}
	return nil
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
// where the disk had not yet been written. It changes no file that is not of this batch, or is only being read.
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
			if err := r.remember(line, span{at + int64(len(text)-len(rest)), int64(len(rest))}); err != nil {
				return fmt.Errorf("line %d %w", number, err)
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
		if r.readOnly {
			return nil
		}
		return r.repair(holes, whole)
	}
}

var errOtherProgram = errors.New("is of another module or other arguments, files, --seed, --time or --disk; choose another --out")

// remember takes a line that was in the file when it was opened.
func (r *jobResults) remember(line jobLine, at span) error {
	if r.program == nil {
		r.program = &jobLine{Module: line.Module, Args: line.Args}
	}
	if line.Module != r.program.Module || !slices.Equal(line.Args, r.program.Args) {
		return errOtherProgram
	}
	r.apply(line, at)
	e := line.entry()
	result, stands := r.standing[e.name()]
	switch {
	case !stands && !line.Withdrawn && !line.Displaced && line.Convicted == 0:
		r.misses[e.name()]++
	case !stands:
	case result.failed && !r.anySettings && line.jobSettings != r.program.jobSettings:
		r.drop(e, "it failed with other settings")
	case !result.ranHere && result.confirmed < r.confirm:
		r.drop(e, fmt.Sprintf("it is not confirmed by %d providers", r.confirm))
	}
	for _, named := range []string{line.OutputFile, line.Files} {
		if _, err := os.Stat(locate(r.folder, named)); errors.Is(err, fs.ErrNotExist) {
			r.drop(e, named+" is gone")
		} else if err != nil {
			return fmt.Errorf("names an output that cannot be found (%w); choose another --out", err)
		}
	}
	if _, stands = r.standing[e.name()]; stands {
		if intact, err := line.intact(r.folder); err != nil {
			return fmt.Errorf("names an output that cannot be read (%w); move that away", err)
		} else if !intact {
			r.drop(e, "its output or files are not those that were signed")
		}
	}
	return nil
}

// apply makes a line the last of its job.
func (r *jobResults) apply(line jobLine, at span) {
	if (line.Withdrawn || line.Convicted != 0) && line.ProviderID != nil {
		r.shun(*line.ProviderID)
	}
	for _, wrong := range line.WrongRecords {
		r.caught[wrong.record.Provider] = wrong.record
		r.shun(wrong.record.Provider)
	}
	e := line.entry()
	if line.Displaced {
		delete(r.standing, e.name())
		delete(r.lacking, e.name())
		return
	}
	if line.ExitCode == nil {
		r.drop(e, line.Error)
		return
	}
	result := line.result()
	result.line = at
	r.standing[e.name()] = result
	delete(r.lacking, e.name())
}

func (r *jobResults) hasLines() bool { return len(r.standing)+len(r.lacking) > 0 }

// drop notes that a job has no result that stands.
func (r *jobResults) drop(e Entry, why string) {
	delete(r.standing, e.name())
	r.lacking[e.name()] = Problem{e, why}
}

func (r *jobResults) shun(provider client.ProviderID) {
	if !slices.Contains(r.cheats, provider) {
		r.cheats = append(r.cheats, provider)
	}
}

func (r *jobResults) lineAt(at span) (line jobLine, err error) {
	err = json.NewDecoder(io.NewSectionReader(r.file, at.at, at.length)).Decode(&line)
	return line, err
}

// keepFilesIn drops the results whose files lie outside a folder, which is named as in lines. It returns how many have theirs inside.
func (r *jobResults) keepFilesIn(folder string) (inside int) {
	for _, result := range r.standing {
		if path, err := filepath.Rel(locate(r.folder, folder), locate(r.folder, result.folder)); result.folder == "" {
			continue
		} else if err == nil && filepath.IsLocal(path) {
			inside++
		} else {
			r.drop(result.job, "its files are in another folder")
		}
	}
	return inside
}

// convictionsMatterFrom returns the first verdict that could have convicted a provider of a result, or 0 if none rests on a provider.
func (r *jobResults) convictionsMatterFrom() (from client.Epoch) {
	for _, result := range r.standing {
		if !result.ranHere && (from == 0 || result.verdict < from) {
			from = result.verdict + 1
		}
	}
	return from
}

// settledBy returns the verdict after which these jobs are unlikely to convict anybody.
func (r *jobResults) settledBy() (settled client.Epoch) {
	for _, result := range r.standing {
		if !result.ranHere {
			settled = max(settled, result.due+docket.ConvictedWithin)
		}
	}
	return settled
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
func (r *jobResults) add(e Entry, run *batchRun, cause error) error {
	line := r.program.about(e)
	if cause != nil {
		line.Error, line.Stderr = cause.Error(), string(client.JobStderr(cause))
	} else {
		line.setRun(run)
	}
	return r.write(line)
}

// withdraw writes a line that takes the place of a result, with its records if they are known to be wrong. The result's files go first,
// so that no program which reads the folder meets them. A crash in between leaves a line whose files are gone, and its job runs again.
func (r *jobResults) withdraw(result jobResult, why doubt, wrong []signedRecord, folders jobFolders) error {
	if result.folder != "" {
		if err := folders.setAside(locate(folders.results, result.folder)); err != nil {
			return err
		}
	}
	line := r.program.about(result.job)
	line.Provider, line.ProviderID, line.Withdrawn, line.Convicted = why.name, &why.provider, true, why.convicted
	line.Error, line.WrongRecords = fmt.Sprint("the result is withdrawn, since ", why), wrong
	return r.write(line)
}

// whyDisplaced is the error of a job whose path names another input in the batch's list.
const whyDisplaced = "the batch's list has another input under its path"

// displace writes the last lines of such jobs. The files of their results go first, as in withdraw, unless another result has them too.
func (r *jobResults) displace(jobs []Entry, folders jobFolders) error {
	users := map[string]int{}
	for _, result := range r.standing {
		users[result.folder]++
	}
	for _, e := range jobs {
		folder := r.standing[e.name()].folder
		if users[folder]--; folder != "" && users[folder] == 0 {
			if err := folders.setAside(locate(folders.results, folder)); err != nil {
				return err
			}
		}
		line := r.program.about(e)
		line.Error, line.Displaced = whyDisplaced, true
		if err := r.write(line); err != nil {
			return err
		}
	}
	return nil
}

func (r *jobResults) write(line jobLine) error {
	if r.failed == nil {
		r.failed = json.NewEncoder(r.file).Encode(line)
	}
	if r.failed == nil {
		r.apply(line, span{})
	}
	return r.failed
}

// sync makes the lines added so far outlast a power cut. It may run beside add.
func (r *jobResults) sync() error { return r.file.Sync() }

func (r *jobResults) close() error { return errors.Join(r.file.Sync(), r.file.Close()) }
