package deliver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	maxBusyPause = 8 * time.Second
	// An upload may stand still while the auditor writes a whole catalog, which takes
	// importTimeout, and slowestPerByte more for each byte of the change.
	importTimeout  = 5 * time.Minute
	slowestPerByte = time.Second / (256 << 10)
	// dripPerByte is the pace at which an auditor gives up on an upload. One that
	// takes it more slowly still is stalling.
	dripPerByte = layout.UploadPatience / layout.UploadStep
)

// AuditorClient reaches the auditors, at addresses that the archive itself chose.
var AuditorClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

var (
	errAhead    = errors.New("it holds a newer change")
	errWithheld = errors.New("nothing is sent until a quorum answers")
)

// A courier brings one auditor up to date.
type courier struct {
	url     string
	store   *catalog.Store
	genesis *mesh.Genesis
	places  *SendingPlaces // shared by the couriers of one delivery
	clocks  *clockPoll     // may be nil
}

func NewCourier(a *archive.Archive, url string) courier {
	return courier{strings.TrimSuffix(url, "/"), a.Store, a.Genesis, new(SendingPlaces), nil}
}

// deliver sends the changes up to a number. It returns nil if the auditor then has them all.
func (c courier) deliver(ctx context.Context, upTo uint64) error {
	held, err := c.newestHeld(ctx)
	if err == nil {
		err = c.vouch(ctx, held+1)
	}
	for ; held < upTo && err == nil; held++ {
		err = c.send(ctx, held+1, catalog.MaxChangeBytes+int64(catalog.HeaderSize))
	}
	if err == nil && held < c.store.Head().Seq {
		return errWithheld
	}
	return err
}

// compare returns nil if the auditor answers, and holds no change that we lack.
func (c courier) compare(ctx context.Context) error {
	head := c.store.Head()
	if held, err := c.newestHeld(ctx); err == nil && held == 0 {
		return c.Identify(ctx)
	} else if err != nil || held < head.Seq {
		return err
	}
	next, err := c.Header(ctx, head.Seq+1)
	if next == nil {
		return err
	}
	ours, _, err := c.store.Charter(head.Seq)
	if err == nil && Follows(next, head, ours) {
		err = fmt.Errorf("%w, number %d", errAhead, next.Seq)
	}
	return err
}

// Identify returns nil if the server has this mesh's genesis. That it lacks a change
// proves nothing, since any web server does.
func (c courier) Identify(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	data, err := remote.NewServer(c.url, AuditorClient).Get(ctx, layout.Genesis, mesh.MaxGenesisBytes)
	if err != nil {
		return fmt.Errorf("it serves no genesis: %w", err)
	}
	var g mesh.Genesis // its ID is enough, so its keys need no checking
	if wire.DecodeJSON(data, &g) != nil || g.Charter == nil || g.ID() != c.genesis.ID() {
		return errors.New("it is no auditor of this mesh")
	}
	return nil
}

// Follows reports whether h is the archive's own next change after last, whose
// charter is given. No auditor can make one up.
func Follows(h *catalog.Header, last mesh.CatalogRef, charter *mesh.Charter) bool {
	return h.Seq == last.Seq+1 && h.Prev == last.Root && charter.MaySign(h.Signer)
}

// newestHeld returns the last change that the auditor has.
func (c courier) newestHeld(ctx context.Context) (uint64, error) { return c.newest(ctx, c.Has) }

// newest searches for the last change that holds is true of. An auditor usually
// lacks only the newest, so the search starts there.
func (c courier) newest(ctx context.Context, holds func(context.Context, uint64) (bool, error)) (uint64, error) {
	low, high := uint64(0), c.store.Head().Seq
	for try := 0; low < high; try++ {
		seq := (low + high + 1) / 2
		if try < 2 {
			seq = high
		}
		switch has, err := holds(ctx, seq); {
		case err != nil:
			return 0, err
		case has:
			low = seq
		default:
			high = seq - 1
		}
	}
	return low, nil
}

