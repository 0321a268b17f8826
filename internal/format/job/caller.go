package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// smallModule is the size up to which a module goes with every request. Asking first would save nothing.
	smallModule = 1 << 10
	// largeModule is the size from which a client hears a refusal before it sends the module.
	largeModule = 64 << 10
	// maxRefusal is how much of a refusal's text is read.
	maxRefusal = 4 << 10
)

// TakenBefore begins a provider's refusal of a request that has reached it twice.
const TakenBefore = "this request was taken before"

// ErrUnrunnable means that a provider blames the module, which is invalid or
// needs too much time, stack or memory. Another provider would fare the same.
var ErrUnrunnable = errors.New("the module gave no result")

// ErrTryAgain means that a provider was busy or its connection failed, either of which may pass.
var ErrTryAgain = errors.New("no result from the provider")

// ErrBusy is the ErrTryAgain of a provider whose places are taken by other jobs.
var ErrBusy = fmt.Errorf("%w", ErrTryAgain)

// ErrNoPart is the ErrTryAgain of a provider that got a part of the job from no auditor.
var ErrNoPart = fmt.Errorf("%w", ErrTryAgain)

// NoPart begins that provider's refusal.
const NoPart = "no auditor serves a file of the job"

// Caller submits a client's jobs.
type Caller struct {
	HTTP   *http.Client // from fetch.Fetcher.HTTPClient
	Mesh   mesh.Hash
	Secret *keys.Secret
	// Permit, unless empty, lets the provider get the job's module and parts from auditors.
	Permit string
}

// Submit runs j at the provider with the given address and key, and waits as long as ctx allows.
// It sends the module only if the provider lacks it. The record still needs Countersign.
//
// The job's output goes to output as it arrives. If Submit fails, those bytes must not be used.
func (c Caller) Submit(ctx context.Context, url string, provider keys.SignKey, j Job, module []byte, output io.Writer) (Result, Record, error) {
	var sent []byte
	if len(module) <= smallModule {
		sent = module
	}
	resp, err := c.post(ctx, url, provider, j, sent)
	if err == nil && len(sent) < len(module) && (resp.StatusCode == StatusNoModule || resp.StatusCode == http.StatusBadRequest) {
		_ = refusal(resp, j) // frees the connection
		if resp.StatusCode == http.StatusBadRequest {
			// A daemon that keeps no modules answers so, after it has used up the nonce.
			j = j.On(j.Epoch, j.Provider, j.Input, j.InputSize, j.Args...)
		}
		resp, err = c.post(ctx, url, provider, j, module)
	}
	if err != nil {
		return Result{}, Record{}, broken(ctx, err)
	}
	if resp.StatusCode != http.StatusOK {
		return Result{}, Record{}, refusal(resp, j)
	}
	defer resp.Body.Close()
	result, rec, err := ReadReply(resp.Body, output, c.Mesh, provider, j)
	if errors.Is(err, errUnread) {
		err = broken(ctx, err)
	}
	result.readNotes(resp.Header)
	return result, rec, err
}

func (c Caller) post(ctx context.Context, url string, provider keys.SignKey, j Job, body []byte) (*http.Response, error) {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	post.Header.Set(Header, NewRequest(c.Secret, c.Mesh, provider, j).Encode())
	if c.Permit != "" {
		post.Header.Set(PermitHeader, c.Permit)
	}
	if len(body) > largeModule {
		post.Header.Set("Expect", "100-continue")
	}
	return c.HTTP.Do(post)
}

// broken marks a connection's failure as one that may pass, unless the time is up.
func broken(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrTryAgain, err)
}

// refusal reads and closes an answer that has no result, and returns it as an error.
func refusal(resp *http.Response, j Job) error {
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxRefusal)) // the status is enough
	kind := errors.New("provider refused the job")
	switch status := resp.StatusCode; {
	case status == http.StatusUnprocessableEntity:
		kind = ErrUnrunnable
	case status == http.StatusServiceUnavailable && bytes.HasPrefix(text, []byte("busy")):
		kind = ErrBusy
	case status == http.StatusServiceUnavailable && bytes.HasPrefix(text, []byte(NoPart)):
		kind = ErrNoPart
	case status == http.StatusServiceUnavailable:
		kind = ErrTryAgain
	case status == http.StatusConflict && bytes.HasPrefix(text, []byte(TakenBefore)):
		kind = ErrTryAgain // The request was repeated on another way, since the first one broke.
	case bytes.Contains(text, []byte(wire.RefusalOfVersion2)):
		return errors.New("its daemon is of an earlier release, and runs no jobs until its operator upgrades it")
	case status == http.StatusBadRequest && j.Features != 0:
		kind = errors.New("provider refused the job, and may be too old to give it a file")
	}
	var notes Result
	notes.readNotes(resp.Header)
	return WithStderr(fmt.Errorf("%w (status %d): %.300q", kind, resp.StatusCode, bytes.TrimSpace(text)), notes.Stderr)
}
