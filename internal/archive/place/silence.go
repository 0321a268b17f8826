package place

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A daemon that hangs with its port open refuses nothing, so an upload to it would last for the whole stall limit.
// The pool therefore calls a provider whose uploads have gone quiet. One that does not answer is chosen
// last from then on, and its uploads go to other providers. If there is no other, they wait as before.

// callsAhead is how many of the providers that are to be chosen next are called, once one has been found silent.
const callsAhead = 512

const (
	// recallAfter is how long the result of a call is trusted, unless an upload goes quiet.
	recallAfter = time.Minute
	// A Sender asks for the verdict and the bulletin every newsEvery, and every urgentNewsEvery while it avoids a provider.
	newsEvery       = time.Minute
	urgentNewsEvery = 10 * time.Second
)

var (
	// ErrSilent means that an upload was ended, since its provider does not answer and another can take it.
	ErrSilent = errors.New("it does not answer")
	// ErrSlow is the reason to give back an upload that is far slower than the others. Its provider is then chosen last.
	ErrSlow = errors.New("its upload is far slower than the others")
)

// A doubt is a set of reasons to choose a provider last.
type doubt uint8

const (
	// doubtSilent means that it has not answered a call, on a line that carried other answers.
	doubtSilent doubt = 1 << iota
	// doubtLate means that it has not answered a call yet.
	doubtLate
	doubtSlow
	// doubtUnfit means that a later verdict has failed it, or that a bulletin suspends it.
	doubtUnfit
)

// A watchedUpload is one that may be given to another provider.
type watchedUpload struct {
	to        mesh.ProviderID
	began     time.Time
	elsewhere func() bool
	cancel    context.CancelCauseFunc
}

// quietAfter returns how long a provider's uploads may make no progress before it is called.
func (p *pool) quietAfter() time.Duration { return p.callTime / 5 }

// setDoubt adds or removes some reasons. The caller holds the lock.
func (p *pool) setDoubt(id mesh.ProviderID, reasons doubt, holds bool) {
	now := p.doubts[id] &^ reasons
	if holds {
		now |= reasons
	}
	if now == 0 {
		delete(p.doubts, id)
	} else {
		p.doubts[id] = now
	}
	p.chooser.SetAvoided(id, now != 0)
}

func (p *pool) noteDoubt(id mesh.ProviderID, reasons doubt, holds bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setDoubt(id, reasons, holds)
}

// noteProgress records that an upload to a provider has moved.
func (p *pool) noteProgress(id mesh.ProviderID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recordOf(id).moved = time.Now()
}

// hasOther reports whether a provider that is not in doubt could take a copy. It reserves nothing.
func (p *pool) hasOther(r plan.Request) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	id, found := p.chooser.Choose(r)
	if found {
		p.chooser.GiveBack(id, r.Size)
	}
	return found && p.doubts[id] == 0
}

// unlessSilent runs an upload. It ends that with ErrSilent once the provider is found silent, if elsewhere reports that another can take it.
// elsewhere is nil if no other may. It is called from another goroutine.
func (c *copier) unlessSilent(ctx context.Context, to mesh.ProviderID, elsewhere func() bool, upload func(context.Context) error) error {
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p, u := c.pool, &watchedUpload{to, time.Now(), elsewhere, cancel}
	p.mu.Lock()
	p.watched[u] = struct{}{}
	p.mu.Unlock()
	err := upload(watched)
	p.mu.Lock()
	delete(p.watched, u)
	p.mu.Unlock()
	if err != nil && ctx.Err() == nil && watched.Err() != nil {
		return fmt.Errorf("provider %q: %w", c.provider(to).Name, ErrSilent)
	}
	return err
}

// watchSilence calls the providers of quiet uploads, and ends the uploads to silent ones, until stop returns.
func (c *copier) watchSilence(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		for wait.For(ctx, c.pool.quietAfter()/4) {
			c.callRoll(ctx)
		}
	})
	loops.Go(func() {
		for wait.For(ctx, c.pool.quietAfter()/4) {
			for _, u := range c.pool.stranded() {
				if u.elsewhere != nil && u.elsewhere() {
					u.cancel(ErrSilent)
				}
			}
		}
	})
	return func() { cancel(); loops.Wait() }
}

// isQuiet reports whether neither an upload nor any other to its provider has moved lately. The caller holds the lock.
func (p *pool) isQuiet(u *watchedUpload) bool {
	return min(time.Since(u.began), time.Since(p.recordOf(u.to).moved)) >= p.quietAfter()
}

