package provider

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// upload stores an item that an authorized party sends.
func (s *Server) upload(w http.ResponseWriter, r *http.Request) error {
	id, err := mesh.ParseItemID(r.PathValue("id"))
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if r.ContentLength < 0 || r.ContentLength > content.MaxSize {
		return fault.Refuse(http.StatusLengthRequired, "an upload needs a Content-Length of at most %d", int64(content.MaxSize))
	}
	size := uint64(r.ContentLength)
	if err := s.checkPermit(r.Header.Get(upload.Header), id, size); err != nil {
		return err
	}
	in := incoming{id: id, size: size}
	if err := in.readTerms(r.Header); err != nil {
		return err
	}
	err = s.receive(w, r, in)
	s.noteFailedWrite(r.Context(), err)
	return err
}

// incoming is a copy that is about to be uploaded or fetched.
type incoming struct {
	id      mesh.ItemID
	size    uint64
	kept    uint64 // of size, what an earlier try has left on the disk
	fetched bool
	// What the sender says, as in upload.Uploader.
	basis    upload.Basis
	capacity uint64
	holds    bool
}

// readTerms takes what the sender says from an upload's headers.
func (in *incoming) readTerms(header http.Header) (err error) {
	in.holds = header.Get(upload.HoldsHeader) != ""
	if text := header.Get(upload.CapacityHeader); text != "" {
		if in.capacity, err = strconv.ParseUint(text, 10, 64); err != nil {
			return fault.Refuse(http.StatusBadRequest, "header %s: %w", upload.CapacityHeader, err)
		}
	}
	if text := header.Get(upload.BasisHeader); text != "" {
		if in.basis, err = upload.ParseBasis(text); err != nil {
			return fault.Refuse(http.StatusBadRequest, "header %s: %w", upload.BasisHeader, err)
		}
	}
	return nil
}

// noteFailedWrite makes the next health check write to the store, if err may be the store's fault.
func (s *Server) noteFailedWrite(ctx context.Context, err error) {
	if err != nil && !errors.As(err, new(fault.RefusalError)) && ctx.Err() == nil {
		s.readiness.doubtsWrites.Store(true)
	}
}

// receive stores the body of an upload that is permitted.
func (s *Server) receive(w http.ResponseWriter, r *http.Request, in incoming) error {
	room, err := s.prepareFor(r.Context(), in)
	if status, _, _ := fault.Explain(err); status == http.StatusInsufficientStorage && s.pulls != nil && s.pulls.DiscardFailed(r.Context()) {
		room, err = s.prepareFor(r.Context(), in)
	}
	if err != nil {
		return err
	}
	defer s.uploads.end(room)

	body := newPatientBody(w, s.line.Receive(r.Context(), r.Body))
	_ = body.control.SetWriteDeadline(time.Time{})
	if err := storage.PutIdentified(r.Context(), s.config.Store, in.id, in.size, body); errors.Is(err, content.ErrMismatch) {
		return fault.WithStatus(http.StatusUnprocessableEntity, err)
	} else if fault.IsMissing(err) {
		return fault.Unavailable("the store vanished during an upload: %v", err)
	} else if err != nil {
		return err
	}
	if err := s.confirmStored(r.Context(), in, room); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// prepareStore checks that a copy would land on the right disk, and would be safe there from others' pruning.
func (s *Server) prepareStore(ctx context.Context, in incoming) error {
	if err := s.identifyForUpload(ctx, in.holds); err != nil {
		return err
	}
	return cmp.Or(s.makeScratch(), s.noteUsers())
}

// prepareFor checks that the store can take a copy, and reserves its room, which uploads.end must take back.
func (s *Server) prepareFor(ctx context.Context, in incoming) (*room, error) {
	if err := s.prepareStore(ctx, in); err != nil {
		return nil, err
	}
	s.sweeps.Do(func() {
		storage.SweepScratch(s.config.Store)
		sweepDrafts(s.config.Store)
	})
	room, err := s.reserve(ctx, in)
	if err != nil {
		return nil, err
	}
	if err := s.noteBasis(in.id, in.basis); err != nil {
		s.uploads.end(room)
		return nil, err
	}
	return room, nil
}

// confirmStored is confirmWhole for a copy that has just been installed.
func (s *Server) confirmStored(ctx context.Context, in incoming, room *room) error {
	room.filled = true
	if err := s.confirmWhole(ctx, in.id); err != nil {
		return err
	}
	s.noteArrival(ctx, in.id, in.size)
	s.metrics.stored.Add(float64(in.size))
	return nil
}

// confirmWhole puts a copy that has just been verified into service, unless the disk was changed meanwhile.
func (s *Server) confirmWhole(ctx context.Context, id mesh.ItemID) error {
	if err := s.identify(ctx); err != nil {
		return err
	}
	s.suspects.clear(id)
	s.suspects.clearUnreadable(id)
	s.unproved.foundWhole(id)
	return nil
}

// noteBasis keeps a copy's basis for prune. That works only on a folder.
func (s *Server) noteBasis(id mesh.ItemID, basis upload.Basis) error {
	folder, prunable := s.config.Store.(*folderstore.Folder)
	if !prunable {
		return nil
	}
	if basis == (upload.Basis{}) {
		basis = s.config.Authority.basis()
	}
	return folder.NoteBasis(id, basis)
}

func (s *Server) checkPermit(header string, id mesh.ItemID, size uint64) error {
	p, err := upload.DecodePermit(header)
	if err != nil {
		return fault.Refuse(http.StatusUnauthorized, "header %s: %w", upload.Header, err)
	}
	if _, err := s.config.Authority.admit(p.Key); err != nil {
		return err
	}
	own := s.config.Secret.Public().Sign
	if !p.Key.Verify(p.Digest(own, id, size), p.Signature) {
		return fault.Refuse(http.StatusForbidden, "the upload is not signed for this item and this provider, whose key is %x", own)
	}
	if p.Expires < uint64(time.Now().Unix()) {
		return fault.Refuse(http.StatusForbidden, "the upload's permit has expired; check both clocks")
	}
	return nil
}

// makeScratch makes a folder's v1/scratch again, since cleaners of temporary files remove empty folders.
func (s *Server) makeScratch() error {
	if folder, ok := s.config.Store.(*folderstore.Folder); ok {
		if err := folder.MakeScratch(); err != nil {
			return fault.Unavailable("the store has no folder for uploads: %v", err)
		}
	}
	return nil
}
