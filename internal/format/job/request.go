package job

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A job is a POST to Path under a provider's address. The request is in Header
// and the module is the body, so strangers are refused before it is read.
const (
	Path   = "/v1/jobs"
	Header = "Auditmesh-Job"
	// StderrHeader has the reply's Result.Stderr, in base64.
	StderrHeader = "Auditmesh-Stderr"
)

// ErrUnrunnable means that a provider blames the module, which is invalid or
// needs too much time, stack or memory. Another provider would fare the same.
var ErrUnrunnable = errors.New("the module gave no result")

// ErrTryAgain means that a provider was busy or its connection failed, either of which may pass.
var ErrTryAgain = errors.New("no result from the provider")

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
	w.Uint(version)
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
	r.Version(version)
	req := Request{Job: readJob(r, readProgram(r))}
	r.Fixed(req.Key[:])
	r.Fixed(req.Signature[:])
	return req, r.Close()
}

// Reply returns the body of a provider's answer: the result, signed.
func Reply(provider *keys.Secret, meshID mesh.Hash, j Job, result Result) []byte {
	rec := Sign(provider, meshID, j, result.Digest())
	var w wire.Writer
	w.Uint(version)
	w.Fixed(rec.ProviderSignature[:])
	result.write(&w)
	return w.Buf
}

// OpenReply decodes a reply to j and verifies the provider's signature.
func OpenReply(data []byte, meshID mesh.Hash, provider keys.SignKey, j Job) (Result, Record, error) {
	rec := Record{Job: j, Due: j.Epoch}
	r := wire.NewReader("job reply", data)
	r.Version(version)
	r.Fixed(rec.ProviderSignature[:])
	result := readResult(r, int(min(j.OutputBytes, math.MaxInt32)))
	if err := r.Close(); err != nil {
		return Result{}, Record{}, err
	}
	if rec.Result = result.Digest(); !rec.VerifyProvider(meshID, provider) {
		return Result{}, Record{}, errors.New("the job's result does not bear the provider's signature")
	}
	return result, rec, nil
}

// Caller submits a client's jobs.
type Caller struct {
	HTTP   *http.Client // from fetch.Fetcher.HTTPClient
	Mesh   mesh.Hash
	Secret *keys.Secret
}

// Submit runs j at the provider with the given address and key, and waits as
// long as ctx allows. The record still needs Countersign.
func (c Caller) Submit(ctx context.Context, url string, provider keys.SignKey, j Job, module []byte) (Result, Record, error) {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(module))
	if err != nil {
		return Result{}, Record{}, err
	}
	post.Header.Set(Header, NewRequest(c.Secret, c.Mesh, provider, j).Encode())
	if len(module) > 64<<10 {
		post.Header.Set("Expect", "100-continue") // hear a refusal before sending it
	}
	resp, err := c.HTTP.Do(post)
	if err != nil {
		return Result{}, Record{}, broken(ctx, err)
	}
	defer resp.Body.Close()
	const framing = 128
	body, err := io.ReadAll(io.LimitReader(resp.Body, int64(j.OutputBytes)+framing))
	if err != nil {
		return Result{}, Record{}, broken(ctx, fmt.Errorf("reading the job's result: %w", err))
	}
	if resp.StatusCode != http.StatusOK {
		return Result{}, Record{}, fmt.Errorf("%w (status %d): %.300q", refusal(resp.StatusCode), resp.StatusCode, bytes.TrimSpace(body))
	}
	result, rec, err := OpenReply(body, c.Mesh, provider, j)
	if stderr, garbled := base64.StdEncoding.DecodeString(resp.Header.Get(StderrHeader)); garbled == nil && result.Failed() && len(stderr) > 0 {
		result.Stderr = stderr[max(0, len(stderr)-MaxStderrBytes):]
	}
	return result, rec, err
}

// broken marks a connection's failure as one that may pass, unless the time is up.
func broken(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrTryAgain, err)
}

func refusal(status int) error {
	switch status {
	case http.StatusUnprocessableEntity:
		return ErrUnrunnable
	case http.StatusServiceUnavailable:
		return ErrTryAgain
	}
	return errors.New("provider refused the job")
}
