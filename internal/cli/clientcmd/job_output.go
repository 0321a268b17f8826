package clientcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

const (
	// maxLineOutput is the largest output that goes into a line of a batch's results.
	maxLineOutput = 1 << 20
	// outputsSuffix turns the path of the results into that of the folder for larger outputs.
	outputsSuffix = ".outputs"
)

var errUnsavedOutput = errors.New("cannot save a job's output")

// A batchRun is a job whose output is in its result, or else in a file.
type batchRun struct {
	*client.JobRun
	outputFile string
}

// try runs a job once. A large output is on disk before it returns, and so before a line names it.
func (b *jobBatch) try(ctx context.Context, listed listedJob) (*batchRun, error) {
	buffer := &spool.Buffer{Dir: filepath.Dir(b.out)}
	defer buffer.Close()
	j := b.job
	j.Input, j.Args, j.Output = listed.Input, slices.Concat(j.Args, listed.Args), buffer
	j.Avoid = b.convicted()
	ran, failed := b.client.Run(ctx, b.key, j)
	run := &batchRun{JobRun: ran}
	output, err := buffer.Contents()
	switch {
	case err != nil:
	case failed != nil:
		return nil, failed
	case output.Size() <= maxLineOutput:
		run.Result.Output, err = io.ReadAll(output)
	default:
		run.outputFile, err = saveOutput(b.out+outputsSuffix, listed.name(), output)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsavedOutput, err)
	}
	return run, nil
}

// saveOutput writes a file in dir, and returns its path from the folder above. The file's name ends
// with the hash of its contents, since the results of an earlier batch may point into the same folder.
func saveOutput(dir, jobName string, output *io.SectionReader) (string, error) {
	id, err := content.Hash(io.NewSectionReader(output, 0, output.Size()), uint64(output.Size()), nil)
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("%s.%x", jobName, id[:16])
	if err := durable.MkdirAll(dir); err != nil {
		return "", err
	}
	return filepath.Base(dir) + "/" + name, durable.Replace(filepath.Join(dir, name), 0o666, func(f *os.File) error {
		_, err := io.Copy(f, output)
		return err
	})
}
