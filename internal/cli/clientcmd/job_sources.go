package clientcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// maxAttached is the most that any charter lets a job's local files have.
	maxAttached = 1 << 30
	// runtimesFolder, in the client's state, has the files of published runtimes, for runtimeAge after their download.
	runtimesFolder = "job-runtimes"
	runtimeAge     = 30 * 24 * time.Hour
)

// jobSources finds the files that a command line names: on this machine, by an item's ID, or by a published path.
type jobSources struct {
	ctx  context.Context
	open func() (*client.Client, error) // is not called while all are local
}

func isLocal(source string) bool {
	_, err := os.Lstat(source)
	return !errors.Is(err, fs.ErrNotExist)
}

// splitMount reads one --file, which is NAME=SOURCE or just SOURCE.
func splitMount(flag string) (name, source string) {
	if name, source, named := strings.Cut(flag, "="); named {
		return name, source
	}
	return filepath.Base(flag), flag
}

// mount returns the files of one --file.
func (s jobSources) mount(flag string) ([]client.JobFile, error) {
	name, source := splitMount(flag)
	if err := job.CheckPath(name); err != nil {
		return nil, err
	}
	if isLocal(source) {
		return bundle.Read(name, source, maxAttached)
	}
	file, err := s.item(source)
	if !errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrWithdrawn) {
		file.Name = name
		return []client.JobFile{file}, err
	}
	files, listErr := s.folder(name, source)
	if listErr != nil && !errors.Is(listErr, client.ErrNotFound) {
		return nil, listErr
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("it is no local file, and %w", err)
	}
	return files, nil
}

// item returns the stored item with an ID or a published path.
func (s jobSources) item(source string) (client.JobFile, error) {
	c, err := s.open()
	if err != nil {
		return client.JobFile{}, fmt.Errorf("%s is no local file, and the mesh cannot be asked for it: %w", source, err)
	}
	if id, notID := client.ParseItemID(source); notID == nil {
		size, err := c.Size(s.ctx, id)
		return client.JobFile{Item: id, Size: size}, err
	}
	name, err := c.Lookup(s.ctx, publicPath(source))
	if err != nil {
		return client.JobFile{}, err
	}
	return client.JobFile{Item: name.ID, Size: name.Size}, name.CheckForJobs()
}

// folder returns the items of a published folder, under a name.
func (s jobSources) folder(name, source string) (files []client.JobFile, err error) {
	c, err := s.open()
	if err != nil {
		return nil, err
	}
	how := client.ListOptions{Prefix: publicPath(source) + "/", Recursive: true}
	page, err := c.List(s.ctx, how)
	if err != nil {
		return nil, err
	}
	err = eachName(s.ctx, c, how, page, func(file listedName) error {
		if len(files) == job.MaxItems {
			return fmt.Errorf("a job can mount %d stored items, and the folder has more; 'job batch' runs a job for each", job.MaxItems)
		}
		files = append(files, client.JobFile{Name: path.Join(name, strings.TrimPrefix(file.Path, how.Prefix)), Item: file.ID, Size: file.Size})
		return file.CheckForJobs()
	})
	return files, err
}

// runtimeFile returns a file of a runtime, which is a local or a published folder. It downloads a published one once.
// Such a file goes with the job, and is not mounted as an item, since its few holders could not serve every runner.
func (s jobSources) runtimeFile(folder, name string) ([]byte, error) {
	if isLocal(folder) {
		files, err := bundle.Read(name, filepath.Join(folder, name), maxModuleFile)
		if err != nil || len(files) != 1 || files[0].Folder {
			return nil, cmp.Or(err, fmt.Errorf("%s is not a file", name))
		}
		return files[0].Data, nil
	}
	file, err := s.item(path.Join(folder, name))
	if err != nil {
		return nil, err
	}
	if file.Size > maxModuleFile {
		return nil, fmt.Errorf("%s is over the limit of %d bytes", name, maxModuleFile)
	}
	c, _ := s.open() // item has opened it
	dir := filepath.Join(c.StateDir(), runtimesFolder)
	kept := filepath.Join(dir, file.Item.String())
	if data, err := os.ReadFile(kept); err == nil && content.ID(data) == file.Item {
		return data, nil
	}
	var data bytes.Buffer
	if _, err := c.Get(s.ctx, file.Item, &data); err != nil {
		return nil, err
	}
	durable.RemoveStale(dir, "*", runtimeAge)
	_ = durable.WriteFile(kept, data.Bytes()) // at worst it is downloaded again
	return data.Bytes(), nil
}
