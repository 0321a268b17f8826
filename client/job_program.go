package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// programOf returns what j asks for, with the defaults filled in.
func (c *Client) programOf(key *Key, j Job, params mesh.Params) job.Program {
	var output uint64 = job.DefaultOutputBytes
	if j.Output != nil {
		output = job.DefaultStreamBytes
	}
	p := job.Program{
		Client: job.Tag(key.Public().Sign), Module: c.modules.hash(j.Module), Tagged: params.Tagged(),
		MemoryBytes: cmp.Or(j.MemoryBytes, min(job.DefaultMemoryBytes, params.JobMemoryBytes)),
		OutputBytes: cmp.Or(j.OutputBytes, min(output, params.JobOutputBytes)),
	}
	if j.InputFile {
		p.Features = job.InputFile
	}
	return p
}

// checkOrder returns the reason, if any, why a mesh does not allow a job.
func checkOrder(order job.Job, module []byte, params mesh.Params) error {
	if order.Features&job.InputFile != 0 && !params.Row().RerunsInputFiles {
		return fmt.Errorf("the input as a file needs rules 5, and this mesh has rules %d", params.Rules)
	}
	return errors.Join(order.Check(params), job.CheckModuleSize(module, params))
}

// jobModules spares a run of jobs the work that their module needs only once. It is safe for concurrent use.
type jobModules struct {
	last    atomic.Pointer[hashedModule]
	uploads singleflight.Group
}

type hashedModule struct {
	bytes []byte // a copy, since the caller may change its own between jobs
	hash  Hash
}

// hash returns a module's hash. Comparing it with the last module is much faster than hashing it.
func (m *jobModules) hash(module []byte) Hash {
	last := m.last.Load()
	if last == nil || !bytes.Equal(last.bytes, module) {
		last = &hashedModule{bytes.Clone(module), job.ModuleHash(module)}
		m.last.Store(last)
	}
	return last.hash
}

// send uploads a module to an auditor. Jobs that do so at once share one upload.
func (m *jobModules) send(ctx context.Context, to remote.Copy, hash Hash, module []byte) error {
	name := job.ModulePath[1:] + hash.String()
	for {
		own := false
		upload := m.uploads.DoChan(to.URL+name, func() (any, error) {
			own = true
			return to.Send(ctx, http.MethodPut, name, module)
		})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case sent := <-upload:
			if sent.Err == nil || own { // another job's upload may only have been cancelled
				return sent.Err
			}
		}
	}
}
