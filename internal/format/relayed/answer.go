package relayed

import (
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// ReadHeader has a random text that is the same in all tries of one read.
	ReadHeader = "Auditmesh-Read"
	// CallHeader has a random text, and asks the daemon to sign its answer.
	CallHeader = "Auditmesh-Call"
	// AnswerHeader has the daemon's signature on an Answer, in hex.
	AnswerHeader = "Auditmesh-Answer"
	// MaxAnswer is the longest body that a daemon signs.
	MaxAnswer = 256 << 10
	// HealthPath is the route at which a daemon shows that it is there.
	HealthPath = "/healthz"
)

// ShortBytes is the most that a short request reads or sends. It covers every challenge.
const ShortBytes = batch.MaxChunks * batch.ChunkBytes

// IsShort reports whether a read is no longer than a challenge.
func IsShort(r content.Range) bool { return !r.Grouped && r.Length <= ShortBytes }

// Answer is a request and the daemon's answer to it, as far as a relay must not change them.
// Without the signature, a relay could drop an upload and report it as stored.
type Answer struct {
	Method string
	// Path follows the provider's URL.
	Path, Query   string
	RequestHeader http.Header
	// RequestLength is the request's Content-Length, and RequestBody the SHA-256 of as much of the body as the daemon has read.
	RequestLength int64
	RequestBody   mesh.Hash

	Status int
	Header http.Header
	// Body is empty if it ProvesItself.
	Body []byte
}

// ProvesItself reports whether the body is a slice or a job's reply. Those can be
// large and have their own proof, so the signature leaves them out.
func (a *Answer) ProvesItself() bool {
	return a.Status == http.StatusOK && (a.Path == job.Path || strings.HasPrefix(a.Path, content.SlicePrefix))
}

// Sign adds the AnswerHeader.
func (a *Answer) Sign(secret *keys.Secret) {
	signature := secret.Sign(a.digest())
	a.Header.Set(AnswerHeader, hex.EncodeToString(signature[:]))
}

// SignedBy reports whether the AnswerHeader has key's signature.
func (a *Answer) SignedBy(key keys.SignKey) bool {
	var signature keys.Signature
	return signature.UnmarshalText([]byte(a.Header.Get(AnswerHeader))) == nil && key.Authenticates(a.digest(), signature)
}

func (a *Answer) digest() mesh.Hash {
	var w wire.Writer
	w.Text(a.Method)
	w.Text(a.Path)
	w.Text(a.Query)
	writeOwnHeaders(&w, a.RequestHeader)
	w.Uint(uint64(max(a.RequestLength, 0)))
	w.Fixed(a.RequestBody[:])
	w.Uint(uint64(a.Status))
	writeOwnHeaders(&w, a.Header)
	w.Fixed(a.Body)
	return mesh.Sum("relayed answer", w.Buf)
}

// writeOwnHeaders writes a sorted list of the headers that auditmesh defines, without the signature.
func writeOwnHeaders(w *wire.Writer, header http.Header) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(header)), func(name string) bool {
		return !strings.HasPrefix(name, "Auditmesh-") || name == AnswerHeader
	})
	w.Uint(uint64(len(names)))
	for _, name := range names {
		w.Text(name)
		w.Text(strings.Join(header[name], "\n"))
	}
}
