package remote

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// All walks of a pool together hold at most mostAhead charters that no verified head has named yet, each of at most
// aheadBytes, since a liar can make up any number. The charter of 300 auditors takes 85 kB.
const mostAhead, aheadBytes = 64, 256 << 10

// A walkSource is a source for one walk. A walk learns of the handovers one at a time, newest first, and needs
// their charters only when it has the oldest. So this fetches each charter as soon as a handover names it.
type walkSource struct {
	source
	pool  *Pool
	ahead map[mesh.Hash]*charterAhead
}

type charterAhead struct {
	done    chan struct{}
	data    []byte
	err     error
	release func() // of its place in the pool
}

// walkSource returns a source that holds what it has fetched ahead until ctx ends.
func (p *Pool) walkSource(ctx context.Context, s Server) walkSource {
	return walkSource{source{ctx, s}, p, map[mesh.Hash]*charterAhead{}}
}

func (w walkSource) Head(e mesh.Epoch) ([]byte, error) {
	data, err := w.source.Head(e)
	if err != nil {
		return nil, err
	}
	if head, err := verdict.DecodeHead(data); err == nil {
		w.fetchAhead(head.Next.Charter)
		w.fetchAhead(head.Terms.Charter)
	}
	return data, nil
}

func (w walkSource) fetchAhead(hash mesh.Hash) {
	if w.ahead[hash] != nil || w.pool.Remembered(hash) != nil {
		return
	}
	if w.pool.ahead.Add(1) > mostAhead {
		w.pool.ahead.Add(-1)
		return
	}
	free := func() { w.pool.ahead.Add(-1) }
	stop := context.AfterFunc(w.ctx, free)
	a := &charterAhead{done: make(chan struct{}), release: func() {
		if stop() {
			free()
		}
	}}
	w.ahead[hash] = a
	go func() {
		defer close(a.done)
		a.data, a.err = w.Get(w.ctx, layout.Charter(hash), aheadBytes)
	}()
}

func (w walkSource) Charter(hash mesh.Hash) ([]byte, error) {
	if a := w.ahead[hash]; a != nil {
		delete(w.ahead, hash)
		defer a.release()
		if <-a.done; a.err == nil || errors.Is(a.err, errStalled) { // a server gets no second patience
			return a.data, a.err
		}
	}
	return w.source.Charter(hash)
}
