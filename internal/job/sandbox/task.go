package sandbox

import (
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/volume"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A task is a job with its manifest, which is nil if it has none.
type task struct {
	job.Job
	manifest *job.Manifest
}

// newTask checks a job, given the bytes that it names: a module or a manifest. It does not hash a module.
func newTask(params mesh.Params, j job.Job, named []byte) (task, error) {
	if err := j.Check(params); err != nil || j.Features&job.HasManifest == 0 {
		return task{Job: j}, err
	}
	if err := j.CheckModule(named, params); err != nil {
		return task{}, err
	}
	manifest, err := j.ManifestIn(named, params)
	if err != nil {
		return task{}, fmt.Errorf("%w: %w", ErrModule, err)
	}
	return task{j, manifest}, nil
}

// code returns the program with the module itself in place of a manifest. Jobs with the same one share compiled code.
func (t task) code() job.Program {
	p := t.Program
	if t.manifest != nil {
		p.Module = t.manifest.Module.Hash
	}
	return p
}

// module returns the task's module, checked against its hash.
func (t task) module(params mesh.Params, named []byte, data io.ReaderAt) ([]byte, error) {
	if t.manifest == nil {
		return named, t.CheckModule(named, params)
	}
	module := make([]byte, t.manifest.Module.Size)
	if n, err := data.ReadAt(module, t.layout().Module); n < len(module) {
		return nil, unreadInput(err)
	}
	if job.PartOf(module) != t.manifest.Module {
		return nil, errors.New("the module is not the one that the manifest names")
	}
	return module, nil
}

func (t task) layout() volume.Layout { return volume.LayoutOf(t.Job, t.manifest) }
