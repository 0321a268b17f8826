package provider

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/modulecache"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/job/volume"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/jobkeep"
)

// This file gathers what a job's manifest names.

// partsAtOnce is how many parts of one job are fetched at a time.
const partsAtOnce = 4

// A jobCall is a job whose request has been admitted.
type jobCall struct {
	job.Job
	params   mesh.Params
	permit   string        // for auditors, or empty
	named    []byte        // the module or the manifest, once it is at hand
	manifest *job.Manifest // nil if the job has none
}

// findModule returns the module or manifest that a job names, or nil if the client is to send it.
func (s *Server) findModule(ctx context.Context, call *jobCall) []byte {
	key := modulecache.Key{Client: call.Client, Hash: call.Module}
	module := s.modules.Find(ctx, key)
	if module != nil || call.permit == "" || s.keptJobs == nil {
		return module
	}
	defer s.modules.Arriving(key)()
	module, err := s.keptJobs.Modules.Get(call.Module)
	if err != nil {
		module, err = s.fetchPart(ctx, call, call.Module, call.params.JobModuleBytes)
	}
	if err != nil {
		return nil
	}
	s.modules.Add(key, module)
	return module
}

// fetchPart gets a module or a part from the auditors, within the daemon's limit on what it receives.
func (s *Server) fetchPart(ctx context.Context, call *jobCall, hash mesh.Hash, limit uint64) ([]byte, error) {
	if s.keptJobs.auditors == nil {
		return nil, errors.New("this daemon makes no requests")
	}
	auditors := parts.Auditors{Roster: s.config.Authority.charter.Load().For(call.Epoch).Roster, HTTP: s.keptJobs.auditors}
	data, err := auditors.Fetch(ctx, hash, limit, call.permit)
	if err == nil {
		_, err = io.Copy(io.Discard, s.line.Receive(ctx, bytes.NewReader(data)))
	}
	return data, err
}

// keepParts undertakes to serve a job's parts for its re-runs, and fetches those that it lacks.
func (s *Server) keepParts(ctx context.Context, call *jobCall) error {
	if s.keptJobs == nil {
		return fault.Refuse(http.StatusForbidden, "this provider has no folder in which to keep a job's files")
	}
	kept := &s.keptJobs.Modules
	lacking, err := kept.Renew(call.Epoch, call.manifest.AllParts())
	if err != nil {
		return s.refuseToKeep(err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for _, part := range lacking {
		group.Go(func() error {
			// The key has the client, so that none can delay another's jobs, the epoch, which the part is kept for,
			// and the size, which the fetch checks.
			return parts.Shared(ctx, &s.keptJobs.fetching, fmt.Sprint(call.Client, call.Epoch, part.Hash, part.Size), func() error {
				return s.keepPart(ctx, call, part)
			})
		})
	}
	return group.Wait()
}

func (s *Server) keepPart(ctx context.Context, call *jobCall, part job.Part) error {
	kept := &s.keptJobs.Modules
	if lacking, err := kept.Renew(call.Epoch, []job.Part{part}); err != nil || len(lacking) == 0 { // another job may just have fetched it
		return s.refuseToKeep(err)
	}
	data, err := s.fetchPart(ctx, call, part.Hash, part.Size)
	if err == nil && uint64(len(data)) != part.Size {
		return s.refuseToKeep(jobkeep.ErrWrongSize)
	}
	if err != nil {
		return fault.Refuse(http.StatusServiceUnavailable, "%s, part %s: %s", job.NoPart, part.Hash.Short(), err.Error())
	}
	return s.refuseToKeep(kept.KeepPart(call.Epoch, part.Hash, data))
}

// refuseToKeep turns a failure to keep a module or a part into a refusal. It returns nil for nil.
func (s *Server) refuseToKeep(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, jobkeep.ErrWrongSize) {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	s.config.Log.Warn("cannot keep a job's module or files, so the job is refused", "error", err)
	return fault.WithStatus(http.StatusInsufficientStorage, jobkeep.ErrNoRoom)
}

// openData returns all that a job reads. It gives only verified bytes.
func (s *Server) openData(ctx context.Context, call *jobCall) (_ io.ReaderAt, release func(), err error) {
	var releases []func()
	releaseAll := func() {
		for _, release := range releases {
			release()
		}
	}
	defer func() {
		if err != nil {
			releaseAll()
		}
	}()
	from := volume.Sources{Part: s.readPart}
	for _, f := range call.manifest.Items() {
		item, release, err := s.openMounted(ctx, call, f)
		if err != nil {
			return nil, nil, fmt.Errorf("the job's file %q: %w", f.Path, err)
		}
		from.Items, releases = append(from.Items, item), append(releases, release)
	}
	if call.HasInput() {
		if from.Input, release, err = s.openAnyInput(ctx, call.Job); err != nil {
			return nil, nil, err
		}
		releases = append(releases, release)
	}
	return volume.New(call.Job, call.manifest, from), releaseAll, nil
}

// readPart deletes a part that is damaged, so the job's next try fetches it again.
func (s *Server) readPart(part job.Part) ([]byte, error) {
	data, err := s.keptJobs.Modules.Get(part.Hash)
	if err != nil {
		return nil, fault.Unavailable("reading part %s of the job: %v", part.Hash.Short(), err)
	}
	return data, nil
}

// openMounted opens an item that a job mounts, as it would the job's input.
func (s *Server) openMounted(ctx context.Context, call *jobCall, f job.File) (io.ReaderAt, func(), error) {
	on := call.Job
	on.Input, on.InputSize = f.Item, f.Size
	if err := s.admitInput(ctx, http.Header{}, on, call.params); err != nil {
		return nil, nil, err
	}
	item, release, err := s.openAnyInput(ctx, on)
	if _, stored := item.(*jobReader); err != nil || !stored {
		return item, release, err
	}
	release()
	return mountedItem{ctx, s, f}, func() {}, nil
}

// A mountedItem is in the store. It is open only during a read, since a job may have many, and a bucket needs a connection for each.
type mountedItem struct {
	ctx    context.Context
	server *Server
	file   job.File
}

func (m mountedItem) ReadAt(p []byte, offset int64) (int, error) {
	r := &jobReader{ctx: m.ctx, server: m.server, id: m.file.Item, size: m.file.Size, release: func() {}}
	defer r.close()
	return r.ReadAt(p, offset)
}
