package publish

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// recentProofs remembers small proofs, each in the place that its question
// hashes to, for when many clients ask about one item. It holds at most 4 MiB.
type recentProofs [1024]struct {
	// last is the hash of the last question. A proof is kept only when its
	// question comes twice, so that rare ones leave no garbage.
	last atomic.Uint64
	kept atomic.Pointer[recentProof]
}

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

// get returns a proof that is kept, or else builds it in buf.
func (r *recentProofs) get(buf []byte, key asked, files proof.Files) ([]byte, error) {
	hash := maphash.Comparable(recentSeed, key)
	place := &r[hash%uint64(len(r))]
	again := place.last.Swap(hash) == hash
	if old := place.kept.Load(); old != nil && old.asked == key {
		return old.data, nil
	}
	data, err := files.Append(buf, key.question)
	if again && err == nil && len(data) <= maxRecentBytes {
		key.question.Name = strings.Clone(key.question.Name) // or it would keep the whole request
		place.kept.Store(&recentProof{key, bytes.Clone(data)})
	}
	return data, err
}

type proofBuffer [2 * maxRecentBytes]byte

var proofBuffers = sync.Pool{New: func() any { return new(proofBuffer) }}

// serveProof answers the question in the request's query.
func (d *Dir) serveProof(w http.ResponseWriter, r *http.Request, e mesh.Epoch, store *catalog.Store) {
	question, err := proof.ParseQuestion(r.URL.RawQuery)
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	buf := proofBuffers.Get().(*proofBuffer)
	defer proofBuffers.Put(buf)
	switch data, err := d.prove(buf[:0], e, question, store); {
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
	if data, err := d.prove(nil, e, question, store); err == nil && len(data) <= maxAttached {
		h.Set(layout.ProofHeader, base64.StdEncoding.EncodeToString(data))
	}
}

// prove returns a proof, which may be in buf, and must not be changed.
func (d *Dir) prove(buf []byte, e mesh.Epoch, question proof.Question, store *catalog.Store) (data []byte, err error) {
	fault := durable.ReadMapped(func() {
		var files *epochFiles
		if files, err = d.open(e); err != nil {
			return
		}
		data, err = d.recent.get(buf, asked{files.serial, question}, proof.Files{
			Table:   files.table,
			Inputs:  files.inputs,
			Catalog: func(ref mesh.CatalogRef) (catalog.Prover, error) { return store.At(ref.Seq) },
		})
	})
	return data, cmp.Or(fault, err)
}
