package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// uploadsTo sets a provider's uploads apart from its reads, which go by the bare URL: it may
// take uploads and serve nothing, or the reverse.
const uploadsTo = "to "

// errStalled means that an upload made no progress for too long.
var errStalled = errors.New("the upload stalled")

// starved reports whether a full line can explain an upload's failure: this side
// ran out of patience, or the other did, and said so or hung up.
func starved(err error) bool {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.status == http.StatusBadRequest || r.status == http.StatusRequestTimeout
	}
	return line.TimedOut(err) || slices.ContainsFunc([]error{errStalled, upload.ErrIncomplete, io.EOF, syscall.ECONNRESET, syscall.EPIPE},
		func(sign error) bool { return errors.Is(err, sign) })
}

// sendInTurn uploads over the line that all of the copier's transfers share, so that
// a provider is never blamed for an upload that the others starved.
func (c *copier) sendInTurn(ctx context.Context, source *source, to *catalog.Provider) error {
	return c.reader.line.Carry(ctx, uploadsTo+to.URL, starved, func() error { return c.send(ctx, source, to) })
}

// unpromising reports whether a task's bytes can come only from holders that have fallen
// silent. Such a task will probably spend a whole time limit, so it goes after the others.
func (c *copier) unpromising(t task) bool {
	answers := func(h catalog.Holder) bool {
		return !c.reader.line.Silent(c.reader.version.Providers()[h.Provider].URL)
	}
	return len(t.item.Holders) > 0 && len(c.files[t.item.ID]) == 0 && !slices.ContainsFunc(t.item.Holders, answers)
}

// deliverSingly sends again, one at a time, to the auditors whose uploads may have
// starved each other. It stops at a quorum, since the others fetch from those.
func (s *survey) deliverSingly(ctx context.Context, a *Archive, upTo uint64) {
	// If nobody even took an upload, the auditors are down and the line was not full.
	if !slices.ContainsFunc(s.errs, func(err error) bool { return errors.As(err, new(sendError)) && starved(err) }) {
		return
	}
	for i, target := range s.targets {
		if ctx.Err() == nil && !s.quorum(s.rosters[0]) && starved(s.errs[i]) {
			s.errs[i] = a.courier(target.URL).deliver(ctx, upTo)
		}
	}
}
