package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// usableMemory is one page less than 4 GiB. Compiled code reads a memory's length in 32 bits, so with all pages it traps at every access.
const usableMemory = 4<<30 - 64<<10

// A packedJob is a Job as it travels.
type packedJob struct {
	manifest *job.Manifest // nil if the job needs none
	sent     []byte        // the manifest, or else the module
	hash     Hash          // of sent
	args     []string      // those that go into the record
}

// pack gives j a manifest, if it asks for anything that a record alone cannot say.
func (j Job) pack(module Hash) packedJob {
	fit := job.FitRecord(j.Args)
	if fit && !j.NoInput && j.Files == nil && len(j.Env) == 0 && j.Seed == "" && j.TimeLimit == 0 && j.DiskBytes == 0 {
		return packedJob{nil, j.Module, module, j.Args}
	}
	manifestFor := j.Files.Manifest
	if j.Dated {
		manifestFor = j.Files.DatedManifest
	}
	m := manifestFor(job.Part{Hash: module, Size: uint64(len(j.Module))}, j.Seed)
	m.Env, m.DiskBytes = j.Env, cmp.Or(j.DiskBytes, job.DefaultDiskBytes)
	m.Millis = uint64(max(j.TimeLimit+time.Millisecond-1, 0) / time.Millisecond)
	p := packedJob{manifest: m, args: j.Args}
	if !fit {
		m.Args, p.args = j.Args, nil
	}
	p.sent = m.Encode()
	p.hash = job.ModuleHash(p.sent)
	return p
}

// DatesJobs reports whether the mesh runs a job that has Dated set. That needs rules 8.
func (c *Client) DatesJobs(ctx context.Context) (bool, error) {
	c.prefetchForJob()
	v, err := c.recent(ctx)
	if err != nil {
		return false, err
	}
	charters, err := v.Charters(ctx)
	if err != nil {
		return false, err
	}
	return charters.For(c.epochIn(0)).Params.Row().DatesJobFiles, nil
}

// Sent returns the bytes that the job's record names by their hash: its manifest if it needs one, and otherwise its module.
func (j Job) Sent() []byte { return j.pack(job.ModuleHash(j.Module)).sent }

// Program returns the hash of Sent, which is JobRecord.Module. It does not depend on the input, or on arguments of up to 256 bytes.
func (j Job) Program() Hash { return j.pack(job.ModuleHash(j.Module)).hash }

// Part returns the bytes of a part that the job's manifest lists.
func (j Job) Part(p job.Part) []byte {
	if data := j.Files.Part(p); data != nil {
		return data
	}
	return j.Module
}

// Order returns the job as a provider would be asked for it under a mesh's parameters, given the size of
// its input. It has no client, provider or epoch. The error says why the mesh would refuse it.
func (j Job) Order(params mesh.Params, inputSize uint64) (job.Job, error) {
	return j.order(j.pack(job.ModuleHash(j.Module)), params, inputSize)
}

