package provider

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// patientBody reads a request's body for as long as it keeps coming.
type patientBody struct {
	body    io.Reader
	control *http.ResponseController
}

func newPatientBody(w http.ResponseWriter, body io.Reader) patientBody {
	return patientBody{body, http.NewResponseController(w)}
}

func (b patientBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(stallLimit))
	n, err := b.body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fault.Refuse(http.StatusBadRequest, "reading the request: %w", err)
	}
	return n, err
}

// patientWriter sends an answer for as long as it is being taken.
type patientWriter struct {
	w    http.ResponseWriter
	sent int
}

func (p *patientWriter) Write(b []byte) (int, error) {
	_ = http.NewResponseController(p.w).SetWriteDeadline(time.Now().Add(stallLimit))
	p.sent += len(b)
	return p.w.Write(b)
}

// flushing hands each write to the system, since a window counts only what that has.
type flushing struct{ *patientWriter }

func (f flushing) Write(p []byte) (int, error) {
	n, err := f.patientWriter.Write(p)
	if err == nil {
		err = http.NewResponseController(f.w).Flush()
	}
	return n, err
}
