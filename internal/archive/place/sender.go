package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A Sender chooses providers and uploads to them, for a caller that makes its own bytes and signs its own changes,
// as those who write shards do. It knows the providers that there were when it was made, and gives up on any that keep failing.
// It is safe for concurrent use, and only FollowNews uses the archive's handle again.
type Sender struct{ c *copier }

// NewSender reads the newest version and verdict. Unless it is a dry run, the archive's key must be loaded.
func NewSender(ctx context.Context, a *archive.Archive, how transfer.Copying) (*Sender, error) {
	c := newCopier(a, how)
	if err := c.refresh(ctx); err != nil {
		return nil, err
	}
	c.probeIdle(ctx)
	return &Sender{c}, nil
}

// Watch looks out for providers that hang, until stop returns. See UnlessSilent.
func (s *Sender) Watch(ctx context.Context) (stop func()) { return s.c.watchSilence(ctx) }

// FollowNews makes it choose last the providers that have failed or been suspended since it was made.
// Call it about once a second, from the goroutine that uses the archive's handle. It asks auditors only now and then.
func (s *Sender) FollowNews() { s.c.followNews(newsEvery) }

// UnlessSilent runs the upload of a shard. It ends that with ErrSilent if Watch finds the provider
// silent, and another provider can take the shard. other asks for that one, and is called from another goroutine.
func (s *Sender) UnlessSilent(ctx context.Context, to mesh.ProviderID, other func() plan.ShardRequest, upload func(context.Context) error) error {
	return s.c.unlessSilent(ctx, to, func() bool {
		r := other()
		return s.c.pool.hasOther(plan.Request{Size: r.Size, Barred: append(r.Barred, to), AllowNewcomer: true, Shard: &r})
	}, upload)
}

// Health returns the verdict that the providers were judged by.
func (s *Sender) Health() *health.Health { return s.c.health.Load() }

// Reader returns a reader of that version, whose transfers share the archive's line with the uploads.
func (s *Sender) Reader() *transfer.Reader { return s.c.reader }

// Offers returns all providers by ID, as the chooser first saw them. Callers must not modify them.
func (s *Sender) Offers() []plan.Provider { return s.c.pool.offers }

// WithChooser lends the chooser to use, which must not keep it.
func (s *Sender) WithChooser(use func(*plan.Chooser)) {
	p := s.c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	use(p.chooser)
}

// Homes counts the homes that take shards.
func (s *Sender) Homes() int { return s.c.pool.openHomes }

// ReserveShardAt takes a shard's size off one provider's room. It reports false unless that provider may have a shard beside some others.
func (s *Sender) ReserveShardAt(id mesh.ProviderID, size uint64, others []mesh.ProviderID) bool {
	p := s.c.pool
	return int(id) < len(p.offers) && p.offers[id].Open && !p.struckOut(id) && !p.homes.Shares(id, others) && p.reserveAt(id, size)
}

// Blame holds a failure against a provider, as that of an upload is.
func (s *Sender) Blame(ctx context.Context, id mesh.ProviderID, failure error) {
	s.c.pool.judge(ctx, id, failure)
}

// GiveBack returns the room that was reserved for an upload which is not used. why is its error, if it had one.
func (s *Sender) GiveBack(to mesh.ProviderID, size uint64, why error) { s.c.pool.cancel(to, size, why) }

// StruckOut returns the providers that it has given up on.
func (s *Sender) StruckOut() archive.Listing[archive.Problem] {
	p := s.c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.struck
}

// Send uploads an item to a provider, and returns nil once that has confirmed it. It waits for a busy one, as long
// as transfer.Copying.Busy allows. open gives the bytes from their start, once for each try.
func (s *Sender) Send(ctx context.Context, to mesh.ProviderID, id mesh.ItemID, size uint64, open func() io.Reader) error {
	return s.sendPatiently(ctx, to, parcel{id: id, size: size, open: func(context.Context) io.ReadCloser { return io.NopCloser(open()) }})
}

func (s *Sender) sendPatiently(ctx context.Context, to mesh.ProviderID, p parcel) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		if err := s.try(ctx, to, p); !errors.Is(err, upload.ErrBusy) || s.c.pool.struckOut(to) || !wait.For(ctx, pause) {
			return err
		}
	}
}

func (s *Sender) try(ctx context.Context, id mesh.ProviderID, p parcel) error {
	c, to := s.c, s.c.provider(id)
	leave, err := c.enter(ctx, id, c.tasks.turns.at(id).uploads, class{})
	if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	defer leave()
	err = c.sendByAnyWay(ctx, p, to)
	c.pool.judge(ctx, id, err)
	return err
}

// Signing takes the folder, calls sign, and lets the folder go. Even once the command
// is interrupted it waits for another to finish its change, so that uploads are not wasted.
func Signing(a *archive.Archive, sign func() error) error {
	usual, limit := a.Wait, time.Time{}
	a.Wait = func() bool { // it keeps its place in the queue
		if limit.IsZero() && usual() {
			return true
		}
		limit = cmp.Or(limit, time.Now().Add(signPatience))
		time.Sleep(signRetry)
		return time.Now().Before(limit)
	}
	err := a.Begin()
	if a.Wait = usual; err == nil {
		err = sign()
	}
	return errors.Join(err, a.Close())
}

// HomesOf returns the homes of the providers in the archive's version.
func HomesOf(a *archive.Archive) (health.Homes, error) {
	m, err := readMembers(a)
	return m.homes(a.Version.Providers()), err
}

// Staying returns a test of whether a provider may be listed for new bytes, by the archive's version: it is in service, has not asked to leave, and is no convict.
func Staying(a *archive.Archive) (func(mesh.ProviderID) bool, error) {
	m, err := readMembers(a)
	providers := a.Version.Providers()
	return func(p mesh.ProviderID) bool { return int(p) < len(providers) && m.takes(&providers[p]) }, err
}
