package provider

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/pull"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// This file joins package pull to the daemon: it checks orders, and gives the queue its store.

const (
	// assignmentsNote is the folder of the queue's records, in Config.Notes.
	assignmentsNote = "assignments"
	// draftPrefix begins the name of an assignment's unfinished file, in the store's scratch folder.
	draftPrefix = "assigned-auditmesh-"
	// draftAbandonedAfter is when a draft is deleted though no record names it.
	draftAbandonedAfter = assign.MaxWithin + 24*time.Hour
)

// NewFetcher returns a reader of other providers that keeps within the daemon's limits on its line. It needs Config.Fetch.
func (s *Server) NewFetcher() *fetch.Fetcher {
	network := *s.config.Fetch
	network.Timeout = cmp.Or(network.Timeout, stallLimit)
	network.Dial = s.line.Dialer(network.Dial)
	return fetch.New(network)
}

// startAssignments resumes the saved assignments, and adds the route for orders.
func (s *Server) startAssignments() {
	config := pull.Config{
		Store: assignedStore{s}, Reader: s.NewFetcher(), Authorized: s.config.Authority.authorizes, Log: s.config.Log,
		Ended: func(status assign.Status) {
			s.metrics.assignments.WithLabelValues(cmp.Or(string(status.Cause), string(status.State))).Inc()
		},
	}
	if s.config.Notes != "" {
		config.Dir = filepath.Join(s.config.Notes, assignmentsNote)
	}
	s.pulls = pull.Open(config)
	s.pulls.Start()
	s.metrics.gauge("active_assignments", "Assigned copies that are being fetched, or wait for that.", func() float64 { return float64(s.pulls.Active()) })
	s.route("order", "POST "+assign.Path, s.takeOrder)
}

// stopAssignments ends the copying, and waits for that unless a disk hangs.
func (s *Server) stopAssignments() {
	if s.pulls == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), healthLimit)
	defer cancel()
	_, _ = storage.OrGiveUp(ctx, func() (any, error) { s.pulls.Close(); return nil, nil })
}

// takeOrder answers a signed order with the status of its item.
func (s *Server) takeOrder(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set(assign.Header, strconv.Itoa(assign.Version))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, assign.MaxOrder))
	if err != nil {
		return fault.Refuse(http.StatusBadRequest, "reading the order: %w", err)
	}
	order, err := assign.Decode(body)
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if _, err := s.config.Authority.admit(order.Key); err != nil {
		return err
	}
	own := s.config.Secret.Public().Sign
	if !order.SignedFor(own) {
		return fault.Refuse(http.StatusForbidden, "the order is not signed for this provider, whose key is %x", own)
	}
	if order.Expires < uint64(time.Now().Unix()) {
		return fault.Refuse(http.StatusForbidden, "the order has expired; check both clocks")
	}
	status, err := s.pulls.Take(order, order.Digest(own))
	if err != nil {
		return fault.WithStatus(http.StatusServiceUnavailable, err)
	}
	status.VerifiesInPlace = true
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(status)
}

// assignedStore is the daemon's pull.Store. An assigned copy goes through the same checks as an upload.
type assignedStore struct{ server *Server }

func (a assignedStore) draftPath(name string) string {
	return filepath.Join(a.server.config.Store.Scratch(), draftPrefix+name)
}

func sweepDrafts(store storage.Store) {
	durable.RemoveStale(store.Scratch(), draftPrefix+"*", draftAbandonedAfter)
}

func (a assignedStore) Discard(name string) {
	_ = osfile.Remove(a.draftPath(name)) // sweepDrafts deletes one that stays
}

func incomingBy(order assign.Assignment) incoming {
	return incoming{id: order.Item, size: order.Size, basis: order.Basis, capacity: order.Capacity, holds: order.Holds, fetched: true}
}

// Has goes by the size alone.
func (a assignedStore) Has(ctx context.Context, order assign.Assignment) bool {
	data, err := a.server.config.Store.Describe(ctx, order.Item)
	return err == nil && data.Size == order.Size
}

// Keep marks the copy as wanted before it reads it. So a prune either sees that, or has already set the copy aside.
func (a assignedStore) Keep(ctx context.Context, order assign.Assignment, progress func(uint64)) error {
	s, in := a.server, incomingBy(order)
	if err := s.prepareStore(ctx, in); err != nil {
		return err
	}
	folder, isFolder := s.config.Store.(*folderstore.Folder)
	if isFolder {
		if err := cmp.Or(s.noteBasis(in.id, in.basis), folder.Renew(in.id)); err != nil {
			return err
		}
	}
	if err := s.verifyWhole(ctx, in, progress); err != nil {
		return err
	}
	if isFolder {
		if err := folder.Sync(ctx, in.id); err != nil {
			return err
		}
	}
	return s.confirmWhole(ctx, in.id)
}