func (j Job) order(p packedJob, params mesh.Params, inputSize uint64) (job.Job, error) {
	var output uint64 = job.DefaultOutputBytes
	order := job.Job{Input: j.Input, InputSize: inputSize, Args: p.args}
	if p.manifest != nil {
		order.Features, output = job.HasManifest, output+p.manifest.DiskBytes
	} else if j.InputFile {
		order.Features = job.InputFile
	}
	if j.Output != nil {
		output += job.DefaultStreamBytes - job.DefaultOutputBytes
	}
	order.Module, order.Tagged = p.hash, params.Tagged()
	order.MemoryBytes = cmp.Or(j.MemoryBytes, min(job.DefaultMemoryBytes, params.JobMemoryBytes))
	if order.MemoryBytes <= params.JobMemoryBytes { // otherwise it is refused below
		order.MemoryBytes = min(order.MemoryBytes, usableMemory)
	}
	order.OutputBytes = cmp.Or(j.OutputBytes, min(output, params.JobOutputBytes))
	_, unfit := order.ManifestIn(p.sent, params)
	switch limit := time.Duration(params.JobMillis) * time.Millisecond; {
	case order.Features&job.InputFile != 0 && !params.Row().RerunsInputFiles:
		return order, fmt.Errorf("the input as a file needs rules 5, and this mesh has rules %d", params.Rules)
	case j.TimeLimit < 0 || j.TimeLimit > limit:
		return order, fmt.Errorf("job time of %v is over the limit of %v, or negative", j.TimeLimit, limit)
	case j.NoInput && j.Input != ItemID{}:
		return order, errors.New("the job has both an input and NoInput")
	case p.manifest != nil && uint64(len(p.sent)) > params.JobModuleBytes:
		return order, fmt.Errorf("the job's arguments and list of files take %d bytes, and the limit is %d", len(p.sent), params.JobModuleBytes)
	}
	return order, errors.Join(order.Check(params), job.CheckModuleSize(p.sent, params), unfit, p.manifest.CheckRules(params))
}

// jobModules spares a run of jobs the work that their module and files need only once. It is safe for concurrent use.
type jobModules struct {
	last     atomic.Pointer[hashedModule]
	uploads  singleflight.Group
	deposits parts.Deposits
}

type hashedModule struct {
	bytes []byte // a copy, since the caller may change its own between jobs
	hash  Hash
	// refusal is nil unless the module may not be sent.
	refusal error
}

// check returns a module's hash, unless it may not be sent. Comparing it with the last module is much faster than hashing and searching it.
func (m *jobModules) check(module []byte) (Hash, error) {
	last := m.last.Load()
	if last == nil || !bytes.Equal(last.bytes, module) {
		last = &hashedModule{bytes.Clone(module), job.ModuleHash(module), bundle.CheckModule(module)}
		m.last.Store(last)
	}
	return last.hash, last.refusal
}

func (c *Client) partSender(key *Key, charters *Charters) parts.Sender {
	epoch := min(c.epochIn(0), charters.LastFixed())
	return parts.Sender{Auditors: parts.Auditors{Roster: charters.For(epoch).Roster, HTTP: c.auditors}, Key: key, Mesh: c.pool.Origin().Mesh, Epoch: epoch}
}

// viaAuditors reports whether a job's runner is to get anything from auditors. A small module goes straight to it.
func (j *preparedJob) viaAuditors() bool {
	return j.manifest != nil || j.order.Tagged && len(j.sent) > parts.Large
}

// deposit leaves what a job's runner needs with so many auditors, unless that has been done in this epoch.
func (c *Client) deposit(ctx context.Context, j *preparedJob, keepers int) error {
	if !j.viaAuditors() {
		return nil
	}
	sent := job.Part{Hash: j.hash, Size: uint64(len(j.sent))}
	err := c.modules.deposits.Leave(ctx, c.partSender(j.key, j.charters), append(j.manifest.AllParts(), sent), func(p job.Part) []byte {
		if p == sent {
			return j.sent
		}
		return j.Part(p)
	}, keepers)
	if err != nil && j.manifest != nil { // a runner can still ask for a bare module
		return fmt.Errorf("leaving the job's files with auditors: %w", err)
	}
	return nil
}

// giveModule sees that an auditor has what a record names. Jobs that do so at once share one upload.
func (c *Client) giveModule(ctx context.Context, key *Key, to remote.Copy, rec *JobRecord, module []byte, charters *Charters) error {
	return parts.Shared(ctx, &c.modules.uploads, to.URL+rec.Module.String(), func() error {
		if rec.Tagged && len(module) > parts.Large && c.partSender(key, charters).Give(ctx, to, rec.Module, module, false) == nil {
			return nil
		}
		_, err := to.Send(ctx, http.MethodPut, parts.Path(rec.Module), module)
		return err
	})
}
