package publish

import (
	"encoding/base64"
	"errors"
	"hash/maphash"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/archive/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/publish/layout"
	"github.com/auditmesh/auditmesh/internal/publish/proof"
)

// recentProofs remembers small proofs, each in the place that its question
// hashes to, for when many clients ask about one item. It holds at most 4 MiB.
type recentProofs [1024]atomic.Pointer[recentProof]

const maxRecentBytes = 4 << 10

type recentProof struct {
	asked
	data []byte
}

type asked struct {
	files    uint64 // their serial
	question proof.Question
}

var recentSeed = maphash.MakeSeed()

func (r *recentProofs) get(key asked, build func(proof.Question) ([]byte, error)) ([]byte, error) {
	place := &r[maphash.Comparable(recentSeed, key)%uint64(len(r))]
	if old := place.Load(); old != nil && old.asked == key {
		return old.data, nil
	}
	data, err := build(key.question)
	if err == nil && len(data) <= maxRecentBytes {
		key.question.Name = strings.Clone(key.question.Name) // or it would keep the whole request
		place.Store(&recentProof{key, data})
	}
	return data, err
}

// serveProof answers the question in the request's query.
func (d *Dir) serveProof(w http.ResponseWriter, r *http.Request, e mesh.Epoch, store *catalog.Store) {
	question, err := proof.ParseQuestion(r.URL.RawQuery)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	switch data, err := d.prove(e, question, store); {
	case errors.Is(err, merkle.ErrTooLarge):
		refuse(w, http.StatusUnprocessableEntity, "the answer is too large for a proof; read the whole table")
	case err != nil:
		refuseFor(w, err)
	default:
		send(w, immutable, data)
	}
}

// maxAttached keeps an answer's headers within the 4 KiB that proxies allow.
const maxAttached = 2560

// attachProof adds a small proof to the headers of a head. If it cannot, the
// client asks for the proof in the usual way, and hears why.
func (d *Dir) attachProof(h http.Header, e mesh.Epoch, text string, store *catalog.Store) {
	question, err := proof.ParseQuestion(text)
	if err != nil {
		return
	}
	if data, err := d.prove(e, question, store); err == nil && len(data) <= maxAttached {
		h.Set(layout.ProofHeader, base64.StdEncoding.EncodeToString(data))
	}
}

func (d *Dir) prove(e mesh.Epoch, question proof.Question, store *catalog.Store) ([]byte, error) {
	files, err := d.open(e)
	if err != nil {
		return nil, err
	}
	return d.recent.get(asked{files.serial, question}, proof.Files{
		Table:   files.table,
		Inputs:  files.inputs,
		Catalog: func(ref mesh.CatalogRef) (catalog.Prover, error) { return store.At(ref.Seq) },
	}.Build)
}
