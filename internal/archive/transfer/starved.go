package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// AskTimeout bounds a small request to an auditor or a provider.
const AskTimeout = 10 * time.Second

// A Refusal is an auditor's answer other than success.
type Refusal struct {
	Status int
	Reason string
}

func (r *Refusal) Error() string { return fmt.Sprintf("status %d: %s", r.Status, r.Reason) }

// UploadsTo sets a provider's uploads apart from its reads, which go by the bare URL: it may
// take uploads and serve nothing, or the reverse.
const UploadsTo = "to "

// ErrStalled means that an upload made no progress for too long.
var ErrStalled = errors.New("the upload stalled")

// Starved reports whether a full line can explain an upload's failure: this side
// ran out of patience, or the other did, and said so or hung up.
func Starved(err error) bool {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status == http.StatusBadRequest || r.Status == http.StatusRequestTimeout
	}
	return line.TimedOut(err) || oserr.Is(err, syscall.ECONNRESET, syscall.EPIPE) ||
		slices.ContainsFunc([]error{ErrStalled, upload.ErrIncomplete, io.EOF}, func(sign error) bool { return errors.Is(err, sign) })
}

// Silence returns the timeout of a provider that neither answers nor refuses the least of requests.
func Silence(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, AskTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return nil // a transfer will report it
	}
	resp, err := client.Do(req)
	if err == nil {
		resp.Body.Close()
	} else if line.TimedOut(err) {
		return err
	}
	return nil
}
