package provider

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// answers buffer enough that a challenge is whole before its status is chosen.
var answers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// read answers with a Bao slice.
func (s *Server) read(w http.ResponseWriter, r *http.Request) error {
	id, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery)
	if err != nil {
		return refusal{http.StatusBadRequest, err}
	}
	item, release, err := s.config.Store.open(r.Context(), id, want)
	if err != nil {
		return err
	}
	defer release()
	if !want.Within(item.Size) {
		return refuse(http.StatusRequestedRangeNotSatisfiable, "the item has %d bytes", item.Size)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatUint(content.SliceSize(item.Size, want), 10))
	if r.Method == http.MethodHead {
		return nil
	}

	out, buffer := patientWriter{w: w}, answers.Get().(*bufio.Writer)
	buffer.Reset(&out)
	if err = item.WriteSlice(buffer, want); err == nil {
		err = buffer.Flush()
	}
	buffer.Reset(nil)
	answers.Put(buffer)
	s.metrics.sent.Add(float64(out.sent))
	if err != nil && out.sent > 0 {
		return fmt.Errorf("%w: %w", errCutOff, err)
	}
	return err
}
