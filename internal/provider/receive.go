package provider

import (
	"errors"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// upload stores an item that an authorized party sends.
func (s *Server) upload(w http.ResponseWriter, r *http.Request) error {
	id, err := mesh.ParseItemID(r.PathValue("id"))
	if err != nil {
		return refusal{http.StatusBadRequest, err}
	}
	if r.ContentLength < 0 || r.ContentLength > content.MaxSize {
		return refuse(http.StatusLengthRequired, "an upload needs a Content-Length of at most %d", int64(content.MaxSize))
	}
	size := uint64(r.ContentLength)
	if err := s.checkPermit(r.Header.Get(upload.Header), id, size); err != nil {
		return err
	}
	err = s.receive(w, r, id, size)
	if err != nil && !errors.As(err, new(refusal)) && r.Context().Err() == nil {
		s.readiness.doubtsWrites.Store(true)
	}
	return err
}

// receive stores the body of an upload that is permitted.
func (s *Server) receive(w http.ResponseWriter, r *http.Request, id mesh.ItemID, size uint64) error {
	if err := s.identifyForUpload(r.Context(), r.Header.Get(upload.HoldsHeader) != ""); err != nil {
		return err // an upload would land on the wrong disk
	}
	if err := s.makeScratch(); err != nil {
		return err
	}
	s.sweeps.Do(func() { sweepScratch(s.config.Store) })
	capacity, err := s.capacityFor(r.Header.Get(upload.CapacityHeader))
	if err != nil {
		return err
	}
	room, err := s.reserve(r.Context(), id, size, capacity)
	if err != nil {
		return err
	}
	defer s.uploads.end(room)

	if err := s.noteBasis(id, r.Header.Get(upload.BasisHeader)); err != nil {
		return err
	}
	body := newPatientBody(w, s.downlink.receive(r.Context(), r.Body))
	_ = body.control.SetWriteDeadline(time.Time{})
	if err := put(r.Context(), s.config.Store, id, size, body); errors.Is(err, content.ErrMismatch) {
		return refusal{http.StatusUnprocessableEntity, err}
	} else if isMissing(err) {
		return unavailable("the store vanished during an upload: %v", err)
	} else if err != nil {
		return err
	}
	room.filled = true
	if err := s.identify(r.Context()); err != nil {
		return err // the disk was changed meanwhile
	}
	s.suspects.clear(id)
	s.withheld.foundWhole(id)
	s.metrics.stored.Add(float64(size))
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// noteBasis keeps an upload's basis for prune. That works only on a folder.
func (s *Server) noteBasis(id mesh.ItemID, header string) error {
	folder, prunable := s.config.Store.(*Folder)
	if !prunable {
		return nil
	}
	if header == "" {
		if known := s.config.Authority.basis(); known.Seq > 0 {
			return folder.noteBasis(id, known)
		}
		return nil
	}
	basis, err := upload.ParseBasis(header)
	if err != nil {
		return refuse(http.StatusBadRequest, "header %s: %w", upload.BasisHeader, err)
	}
	return folder.noteBasis(id, basis)
}

func (s *Server) checkPermit(header string, id mesh.ItemID, size uint64) error {
	p, err := upload.DecodePermit(header)
	if err != nil {
		return refuse(http.StatusUnauthorized, "header %s: %w", upload.Header, err)
	}
	if _, err := s.config.Authority.admit(p.Key); err != nil {
		return err
	}
	own := s.config.Secret.Public().Sign
	if !p.Key.Verify(p.Digest(own, id, size), p.Signature) {
		return refuse(http.StatusForbidden, "the upload is not signed for this item and this provider, whose key is %x", own)
	}
	if p.Expires < uint64(time.Now().Unix()) {
		return refuse(http.StatusForbidden, "the upload's permit has expired; check both clocks")
	}
	return nil
}

// makeScratch makes a folder's v1/scratch again, since cleaners of temporary files remove empty folders.
func (s *Server) makeScratch() error {
	if folder, ok := s.config.Store.(*Folder); ok {
		if err := makeFolder(folder.scratch()); err != nil {
			return unavailable("the store has no folder for uploads: %v", err)
		}
	}
	return nil
}
