package provider

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// This file joins package inspected to the daemon.

// startInspections states the daemon's limits, and lets it take orders if it has a key and a mesh.
func (s *Server) startInspections() {
	s.route("limits", "GET "+inspection.LimitsPath, func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Content-Type", "application/json")
		return json.NewEncoder(w).Encode(inspection.Limits{
			MonthlyDownloads: s.config.MonthlyDownloads, Used: s.traffic.used(time.Now()), DownloadRate: s.config.DownloadRate,
			Unscrubbed: s.config.ScrubEvery == 0,
		})
	})
	a := s.config.Authority
	if s.config.Secret == nil || a == nil || a.genesis == nil {
		return
	}
	s.inspections = inspected.New(inspected.Config{
		Mesh: a.meshID, Key: s.config.Secret.Public().Sign, Epoch: a.genesis.Schedule.EpochLength(),
		Charter: a.running, Copies: func() int { return int(s.placedCopies.Load()) },
		Copy: s.copyToHash, Fetcher: s.witnessFetcher(),
		Warned: func(w inspection.Warning) {
			s.config.Log.Warn("this provider is failing the archive's inspections, which will cost its pay", "failing", w.Failing, "remedy", w.Failing.Remedy())
		},
	})
	s.route("inspection", "POST "+inspection.Path, s.inspections.Take)
}

// untilPaused returns a writer for a download, which an inspection's pause cuts off.
func (s *Server) untilPaused(w io.Writer, id mesh.ItemID) io.Writer {
	if s.inspections == nil {
		return w
	}
	return s.inspections.UntilPaused(w, id)
}

// running returns the running epoch's charter. It is certain unless the daemon's latest verdict is too old to have fixed it.
func (a *Authority) running() (charter *mesh.Charter, certain bool, err error) {
	charters := a.charter.Load()
	if charters == nil {
		return nil, false, errNoCharter
	}
	epoch, _, _ := a.genesis.Schedule.At(time.Now())
	return charters.For(epoch), epoch <= max(charters.LastFixed(), a.genesis.Schedule.First+1), nil
}

// copyToHash returns when ctx ends, even if the disk hangs. What it finds wrong counts as if a client had met it.
func (s *Server) copyToHash(ctx context.Context, w io.Writer, id mesh.ItemID, r content.Range) error {
	_, err := storage.OrGiveUp(ctx, func() (any, error) {
		item, release, err := s.openToServe(ctx, id, r)
		if err != nil {
			return nil, err
		}
		if !r.Within(item.Size) {
			release()
			return nil, content.ErrMismatch
		}
		err = item.Copy(w, id, r)
		release()
		return nil, s.noteTrouble(ctx, id, r, err)
	})
	return err
}

// witnessFetcher declines while the daemon's own line could make another provider look slow.
func (s *Server) witnessFetcher() func() (*fetch.Fetcher, error) {
	fetcher := sync.OnceValue(s.NewFetcher)
	return func() (*fetch.Fetcher, error) {
		limit := s.config.ReceiveRate
		if s.pulls == nil || s.pulls.Active() > 0 || limit > 0 && limit < 4*inspection.LeastDownloadRate {
			return nil, fault.Refuse(http.StatusTooManyRequests, "this provider's line has no room for a download now")
		}
		return fetcher(), nil
	}
}

// Inspections returns the latest orders that the daemon has obeyed, newest first.
func (s *Server) Inspections() []inspected.Test {
	if s.inspections == nil {
		return nil
	}
	return s.inspections.Recent()
}

// InspectionWarning returns the archive's warning that a penalty is near, or nil.
func (s *Server) InspectionWarning() *inspection.Warning {
	if s.inspections == nil {
		return nil
	}
	return s.inspections.Warning()
}
