package auditor

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Limits on uploads.
const (
	maxChangeUploads = 4
	maxModuleUploads = 32 << 20 // bytes in memory at once, or one module
	maxRank          = 15
)

// intakeRoutes adds all that others may send. Each is signed, or named by
// something signed, or checked before it is believed, so the connection itself needs no authentication.
func (n *node) intakeRoutes(mux *http.ServeMux) {
	changes := semaphore.NewWeighted(maxChangeUploads)
	mux.HandleFunc("POST /"+layout.Changes, func(w http.ResponseWriter, r *http.Request) { n.takeChange(w, r, changes) })
	mux.HandleFunc("POST /"+vouch.Path, n.takeWord)
	mux.HandleFunc("POST /"+revocation.Path, n.takeRevocations)
	mux.Handle("POST "+job.Path, n.whenReady(http.HandlerFunc(n.jobs.takeRecord)))
	mux.Handle("POST "+job.RepeatPath, n.whenReady(http.HandlerFunc(n.jobs.takeRepeat)))
	mux.Handle("POST "+job.DisputePath, n.whenReady(http.HandlerFunc(n.jobs.takeDispute)))
	mux.HandleFunc("POST /"+batch.AdmissionsPath, n.takeAdmission)
	mux.HandleFunc("POST /"+statement.Path, n.takeNotice)
	mux.HandleFunc("POST /"+batch.DamagePath, n.takeDamage)
	mux.Handle("GET "+cache.Path+"/", n.jobInputs)
	mux.HandleFunc("PUT "+job.ModulePath+"{hash}", withModuleHash(n.modules.take))
	mux.HandleFunc("GET "+job.ModulePath+"{hash}", withModuleHash(n.modules.serve))
	mux.HandleFunc("POST "+job.ModulePath+"{hash}", withModuleHash(n.modules.takeOffer))
}

func (n *node) takeChange(w http.ResponseWriter, r *http.Request, uploads *semaphore.Weighted) {
	// The header is read first, so that dripping one takes none of the places.
	var start bytes.Buffer
	body := paced(w, r)
	if _, err := catalog.ReadHeader(io.TeeReader(body, &start)); err != nil && body.err != nil {
		answer(w, http.StatusBadRequest, "the change did not arrive whole")
		return
	} else if err != nil {
		answer(w, http.StatusUnprocessableEntity, err.Error())
		return
	}
	if !uploads.TryAcquire(1) {
		busy(w, "too many changes are arriving at once")
		return
	}
	defer uploads.Release(1)
	switch err := n.importChange(io.MultiReader(&start, body)); {
	case err == nil:
		w.WriteHeader(http.StatusNoContent)
	case errors.Is(err, catalog.ErrRefused):
		answer(w, http.StatusUnprocessableEntity, err.Error())
	case errors.Is(err, errRevoked), errors.Is(err, handover.ErrOverLimit):
		answer(w, http.StatusForbidden, err.Error())
	case errors.Is(err, catalog.ErrGap), errors.Is(err, catalog.ErrConflict):
		answer(w, http.StatusConflict, err.Error())
	case body.err != nil:
		answer(w, http.StatusBadRequest, "the change did not arrive whole")
	default:
		n.log.Warn("cannot import a change", "error", err)
		n.checkCatalog(err)
		answer(w, http.StatusInternalServerError, "this auditor could not store the change")
	}
}

// withModuleHash gives a handler the hash in its request's path.
func withModuleHash(next func(http.ResponseWriter, *http.Request, mesh.Hash)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var hash mesh.Hash
		if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil {
			answer(w, http.StatusBadRequest, err.Error())
			return
		}
		next(w, r, hash)
	}
}

// readUpload returns a whole body, or answers the request with the reason why not.
func readUpload(w http.ResponseWriter, r *http.Request, limit int64) (data []byte, ok bool) {
	var err error
	if r.ContentLength <= limit {
		data, err = io.ReadAll(io.LimitReader(paced(w, r), limit+1))
	}
	switch {
	case err != nil:
		answer(w, http.StatusBadRequest, "the upload did not arrive whole")
	case max(r.ContentLength, int64(len(data))) > limit:
		answer(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the upload is over the limit of %d bytes", limit))
	default:
		return data, true
	}
	return nil, false
}

// pacedBody fails a sender that drips, which could otherwise hold a place for ever.
type pacedBody struct {
	body    io.Reader
	control *http.ResponseController
	credit  int // bytes until the deadline is renewed
	err     error
}

func paced(w http.ResponseWriter, r *http.Request) *pacedBody {
	return &pacedBody{body: r.Body, control: http.NewResponseController(w)}
}

// boundUnreadBodies gives every body the deadline of an upload's first step. net/http drains
// a body that the handler has left before it sends the answer, and would wait for good.
func boundUnreadBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			paced(w, r).renew()
		}
		next.ServeHTTP(w, r)
	})
}

func (p *pacedBody) renew() {
	p.credit = layout.UploadStep
	_ = p.control.SetReadDeadline(time.Now().Add(layout.UploadPatience)) // a dead connection fails the read too
}

func (p *pacedBody) Read(buf []byte) (int, error) {
	if p.credit <= 0 {
		p.renew()
	}
	n, err := p.body.Read(buf)
	if p.credit -= n; !errors.Is(err, io.EOF) {
		p.err = err
	}
	return n, err
}
