package serve

import (
	"encoding/base64"
	"errors"
	"net/http"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// A proofBuffer has room for nearly any proof.
type proofBuffer [8 << 10]byte

var proofBuffers = sync.Pool{New: func() any { return new(proofBuffer) }}

// serveProof answers the question in the request's query.
func (d folder) serveProof(w http.ResponseWriter, r *http.Request, e mesh.Epoch, store *catalog.Store) {
	question, err := proof.ParseQuestion(r.URL.RawQuery)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	buf := proofBuffers.Get().(*proofBuffer)
	defer proofBuffers.Put(buf)
	data, err := d.Prove(buf[:0], e, question, store)
	if err != nil {
		refuseProof(w, err)
		return
	}
	send(w, immutable, data)
}

func refuseProof(w http.ResponseWriter, err error) {
	if errors.Is(err, merkle.ErrTooLarge) {
		refuse(w, http.StatusUnprocessableEntity, "the answer is too large for a proof; read the whole table")
	} else {
		refuseFor(w, err)
	}
}

// maxAttached keeps an answer's headers within the 4 KiB that proxies allow.
const maxAttached = 2560

// attachProof adds a small proof to the headers of a head. If it cannot, the
// client asks for the proof in the usual way, and hears why.
func (d folder) attachProof(h http.Header, e mesh.Epoch, text string, store *catalog.Store) {
	question, err := proof.ParseQuestion(text)
	if err != nil {
		return
	}
	if data, err := d.Prove(nil, e, question, store); err == nil && len(data) <= maxAttached {
		h.Set(layout.ProofHeader, base64.StdEncoding.EncodeToString(data))
	}
}
