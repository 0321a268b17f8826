// Package localjob runs a client's job on this machine, in the sandbox that providers and auditors use.
package localjob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/job/volume"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// Source writes a stored item, verified against its ID.
type Source func(ctx context.Context, id client.ItemID, w io.Writer) error

// From returns the Source that downloads from a mesh.
func From(c *client.Client) Source {
	return func(ctx context.Context, id client.ItemID, w io.Writer) error {
		_, err := c.Get(ctx, id, w)
		return err
	}
}

// A Runner must be closed. It is safe for concurrent use; callers limit how many jobs run at once.
type Runner struct {
	source Source
	pool   sandbox.Pool
	judge  sandbox.Rerunner
}

// New returns a runner that keeps compiled code under stateDir, unless that is empty.
func New(source Source, stateDir string) *Runner {
	r := &Runner{source: source}
	if stateDir != "" {
		r.judge.CodeDir = filepath.Join(stateDir, "job-code")
		r.pool.Code.Dir = r.judge.CodeDir
	}
	return r
}

// Close ends the processes that were kept for further jobs.
func (r *Runner) Close() {
	r.pool.Close()
	r.judge.Close()
}

// Run runs j as order asks, with this machine's engine and the time that params allow. order comes from Job.Order, or from a record of j.
// The run has the output as Client.Run gives it, and in Record.Result the digest that an honest provider signs.
func (r *Runner) Run(ctx context.Context, params mesh.Params, j client.Job, order job.Job) (*client.JobRun, error) {
	return r.run(ctx, params, j, order, func(params mesh.Params, sent []byte, data io.ReaderAt) (sandbox.Outcome, func(), error) {
		output := new(spool.Buffer)
		outcome, err := r.pool.Run(ctx, params, order, sent, data, output)
		return outcome, output.Close, err
	})
}

// Rerun is Run as an auditor does it: if the result is not the record's, the other engine gets a try too.
func (r *Runner) Rerun(ctx context.Context, params mesh.Params, j client.Job, rec client.JobRecord) (*client.JobRun, error) {
	return r.run(ctx, params, j, rec.Job, func(params mesh.Params, sent []byte, data io.ReaderAt) (sandbox.Outcome, func(), error) {
		return r.judge.Outcome(ctx, params, &rec, sent, data)
	})
}

type engine func(params mesh.Params, sent []byte, data io.ReaderAt) (_ sandbox.Outcome, release func(), _ error)

func (r *Runner) run(ctx context.Context, params mesh.Params, j client.Job, order job.Job, execute engine) (*client.JobRun, error) {
	sent := j.Sent()
	if job.ModuleHash(sent) != order.Module {
		return nil, errors.New("the job's module, files or options are not those of its record")
	}
	manifest, err := order.ManifestIn(sent, params)
	if err != nil {
		return nil, err
	}
	from := volume.Sources{Input: bytes.NewReader(nil), Part: func(p job.Part) ([]byte, error) { return j.Part(p), nil }}
	items := manifest.Items()
	if order.HasInput() {
		items = slices.Concat(items, []job.File{{Item: order.Input, Size: order.InputSize}})
	}
	for _, f := range items {
		buffer := new(spool.Buffer)
		defer buffer.Close()
		item, err := r.fetch(ctx, f, buffer)
		if err != nil {
			return nil, err
		}
		from.Items, from.Input = append(from.Items, item), item
	}
	outcome, release, err := execute(params, sent, volume.New(order, manifest, from))
	defer release()
	if sandbox.OverLimit(err) || errors.Is(err, sandbox.ErrModule) {
		return nil, fmt.Errorf("%w: %w", client.ErrUnrunnable, err)
	} else if err != nil {
		return nil, err
	}
	run := &client.JobRun{Result: outcome.Result, Record: client.JobRecord{Job: order, Result: outcome.Digest}}
	if run.Files, err = bundle.Unpack(manifest, outcome.Output, j.Output, &run.Result); err != nil {
		return nil, fmt.Errorf("writing the job's output: %w", err)
	}
	return run, nil
}

// fetch copies an item to buffer. It hashes the copy, since a local file may have changed since it was named.
func (r *Runner) fetch(ctx context.Context, f job.File, buffer *spool.Buffer) (*io.SectionReader, error) {
	if err := r.source(ctx, f.Item, buffer); err != nil {
		return nil, err
	}
	item, err := buffer.Contents()
	if err != nil {
		return nil, err
	}
	id, err := content.Hash(io.NewSectionReader(item, 0, item.Size()), uint64(item.Size()), nil)
	if err == nil && (id != f.Item || uint64(item.Size()) != f.Size) {
		err = fmt.Errorf("item %s of %d bytes: %w", f.Item, f.Size, content.ErrMismatch)
	}
	start := make([]byte, len(encrypted.Mark))
	if n, _ := item.ReadAt(start, 0); err == nil && encrypted.MayBeItem(f.Size) && encrypted.IsItem(start[:n]) {
		err = fmt.Errorf("%w: item %s: %w", client.ErrJobRefused, f.Item, client.ErrPrivate)
	}
	return item, err
}

// Narrow returns params with the job's own time limit, if it has one.
func Narrow(params mesh.Params, j client.Job) mesh.Params {
	if j.TimeLimit > 0 {
		params.JobMillis = min(params.JobMillis, uint64((j.TimeLimit + time.Millisecond - 1).Milliseconds()))
	}
	return params
}

// Params returns a mesh's default parameters, with the limits on jobs as high as any mesh can set them. The time stays, unless the job asks for more.
func Params(j client.Job) mesh.Params {
	return job.Widest(job.AnySize(mesh.DefaultParams()), mesh.Params{JobMillis: uint64(max(j.TimeLimit.Milliseconds(), 0)) + 1})
}
