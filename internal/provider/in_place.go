package provider

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/inplace"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// fansAtOnce is how many fans are searched for links at once, since each costs a bucket a round trip or two.
const fansAtOnce = 8

// sayInPlace tells the archive which of some copies are served from hashed files.
func (s *Server) sayInPlace(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, inplace.MaxBytes))
	question, malformed := inplace.Decode(body)
	if err := cmp.Or(err, malformed); err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if err := s.checkPermit(r.Header.Get(upload.Header), question.ID(), 0); err != nil {
		return err
	}
	linked, err := s.linked(r.Context(), question.Items)
	if err := cmp.Or(err, s.Identify(r.Context())); err != nil { // a bare mount point has no links
		return err
	}
	_, err = w.Write(question.Answer(s.config.Secret, linked))
	return err
}

func (s *Server) linked(ctx context.Context, ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
	byFan, linked := map[byte][]mesh.ItemID{}, map[mesh.ItemID]bool{}
	for _, id := range ids {
		byFan[id[0]] = append(byFan[id[0]], id)
	}
	var mu sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(fansAtOnce)
	for _, ofFan := range byFan {
		searches.Go(func() error {
			found, err := s.config.Store.Linked(ctx, ofFan)
			mu.Lock()
			defer mu.Unlock()
			for _, id := range found {
				linked[id] = true
			}
			return err
		})
	}
	return linked, searches.Wait()
}