// verifyWhole reads all of a copy from the disk, as the scrub does. A copy that is right gets its tree file, if it lacks that.
func (s *Server) verifyWhole(ctx context.Context, in incoming, progress func(uint64)) error {
	for at := uint64(0); at < max(in.size, 1); at += proofBytes {
		switch size, err := s.verifyStep(ctx, in.id, at); {
		case size != in.size || fault.IsLoss(err):
			return cmp.Or(err, content.ErrMismatch)
		case err != nil:
			data, err := s.config.Store.Describe(ctx, in.id)
			if err != nil {
				return err
			}
			return s.buildTree(ctx, in.id, data)
		}
		progress(min(at+proofBytes, in.size))
	}
	return nil
}

func (a assignedStore) Begin(ctx context.Context, order assign.Assignment, name string) (pull.Draft, error) {
	s, path, in := a.server, a.draftPath(name), incomingBy(order)
	if info, err := os.Lstat(path); err == nil {
		in.kept = min(uint64(info.Size()), in.size)
	}
	room, err := s.prepareFor(ctx, in)
	if err != nil {
		return nil, a.explain(ctx, err)
	}
	d := &draft{store: a, incoming: in, room: room}
	if err := d.open(path); err != nil {
		d.Close()
		return nil, a.explain(ctx, err)
	}
	return d, nil
}

var errDraftInUse = fault.Refuse(http.StatusServiceUnavailable, "a daemon that is stopping still writes to the unfinished copy")

// open opens and locks the draft's file, and finds how much it has.
func (d *draft) open(path string) (err error) {
	if d.file, err = osfile.OpenFile(path, storage.DraftFlags, osfile.TempPerm); err != nil {
		return err
	}
	if err := osfile.TryLock(d.file); errors.Is(err, osfile.ErrLocked) || !storage.HasName(d.file, path) {
		return errDraftInUse
	} else if err != nil {
		return err
	}
	info, err := d.file.Stat()
	if err != nil {
		return err
	}
	if d.kept = min(uint64(info.Size()), d.size); d.kept < uint64(info.Size()) {
		return os.Truncate(path, int64(d.kept))
	}
	return nil
}

// explain turns an error of the store into one that package pull knows, if there is such.
func (a assignedStore) explain(ctx context.Context, err error) error {
	a.server.noteFailedWrite(ctx, err)
	switch status, _, message := fault.Explain(err); {
	case status == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %s", upload.ErrNoRoom, message)
	case status == http.StatusServiceUnavailable && errors.As(err, new(fault.RefusalError)):
		return upload.ErrBusy
	case errors.Is(err, storage.ErrDraftChanged):
		return fmt.Errorf("%w: %w", content.ErrMismatch, err)
	}
	return err
}

func (a assignedStore) ReadOwn(ctx context.Context, w io.Writer, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	var written byteCounter
	for uint64(written) < length {
		r := content.Range{Offset: offset + uint64(written), Length: min(length-uint64(written), content.MaxRead)}
		item, release, err := a.server.config.Store.OpenAs(ctx, id, size, r)
		if err != nil {
			return uint64(written), err
		}
		err = item.Copy(io.MultiWriter(w, &written), id, r)
		release()
		if err != nil {
			return uint64(written), err
		}
	}
	return length, nil
}

// draft is a pull.Draft.
type draft struct {
	store assignedStore
	incoming
	room *room
	file *os.File
}

func (d *draft) Kept() uint64 { return d.kept }

func (d *draft) Finish(ctx context.Context, rest io.Reader) error {
	s, kept := d.store.server, int64(d.kept)
	whole := io.MultiReader(storage.Interruptible(ctx, io.NewSectionReader(d.file, 0, kept)), io.TeeReader(rest, d.file))
	err := storage.InstallVerified(ctx, s.config.Store, d.id, d.size, d.file, whole)
	if err == nil {
		err = s.confirmStored(ctx, d.incoming, d.room)
	}
	if err != nil {
		return d.store.explain(ctx, err)
	}
	return nil
}

func (d *draft) Close() {
	_ = d.file.Close() // Finish has synced what is to last
	d.store.server.uploads.end(d.room)
}