// stranded returns the quiet uploads to silent providers.
func (p *pool) stranded() (uploads []*watchedUpload) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for u := range p.watched {
		if p.doubts[u.to]&doubtSilent != 0 && p.isQuiet(u) {
			uploads = append(uploads, u)
		}
	}
	return uploads
}

// toCall returns the providers that are due for a call, and some that are likely to answer.
// Providers often hang together, so it reports whether any is silent, and then includes those that are next to be chosen.
func (p *pool) toCall() (due, answering []mesh.ProviderID, anySilent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	add := func(id mesh.ProviderID, after time.Duration) {
		if r := p.recordOf(id); !r.out && time.Since(r.called) >= after {
			due, r.called = append(due, id), time.Now()
		}
	}
	for u := range p.watched {
		if p.isQuiet(u) && p.doubts[u.to]&doubtSilent == 0 {
			add(u.to, p.callTime)
		}
	}
	for id, r := range p.records {
		if anySilent = anySilent || p.doubts[id]&doubtSilent != 0; r.strikes > 0 || p.doubts[id]&(doubtSilent|doubtLate) != 0 {
			add(id, recallAfter)
		}
	}
	if anySilent {
		for _, id := range p.chooser.Upcoming(callsAhead) {
			add(id, recallAfter)
		}
	}
	if len(due) == 0 {
		return nil, nil, anySilent
	}
	answering = slices.DeleteFunc(slices.Collect(maps.Keys(p.records)), func(id mesh.ProviderID) bool { return p.records[id].answered.IsZero() || p.doubts[id] != 0 })
	slices.SortFunc(answering, func(x, y mesh.ProviderID) int { return p.records[y].answered.Compare(p.records[x].answered) })
	return due, append(answering, p.chooser.Upcoming(callsAhead)...), anySilent
}

// callRoll calls the providers that are due, and notes which are silent.
func (c *copier) callRoll(ctx context.Context) {
	p := c.pool
	due, answering, anySilent := p.toCall()
	if len(due) == 0 {
		return
	}
	called := c.byURL(due)
	mute := func(ctx context.Context, url string) bool {
		note := func(reasons doubt, holds bool) {
			for _, id := range called[url] {
				p.noteDoubt(id, reasons, holds)
			}
		}
		var late sync.WaitGroup
		pending, ended := context.WithCancel(ctx)
		late.Go(func() {
			if anySilent && wait.For(pending, p.quietAfter()) {
				note(doubtLate, true)
			}
		})
		silent := c.isMute(ctx, url, p.callTime)
		ended()
		late.Wait()
		if !silent && ctx.Err() == nil {
			note(doubtSilent|doubtLate, false)
			c.Silent.Forget(url)
		}
		return silent
	}
	var witnesses []string
	for _, id := range answering {
		witnesses = append(witnesses, c.provider(id).URL)
	}
	for _, url := range line.Absent(ctx, slices.Collect(maps.Keys(called)), witnesses, mute) {
		c.Silent.Note(url)
		for _, id := range called[url] {
			p.noteDoubt(id, doubtSilent, true)
		}
	}
}

// isMute reports whether a provider neither answers nor refuses a call.
func (c *copier) isMute(ctx context.Context, url string, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return transfer.Silence(ctx, c.uploader.HTTP, url) != nil
}

func (c *copier) byURL(providers []mesh.ProviderID) map[string][]mesh.ProviderID {
	at := map[string][]mesh.ProviderID{}
	for _, id := range providers {
		url := c.provider(id).URL
		at[url] = append(at[url], id)
	}
	return at
}

// followNews asks for the newest verdict and bulletin if they are due, and chooses last the providers that they speak against.
// Auditors find the silent ones of a large mesh sooner than calls do. It uses the archive's handle.
func (c *copier) followNews(usually time.Duration) {
	p := c.pool
	p.mu.Lock()
	if len(p.doubts) > 0 {
		usually = urgentNewsEvery
	}
	p.mu.Unlock()
	if c.DryRun || p.insist || c.archive.Now().Sub(c.asked) < usually {
		return
	}
	h := Newest(c.archive, c.Copying)
	c.asked = c.archive.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, offer := range p.offers {
		p.setDoubt(mesh.ProviderID(id), doubtUnfit, offer.Open && !h.TakesCopies(mesh.ProviderID(id)))
	}
}
