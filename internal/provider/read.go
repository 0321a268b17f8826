package provider

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	_ "github.com/auditmesh/auditmesh/internal/format/content/simd" // for faster proofs
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// answers buffer enough that a challenge is whole before its status is chosen, and whole turns of a download.
var answers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 4*pace.Piece) }}

// read answers with a Bao slice, which it verifies on the way.
func (s *Server) read(w http.ResponseWriter, r *http.Request) error {
	id, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery)
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	if r.Header.Get(batch.SubjectHeader) != "" { // an earlier release on a forgotten machine has made it
		return fault.Refuse(http.StatusConflict, "this daemon has made no such admission")
	}
	if s.withdrawn.Refuses(id, !storage.GivesWay(want)) || s.refusesUnlisted(w, r, id) {
		return errWithdrawn
	}
	if s.inspections != nil {
		err = s.inspections.Read(w, r, id, want, func() error { return s.writeSlice(w, r, id, want) })
	} else {
		err = s.writeSlice(w, r, id, want)
	}
	if status, _, _ := fault.Explain(err); storage.GivesWay(want) && slices.Contains(lacking, status) {
		w.Header().Set(content.MissingHeader, id.String())
		if s.publicKey != "" {
			w.Header().Set(content.KeyHeader, s.publicKey)
		}
	}
	return err
}

// lacking has the statuses that say that a copy is absent, damaged or short. With content.MissingHeader auditors would
// take them for proof of a loss, which a daemon does not have: the copy may be on a disk that is away. So only the reads
// that cannot be challenges get that header.
var lacking = []int{http.StatusNotFound, http.StatusGone, http.StatusRequestedRangeNotSatisfiable}

func (s *Server) writeSlice(w http.ResponseWriter, r *http.Request, id mesh.ItemID, want content.Range) error {
	if err := s.refuseWithheld(r.Context(), id, want); err != nil {
		return err
	}
	if r.Method == http.MethodGet && s.readFromMemory(w, id, want) {
		return nil
	}
	patient := &patientWriter{w: w}
	out := io.Writer(patient)
	if storage.IsDownload(want) {
		if now := time.Now(); !s.jobInputs.has(id, now) {
			if err := s.traffic.admit(w.Header(), now); err != nil {
				return err
			}
		}
		out = s.untilPaused(s.line.Download(r.Context(), flushing{patient}, s.traffic.add), id)
	} else if storage.GivesWay(want) {
		out = s.line.Yielding(r.Context(), flushing{patient})
	}
	item, release, err := s.openToServe(r.Context(), id, want)
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	if !want.Within(item.Size) {
		return cmp.Or(s.confirmSize(r.Context(), id, item.Size), fault.Refuse(http.StatusRequestedRangeNotSatisfiable, "the item has %d bytes", item.Size))
	}
	describeSlice(w.Header(), content.SliceSize(item.Size, want))
	if r.Method == http.MethodHead {
		return nil
	}

	buffer := answers.Get().(*bufio.Writer)
	buffer.Reset(out)
	if err = item.WriteCheckedSlice(buffer, id, want); err != nil {
		release() // its tree file may be built again, and exFAT on Windows cannot replace an open file
	}
	// A long read also gets filler for a wrong node, so that the reader has what came before it and sees why the answer stops.
	err = s.noteTrouble(r.Context(), id, want, err)
	if err == nil || storage.GivesWay(want) && errors.As(err, new(content.Damage)) {
		err = errors.Join(err, buffer.Flush())
	}
	buffer.Reset(nil)
	answers.Put(buffer)
	s.metrics.sent.Add(float64(patient.sent))
	if err != nil && patient.sent > 0 {
		_ = http.NewResponseController(w).Flush()
		return fmt.Errorf("%w: %w", fault.ErrCutOff, err)
	}
	return err
}

func describeSlice(header http.Header, length uint64) {
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatUint(length, 10))
}

var chunkAnswers = sync.Pool{New: func() any { return new([content.MaxChunkProof + content.MaxChunkSlice]byte) }}

// readFromMemory answers a read of one chunk at once, if memory has
// all that it takes and the bytes are right. Otherwise it writes nothing.
func (s *Server) readFromMemory(w http.ResponseWriter, id mesh.ItemID, r content.Range) (answered bool) {
	chunk, ok := r.Chunk()
	if !ok {
		return false
	}
	buffer := chunkAnswers.Get().(*[content.MaxChunkProof + content.MaxChunkSlice]byte)
	defer chunkAnswers.Put(buffer)
	proof, size, ok := s.proveFromMemory(buffer[:0], id, chunk)
	if !ok || !r.Within(size) {
		return false
	}
	slice, err := content.AppendChunkSlice(proof[len(proof):], proof, id, size, chunk)
	if err != nil {
		return false
	}
	describeSlice(w.Header(), uint64(len(slice)))
	sent, _ := w.Write(slice) // it fits the connection's buffer
	s.metrics.sent.Add(float64(sent))
	return true
}

// proveFromMemory returns an unverified proof and the item's size. It does not say why it
// fails, since telling one trouble from another can take the disk too.
func (s *Server) proveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, ok bool) {
	err := content.ErrWouldBlock
	switch store := s.config.Store.(type) {
	case *folderstore.Folder:
		proof, size, err = store.ProveFromMemory(dst, id, chunk)
	case storage.Lent:
		proof, size, err = store.ProveFromMemory(dst, id, chunk)
	}
	return proof, size, err == nil
}
