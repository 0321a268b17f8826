package job

import (
	"encoding/base64"
	"fmt"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A job is a POST to Path under a provider's address. The request is in Header
// and the module is the body, so strangers are refused before it is read. A request
// with no body gets StatusNoModule unless the provider has the module.
const (
	Path   = "/v1/jobs"
	Header = "Auditmesh-Job"
	// StderrHeader has the reply's Result.Stderr, in base64.
	StderrHeader = "Auditmesh-Stderr"
	// ReasonHeader has the reply's Result.Reason, in base64.
	ReasonHeader = "Auditmesh-Reason"
	// StatusNoModule asks for the same request again, with the module.
	StatusNoModule = http.StatusPreconditionRequired
)

// Request is a client's signed order to one provider.
type Request struct {
	Job
	Key       keys.SignKey
	Signature keys.Signature
}

// NewRequest signs j for the provider with the given key. No other accepts it.
func NewRequest(client *keys.Secret, meshID mesh.Hash, provider keys.SignKey, j Job) Request {
	req := Request{Job: j, Key: client.Public().Sign}
	req.Signature = client.Sign(req.digest(meshID, provider))
	return req
}

func (req Request) digest(meshID mesh.Hash, provider keys.SignKey) mesh.Hash {
	id := req.ID()
	return mesh.Sum("job request", meshID[:], provider[:], id[:])
}

// Verify reports whether req.Key signed the request for this mesh and provider.
// Whether that key is authorized is the caller's question.
func (req Request) Verify(meshID mesh.Hash, provider keys.SignKey) bool {
	return Tag(req.Key) == req.Client && req.Key.Verify(req.digest(meshID, provider), req.Signature)
}

// Encode returns the value of Header.
func (req Request) Encode() string {
	var w wire.Writer
	w.Uint(req.version())
	req.Program.write(&w)
	req.write(&w)
	w.Fixed(req.Key[:])
	w.Fixed(req.Signature[:])
	return base64.StdEncoding.EncodeToString(w.Buf)
}

// DecodeRequest is the inverse of Encode.
func DecodeRequest(header string) (Request, error) {
	data, err := base64.StdEncoding.DecodeString(header)
	if err != nil {
		return Request{}, fmt.Errorf("job request: %w", err)
	}
	r := wire.NewReader("job request", data)
	req := Request{Job: readJob(r, readProgram(r, readVersion(r)))}
	r.Fixed(req.Key[:])
	r.Fixed(req.Signature[:])
	return req, r.Close()
}