// vouch prepares a new auditor for changes that were signed under an earlier
// key than the genesis's, by showing it the headers that link them to the
// genesis; see catalog.Store.Import.
func (c courier) vouch(ctx context.Context, from uint64) error {
	for ; from < c.genesis.Catalog.Seq; from++ {
		if h, err := c.store.Header(from); err != nil {
			return err
		} else if h.Signer != c.genesis.Charter.Archive {
			break
		}
	}
	for seq := c.genesis.Catalog.Seq; seq > from; seq-- {
		err := c.send(ctx, seq, int64(catalog.HeaderSize))
		if _, answered := errors.AsType[*transfer.Refusal](err); err != nil && !answered { // a header alone is always refused
			return err
		}
	}
	return nil
}

// Has reports whether the auditor holds a change. Holding a rival is an error.
func (c courier) Has(ctx context.Context, seq uint64) (bool, error) {
	theirs, err := c.Header(ctx, seq)
	if theirs == nil {
		return false, err
	}
	ours, err := c.store.Header(seq)
	if err == nil && ours.Ref() != theirs.Ref() {
		err = fmt.Errorf("%w: it holds another change %d; a folder was restored from a backup, or someone else has the archive's key", catalog.ErrConflict, seq)
	}
	return err == nil, err
}

// Header returns the auditor's header of a change, or nil if it has none.
func (c courier) Header(ctx context.Context, seq uint64) (*catalog.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+"/"+layout.Change(seq), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Range", fmt.Sprintf("bytes=0-%d", catalog.HeaderSize-1))
	resp, err := AuditorClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	c.clocks.note(c.url, resp.Header)
	if resp.StatusCode == http.StatusNotFound {
		return nil, nil
	}
	if err := statusError(resp); err != nil {
		return nil, err
	}
	h, err := catalog.ReadHeader(resp.Body)
	if err != nil {
		return nil, fmt.Errorf("its copy of change %d: %w", seq, err)
	}
	return h, nil
}

// send posts at most limit bytes of a change, waiting if the auditor is busy.
func (c courier) send(ctx context.Context, seq uint64, limit int64) error {
	for pause := time.Second / 4; ; pause *= 2 {
		err := c.post(ctx, seq, limit)
		if err == nil {
			return nil
		}
		if r, ok := errors.AsType[*transfer.Refusal](err); !ok || r.Status != http.StatusServiceUnavailable || pause > maxBusyPause {
			return sendError{fmt.Errorf("change %d: %w", seq, err)}
		}
		if !wait.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (c courier) post(ctx context.Context, seq uint64, limit int64) error {
	path, err := c.store.ChangeFile(seq)
	if err != nil {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size := min(info.Size(), limit)
	leave, err := c.places.Take(ctx, seq, size)
	if err != nil {
		return err
	}
	defer leave()
	began, sent := time.Now(), new(atomic.Int64)
	stall := importTimeout + time.Duration(size)*slowestPerByte
	ctx, cancel := context.WithTimeoutCause(ctx, stall+time.Duration(size)*dripPerByte, errors.New("the auditor took it too slowly"))
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watchdog := time.AfterFunc(stall, func() { giveUp(fmt.Errorf("the auditor took nothing for %v", stall)) })
	defer watchdog.Stop()
	body := func() io.Reader {
		return io.TeeReader(io.NewSectionReader(f, 0, size), transfer.OnWrite(func(n int) { sent.Add(int64(n)); watchdog.Reset(stall) }))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/"+layout.Changes, body())
	if err != nil {
		return err
	}
	req.ContentLength = size
	// A full auditor closes idle connections. With these two, net/http then sends the change again on a new one. The empty header is not sent.
	req.GetBody, req.Header["Idempotency-Key"] = func() (io.ReadCloser, error) { return io.NopCloser(body()), nil }, nil
	req.Header.Set("Content-Type", "application/octet-stream")
	resp, err := AuditorClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err = statusError(resp); err == nil && sent.Load() >= size { // an answer that comes sooner says nothing of the link
		c.places.Widen(seq, time.Since(began))
	}
	return err
}

func statusError(resp *http.Response) error {
	if resp.StatusCode/100 == 2 {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512)) // the status alone will do
	return &transfer.Refusal{Status: resp.StatusCode, Reason: strings.TrimSpace(string(reason))}
}

// A sendError is the failure of an upload, as opposed to a question.
type sendError struct{ error }

func (e sendError) Unwrap() error { return e.error }
