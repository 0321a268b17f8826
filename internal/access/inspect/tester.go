// Package inspect runs single tests of what a challenge cannot show: that a provider keeps its bytes, and serves
// downloads to anyone. Each test says what it saw. Whom to test, and what follows, is for the caller to decide.
// docs/reference/provider-protocol.md, "Inspections", is the specification.
package inspect

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Tester runs tests. It keeps no state, and is safe for concurrent use.
//
// It cannot tell when its own network is down. The caller must know that, and disregard the failures of that time.
type Tester struct {
	Mesh mesh.Hash
	// Secret is a key that the charter lets inspect.
	Secret  *keys.Secret
	Fetcher *fetch.Fetcher
	// Charter, unless nil, has the other keys whose pauses excuse a provider.
	Charter *mesh.Charter
	// Answer is the charter's time to answer, which is the unit of all times here.
	Answer time.Duration
}

// Copy is one item at one provider.
type Copy struct {
	At   fetch.Source
	Item mesh.ItemID
	Size uint64
	// Shard says that the item is part of a stripe. Clients download those in requests of another shape.
	Shard bool
}

// Result is what one test saw of one provider.
type Result struct {
	Outcome inspection.Outcome
	// Awake says that it served the tester something, in the test or in a short read next to it.
	Awake bool
	// Asked and Served count chunks in a pause, blocks in a keyed hash, and bytes in a long read.
	Asked, Served uint64
	Took          time.Duration
	// Skipped says that a slow subject of a pause failed a chunk twice, and served a later one. A disk seldom does that,
	// and a borrower does that keeps some chunks and stalls once it has served one.
	Skipped bool
	// Stalled says that a slow subject served nothing for longer than a challenge may take, up to the pause's end. A slow
	// disk keeps serving, and a borrower does this that stalls at the first chunk that it lacks.
	Stalled bool
	// Ordered counts the holders that were sent an order to pause, and Forbidden those that refused it as invalid.
	Ordered, Forbidden int
	// Detail is for people. It may quote the provider or the witness.
	Detail string
}

// as returns the result with an outcome.
func (r Result) as(outcome inspection.Outcome, format string, args ...any) Result {
	r.Outcome, r.Detail = outcome, fmt.Sprintf("%.400s", fmt.Sprintf(format, args...))
	return r
}

// Limits asks a daemon what limits its operator has put on downloads.
func (t *Tester) Limits(ctx context.Context, at fetch.Source) (limits inspection.Limits, err error) {
	client := t.client()
	defer client.close()
	answer, err := client.call(ctx, http.MethodGet, at, inspection.LimitsPath, nil)
	if err != nil {
		return limits, err
	}
	return limits, json.Unmarshal(answer.body, &limits)
}

// newOrder returns an order that has yet to be signed.
func newOrder(kind inspection.Kind, c Copy, offset, length uint64, lasts time.Duration) *inspection.Order {
	o := &inspection.Order{Kind: kind, Item: c.Item, Size: c.Size, Offset: offset, Length: length, Issued: time.Now(), Lasts: lasts}
	_, _ = rand.Read(o.Nonce[:]) // it never fails
	return o
}

// draw returns a number below n that nobody can foresee.
func draw(n uint64) uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return binary.LittleEndian.Uint64(b[:]) % n
}

// drawChunk returns a range that a challenge could ask for.
func drawChunk(size uint64) content.Range {
	offset := draw(size) / content.ChunkSize * content.ChunkSize
	return content.Range{Offset: offset, Length: min(content.ChunkSize, size-offset)}
}

func read(ctx context.Context, f *fetch.Fetcher, c Copy, r content.Range) ([]byte, error) {
	data, _, err := f.Challenge(ctx, c.At, c.Item, c.Size, r.Offset, r.Length)
	return data, err
}

// control reads a random chunk as an auditor would. If that fails or takes half of the time to answer, another may pass in the rest.
func (t *Tester) control(ctx context.Context, f *fetch.Fetcher, c Copy) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	end, ended := time.Now().Add(t.Answer), make(chan error, 2)
	ask := func() {
		_, err := read(ctx, f.Within(time.Until(end)), c, drawChunk(c.Size))
		ended <- err
	}
	go ask()
	select {
	case err := <-ended:
		if err == nil {
			return nil
		}
		ended <- err
	case <-time.After(t.Answer / 2):
	}
	go ask()
	first := <-ended
	if first == nil || <-ended == nil {
		return nil
	}
	return first
}

// ownTrouble reports whether a read failed for a reason that no provider can cause.
func ownTrouble(err error) bool { return fetch.OutcomeOf(err) == mesh.NotAsked }

// saysMissing reports whether a provider answered that it lacks the bytes, or with others.
func saysMissing(err error) bool {
	return fetch.OutcomeOf(err) == mesh.BadData || errors.Is(err, fetch.ErrUnnamedMissing) || errors.Is(err, content.ErrNoStore)
}

// pausedByUs reports whether one of the orders is that of another of the archive's tests, which may still pause the copy.
func (t *Tester) pausedByUs(c Copy, orders ...string) bool {
	return slices.ContainsFunc(orders, func(text string) bool {
		o, err := inspection.ParseText(text)
		ours := err == nil && (o.Key == t.Secret.Public().Sign || t.Charter != nil && t.Charter.Allows(o.Key, mesh.MayInspect))
		return ours && o.Excuses(c.Item, time.Now(), t.Answer) && o.SignedFor(t.Mesh, c.At.Key)
	})
}

// voids reports whether a failed read says nothing of its provider.
func (t *Tester) voids(c Copy, err error) bool {
	paused, ok := errors.AsType[*fetch.Paused](err)
	return ownTrouble(err) || ok && t.pausedByUs(c, paused.Orders...)
}

// explain tells a provider that failed a test from one that is away, by a short read of the same copy.
func (t *Tester) explain(ctx context.Context, c Copy, r Result) Result {
	err := t.control(ctx, t.Fetcher, c)
	r.Awake = err == nil || r.Served > 0
	switch {
	case err == nil && r.Outcome == inspection.Missing:
		r.Outcome = inspection.Holes
	case ctx.Err() != nil || ownTrouble(err):
		return r.as(inspection.Void, "%v", err)
	case err == nil || r.Outcome != inspection.Refused:
	case saysMissing(err):
		r.Outcome = inspection.Missing
	case r.Awake:
		r.Outcome = inspection.WentDark
	default:
		r.Outcome = inspection.Absent
	}
	return r
}
