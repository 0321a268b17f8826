// Package inplace has both ends of the question which of its copies a daemon serves in place, from hashed files.
// Those take none of its capacity.
//
// The asker names the items, since whoever knows an item's ID can read it, and a daemon may have hashed
// files that no catalog lists. The question carries an upload permit, so only the archive and its clients can ask.
package inplace

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Path is where a daemon takes a question, by POST.
	Path = "/v1/in-place"
	// MaxItems bounds the items of a question, and MaxBytes its encoding.
	MaxItems = 1024
	MaxBytes = 32*MaxItems + 32

	version = 1
)

// A Question names some items. The nonce keeps an earlier answer from being replayed.
type Question struct {
	Nonce [16]byte
	Items []mesh.ItemID
}

// Encode returns the body of the request.
func (q Question) Encode() []byte {
	var w wire.Writer
	w.Uint(version)
	w.Fixed(q.Nonce[:])
	wire.WriteList(&w, q.Items, func(id mesh.ItemID, w *wire.Writer) { w.Fixed(id[:]) })
	return w.Buf
}

// Decode is the inverse of Question.Encode.
func Decode(body []byte) (q Question, _ error) {
	r := wire.NewReader("question on copies in place", body)
	r.Version(version)
	r.Fixed(q.Nonce[:])
	q.Items = wire.ReadList(r, MaxItems, func(r *wire.Reader) (id mesh.ItemID) {
		r.Fixed(id[:])
		return id
	})
	return q, r.Close()
}

// ID is the item that the question's permit names, with a size of 0. No upload can have it.
func (q Question) ID() mesh.ItemID { return mesh.ItemID(mesh.Sum("in-place question", q.Encode())) }

func (q Question) digest(bits []byte) mesh.Hash {
	id := q.ID()
	return mesh.Sum("in-place answer", id[:], bits)
}

// Answer returns a bit for each of the question's items, and the daemon's signature.
func (q Question) Answer(secret *keys.Secret, inPlace map[mesh.ItemID]bool) []byte {
	bits := make([]byte, (len(q.Items)+7)/8)
	for i, id := range q.Items {
		if inPlace[id] {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	signature := secret.Sign(q.digest(bits))
	return append(bits, signature[:]...)
}

// Open verifies an answer, and returns the items that it says are served in place.
func (q Question) Open(answer []byte, daemon keys.SignKey) (inPlace []mesh.ItemID, _ error) {
	end := (len(q.Items) + 7) / 8
	if len(answer) != end+len(keys.Signature{}) || !daemon.Verify(q.digest(answer[:end]), keys.Signature(answer[end:])) {
		return nil, errors.New("the answer lacks the provider's signature")
	}
	for i, id := range q.Items {
		if answer[i/8]>>(i%8)&1 == 1 {
			inPlace = append(inPlace, id)
		}
	}
	return inPlace, nil
}

// Ask returns those of up to MaxItems items that the daemon at a URL serves in place.
func Ask(ctx context.Context, asker upload.Uploader, url string, daemon keys.SignKey, items []mesh.ItemID) ([]mesh.ItemID, error) {
	q := Question{Items: slices.Clip(items)}
	_, _ = rand.Read(q.Nonce[:]) // it never fails
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(q.Encode()))
	if err != nil {
		return nil, err
	}
	request.Header.Set(upload.Header, asker.Permit(daemon, q.ID(), 0).Encode())
	response, err := asker.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, MaxItems))
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusMethodNotAllowed:
		return nil, fmt.Errorf("its daemon is of an earlier release, or a proxy does not pass POST %s", Path)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	return q.Open(answer, daemon)
}
