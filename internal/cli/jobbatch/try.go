package jobbatch

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// A batchRun is a job's result, and the runs that it rests on. Its output is in Result, or else in a file.
type batchRun struct {
	*client.JobRun
	outputFile, folder string // as lines name them

	// The providers that gave this result, and those that gave another.
	agreeing, wrong []*client.JobRun
	// compared says that several providers were asked, and ranHere that this machine gave the result.
	compared, ranHere bool
}

// try runs a job once. A large output and any files are on disk before it returns, and so before a line names them.
func (b *jobBatch) try(ctx context.Context, e Entry) (*batchRun, error) {
	buffer := &spool.Buffer{Dir: b.folders.results}
	defer buffer.Close()
	j := e.job(b.job)
	j.Output, j.Avoid = buffer, b.cheats()
	run, failed := b.obtain(ctx, j)
	output, err := buffer.Contents()
	switch {
	case err != nil:
	case failed != nil:
		return nil, failed
	case output.Size() <= maxLineOutput:
		run.Result.Output, err = io.ReadAll(output)
	default:
		run.outputFile, err = saveOutput(b.folders.out+outputsSuffix, e.name(), output)
	}
	if err == nil {
		run.folder, err = b.folders.save(e, run.Files)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsavedOutput, err)
	}
	return run, nil
}

// obtain gets a job's result: from one provider, from several that agree, or else from this machine.
func (b *jobBatch) obtain(ctx context.Context, j client.Job) (*batchRun, error) {
	if b.Confirm <= 1 {
		ran, err := b.client.Run(ctx, b.key, j)
		return &batchRun{JobRun: ran, agreeing: []*client.JobRun{ran}}, err
	}
	found, unconfirmed := b.client.Confirm(ctx, b.key, j, b.Confirm)
	if unconfirmed == nil {
		return &batchRun{JobRun: found.Runs[0], agreeing: found.Runs, compared: true}, nil
	} else if found == nil {
		return nil, unconfirmed
	}
	if errors.Is(unconfirmed, client.ErrTooFew) {
		b.tooFew.Do(func() { b.Notice(fmt.Sprint("Some jobs run on this machine instead. For the first: ", unconfirmed)) })
	}
	own, err := b.here.run(ctx, j, found.Order.Job)
	if err != nil && len(found.Runs) > 0 {
		err = errors.New(err.Error()) // A provider could run it, so this machine's error does not rule out another try.
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nand it gave none on this machine: %w", unconfirmed, err)
	}
	run := &batchRun{JobRun: own, compared: true, ranHere: true}
	for _, other := range found.Runs {
		if other.Record.Result == own.Record.Result {
			run.agreeing = append(run.agreeing, other)
		} else {
			run.wrong = append(run.wrong, other)
		}
	}
	return run, nil
}
