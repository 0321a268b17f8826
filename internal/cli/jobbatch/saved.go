package jobbatch

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// savedSuffix turns the path of the results into that of a zip file with the batch's job. That is all that a later check needs to run it again.
const savedSuffix = ".job.zip"

// The entries of that file. The job's local files follow under savedFiles, by their names.
const (
	savedHead    = "job.json"
	savedModule  = "module.wasm"
	savedFiles   = "in/"
	savedVersion = 1
)

// savedBatch is the entry savedHead.
type savedBatch struct {
	Version int `json:"version"`
	// Jobs is the length of the list, Confirm the flag, and OutDir any --out-dir, named as in lines.
	Jobs    int    `json:"jobs"`
	Confirm int    `json:"confirm"`
	OutDir  string `json:"out_dir"`
	// Listed has the names of the list's jobs. Earlier releases did not write it.
	Listed []string `json:"listed,omitempty"`
	// Unwritten says that the batch has put no file in OutDir yet, so any that lie there are another's, unless its claim is there too.
	Unwritten bool `json:"unwritten,omitzero"`

	Program   client.Hash      `json:"program"`
	Args      []string         `json:"args,omitempty"`
	Env       []string         `json:"env,omitempty"`
	Seed      []byte           `json:"seed,omitempty"`
	TimeLimit time.Duration    `json:"time_ns,omitzero"`
	DiskBytes uint64           `json:"disk,omitzero"`
	Dated     bool             `json:"dated,omitzero"`
	HasFiles  bool             `json:"has_files,omitzero"`
	Files     []client.JobFile `json:"files,omitempty"` // without their data
}

// save writes the file for a batch's results, unless it is there as it should be.
func (s savedBatch) save(out string, j client.Job) error {
	s.Version, s.Program, s.Args, s.Env, s.Seed = savedVersion, j.Program(), j.Args, j.Env, []byte(j.Seed)
	s.TimeLimit, s.DiskBytes, s.Dated, s.HasFiles = j.TimeLimit, j.DiskBytes, j.Dated, j.Files != nil
	entries := []client.JobFile{{Name: savedHead}, {Name: savedModule, Data: j.Module}}
	for _, f := range j.Files.List() {
		if f.Item == (client.ItemID{}) && !f.Folder {
			entries = append(entries, client.JobFile{Name: savedFiles + f.Name, Data: f.Data})
		}
		f.Data = nil
		s.Files = append(s.Files, f)
	}
	head, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	if earlier, err := readSavedHead(out); err == nil && bytes.Equal(earlier, head) {
		return nil
	}
	entries[0].Data = head
	return durable.Replace(out+savedSuffix, 0o666, func(file *os.File) error {
		archive := zip.NewWriter(file)
		for _, entry := range entries {
			w, err := archive.CreateHeader(&zip.FileHeader{Name: entry.Name})
			if err != nil {
				return err
			}
			if _, err := w.Write(entry.Data); err != nil {
				return err
			}
		}
		return archive.Close()
	})
}

func readSavedHead(out string) ([]byte, error) {
	archive, err := zip.OpenReader(out + savedSuffix)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	return fs.ReadFile(archive, savedHead)
}

// loadSaved returns what is saved beside some results. That is the zero value if the file is missing, as it is for those of an earlier release.
func loadSaved(out string) (s savedBatch, err error) {
	head, err := readSavedHead(out)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err == nil {
		err = json.Unmarshal(head, &s)
	}
	if err == nil && s.Version != savedVersion {
		err = fmt.Errorf("it is of version %d, which this release cannot read", s.Version)
	}
	if err != nil {
		return s, fmt.Errorf("%s: %w; delete it, and run the batch again with all its flags", out+savedSuffix, err)
	}
	return s, nil
}

// exists reports whether loadSaved has found the file.
func (s savedBatch) exists() bool { return s.Version != 0 }

func errNotSaved(out string) error {
	return fmt.Errorf("%s is missing, which has the batch's list and flags; put it beside the results under that name", out+savedSuffix)
}

// checkIsOf fails if some results have taken the place of those that were saved.
func (s savedBatch) checkIsOf(r *jobResults, out string) error {
	if r.hasLines() && (r.program.Module != s.Program || !slices.Equal(r.program.Args, s.Args)) {
		return fmt.Errorf("%s is of another batch than %s; delete it, and run the batch again with all its flags", out+savedSuffix, out)
	}
	return nil
}

// job returns the batch's job, without an input. Its limits on memory and output are in each record.
func (s savedBatch) job(out string) (j client.Job, err error) {
	archive, err := zip.OpenReader(out + savedSuffix)
	if err != nil {
		return j, fmt.Errorf("%w; running the batch's command again writes that file", err)
	}
	defer archive.Close()
	j = client.Job{Args: s.Args, Env: s.Env, Seed: string(s.Seed), TimeLimit: s.TimeLimit, DiskBytes: s.DiskBytes, Dated: s.Dated}
	j.Module, err = fs.ReadFile(archive, savedModule)
	files := make([]client.JobFile, len(s.Files))
	for i, f := range s.Files {
		if err == nil && f.Item == (client.ItemID{}) && !f.Folder {
			f.Data, err = fs.ReadFile(archive, savedFiles+f.Name)
		}
		files[i] = f
	}
	if err == nil && s.HasFiles {
		j.Files, err = client.NewJobFiles(files...)
	}
	if err == nil && j.Program() != s.Program {
		err = errors.New("its module or files have changed")
	}
	if err != nil {
		return j, fmt.Errorf("%s: %w", out+savedSuffix, err)
	}
	return j, nil
}
