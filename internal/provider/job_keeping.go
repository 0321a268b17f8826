package provider

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/jobkeep"
)

// KeptJobs is what a daemon keeps of its jobs, in Config.Notes.
type KeptJobs struct {
	Records jobkeep.Records
	Modules jobkeep.Modules

	sending  *semaphore.Weighted // the modules that are in memory to be sent
	auditors *http.Client        // nil if the daemon fetches nothing
	fetching singleflight.Group  // of parts
}

const modulesSentAtOnce = 4

// KeptJobs returns nil if the daemon has no notes, or follows no mesh.
func (s *Server) KeptJobs() *KeptJobs { return s.keptJobs }

// keepJobs adds the routes for records and modules. A daemon that has stopped taking jobs still serves the modules of earlier ones.
func (s *Server) keepJobs() {
	if s.config.Notes == "" || s.config.Authority == nil || s.config.Authority.genesis == nil {
		return
	}
	s.keptJobs = &KeptJobs{
		Records: jobkeep.Records{Dir: filepath.Join(s.config.Notes, "job-records")},
		Modules: jobkeep.Modules{Dir: filepath.Join(s.config.Notes, "job-modules"), MinFree: s.config.MinFree},
		sending: semaphore.NewWeighted(modulesSentAtOnce),
	}
	if s.config.Fetch != nil {
		s.keptJobs.auditors = s.NewFetcher().HTTPClientFor(partsAtOnce)
	}
	s.sandbox.Code = sandbox.CodeCache{Dir: filepath.Join(s.config.Notes, "job-code"), MinFree: s.config.MinFree}
	s.route("job-record", "POST "+job.RecordPath, s.takeRecord)
	s.route("job-module", "GET "+job.ModulePath+"{hash}", s.serveModule)
}

// keepModule undertakes to serve a job's module, or its manifest and parts, for its re-runs. Otherwise it refuses the job.
func (s *Server) keepModule(ctx context.Context, call *jobCall) (err error) {
	if call.manifest, err = call.ManifestIn(call.named, call.params); err == nil {
		err = call.manifest.CheckRules(call.params)
	}
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if call.manifest != nil {
		if err := s.keepParts(ctx, call); err != nil {
			return err
		}
	}
	if s.keptJobs == nil || !rules.Of(call.params.Rules).ProvidersServeModules {
		return nil
	}
	return s.refuseToKeep(s.keptJobs.Modules.Keep(call.Job, call.named))
}

// takeRecord keeps the countersigned record of a job that ran here. Records are public once
// a batch has them, so it refuses any whose verdict is out: those could only be replays.
func (s *Server) takeRecord(w http.ResponseWriter, r *http.Request) error {
	data, err := io.ReadAll(io.LimitReader(r.Body, job.MaxRecordBytes))
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	rec, err := job.DecodeRecord(data)
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	authority := s.config.Authority
	charters := authority.charter.Load()
	if charters == nil {
		return errNoCharter
	}
	switch charter := charters.For(rec.Due); {
	case !charter.Rules().ListsCountedJobs:
		return fault.Refuse(http.StatusUnprocessableEntity, "under this mesh's rules, providers keep no job records")
	case rec.Due <= charters.Epoch:
		return fault.Refuse(http.StatusUnprocessableEntity, "the job record was due in epoch %d, which has its verdict", rec.Due)
	case !rec.VerifyProvider(authority.meshID, s.config.Secret.Public().Sign) || !rec.VerifyClient(authority.meshID, job.ClientsOf(charter)):
		return fault.Refuse(http.StatusForbidden, "the job record is not signed by this provider and an authorized client")
	}
	if err := s.keptJobs.Records.Keep(rec); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// serveModule sends a job's module to anyone who knows its hash, as auditors do. The monthly limit does not stop that.
func (s *Server) serveModule(w http.ResponseWriter, r *http.Request) error {
	var hash mesh.Hash
	if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if !s.keptJobs.sending.TryAcquire(1) {
		return fault.Unavailable("this provider is sending too many modules")
	}
	defer s.keptJobs.sending.Release(1)
	module, err := s.keptJobs.Modules.Get(hash)
	if errors.Is(err, fs.ErrNotExist) {
		signature := job.NoModule{Module: hash, Nonce: r.URL.Query().Get("nonce")}.Sign(s.config.Secret)
		w.Header().Set(job.NoModuleHeader, fmt.Sprintf("%x", signature[:]))
		http.Error(w, "this provider has no such module", http.StatusNotFound)
		return nil
	} else if err != nil {
		return fault.Unavailable("this provider cannot read the module now")
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if _, err := io.Copy(s.line.Download(r.Context(), flushing{&patientWriter{w: w}}, s.traffic.add), bytes.NewReader(module)); err != nil {
		return fmt.Errorf("%w: %w", fault.ErrCutOff, err)
	}
	return nil
}
