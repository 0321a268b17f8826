package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxEntryBytes is the most that one entry adds to a bulletin's file.
const maxEntryBytes = bulletin.MaxBytes / bulletin.MaxEntries

// listPatience is how long the list of a certified bulletin may take, while an older bulletin is at hand.
// It bounds the delay that a liar causes by offering a head that nobody else has yet, and holding back its list.
const listPatience = 2200 * time.Millisecond

var errOlderBulletin = fmt.Errorf("%w: a newer bulletin has been seen", ErrStale)

// Bulletins finds the newest bulletin of a mesh. It is safe for concurrent use.
type Bulletins struct {
	// Record, if set, is given each bulletin that is fetched whole. Recorded returns the last, or nil if that is below floor.
	Record   func(*bulletin.Bulletin)
	Recorded func(floor bulletin.Serial) *bulletin.Bulletin

	pool   *Pool
	offers offers
	turn   chan struct{} // has room for one caller that fetches
	// walking has room for one route that is followed through changes of charter.
	walking chan struct{}

	mu     sync.Mutex
	kept   *bulletin.Bulletin // the newest that was fetched whole
	proved bool               // a proof has been fetched
}

// NewBulletins returns a reader of the bulletins on a pool's servers. It makes no request.
func NewBulletins(p *Pool) *Bulletins {
	return &Bulletins{
		pool: p, turn: make(chan struct{}, 1), walking: make(chan struct{}, 1),
		offers: offers{pool: p, flying: map[Server]context.CancelFunc{}, received: map[Server]offer{}},
	}
}

// Prefetch begins the requests that Whole and About wait for. It needs no verdict, and does not block.
func (b *Bulletins) Prefetch() { b.offers.refresh(plainDraw) }

// PrefetchBesideSearch is Prefetch for a caller that is searching for the latest verdict too, and asks for no route.
func (b *Bulletins) PrefetchBesideSearch() {
	b.offers.refresh(draw{size: searchDraw.size, enough: searchDraw.enough})
}

// Recent reports whether the servers were asked so lately that no call need wait for them.
func (b *Bulletins) Recent() bool {
	b.offers.mu.Lock()
	defer b.offers.mu.Unlock()
	last := b.offers.round
	return last != nil && b.pool.Now().Sub(last.began).Abs() < roundLifetime
}

// Cancel ends the requests that run in the background. The reader remains usable.
func (b *Bulletins) Cancel() { b.offers.cancel() }

// Whole returns the newest bulletin that a trusted verdict's rosters signed. It is no older than floor, and may be stale.
func (b *Bulletins) Whole(ctx context.Context, trusted *verdict.Header, floor bulletin.Serial) (*bulletin.Bulletin, error) {
	got, err := b.find(ctx, bulletinSearch{pool: b.pool, trusted: trusted, floor: floor})
	return got.whole, err
}

// About is Whole for a caller that wants the news on a few providers. The first call
// fetches at most a proof. A caller that comes again is better served by the whole list.
// With no providers, it gives every entry.
func (b *Bulletins) About(ctx context.Context, trusted *verdict.Header, floor bulletin.Serial, providers []mesh.ProviderID) (*bulletin.Excerpt, error) {
	search := bulletinSearch{pool: b.pool, trusted: trusted, floor: floor}
	b.mu.Lock()
	if len(providers) > 0 && len(providers) <= bulletin.MaxAsked {
		search.providers, search.asksForProof, b.proved = providers, !b.proved, true
	}
	b.mu.Unlock()
	switch got, err := b.find(ctx, search); {
	case got.whole == nil:
		return got.excerpt, err
	case len(providers) == 0:
		return &bulletin.Excerpt{Head: got.whole.Head, Entries: got.whole.List.Entries()}, err
	default:
		return got.whole.Excerpt(providers), err
	}
}

// find fetches the newest offer that is newer than the kept bulletin. The kept one answers
// if there is none, if none is made good, or while another caller is fetching.
func (b *Bulletins) find(ctx context.Context, search bulletinSearch) (fetchedBulletin, error) {
	if err := b.offers.await(ctx); err != nil {
		return fetchedBulletin{}, err
	}
	select {
	case b.turn <- struct{}{}:
	default:
		if kept := b.usable(search); kept != nil {
			return fetchedBulletin{whole: kept}, nil
		}
		select {
		case b.turn <- struct{}{}:
		case <-ctx.Done():
			return fetchedBulletin{}, ctx.Err()
		}
	}
	defer func() { <-b.turn }()

	kept, offered := b.usable(search), b.offers.newestFirst()
	if kept == nil && len(offered) == 0 {
		return fetchedBulletin{}, b.offers.unserved()
	}
	got, err := b.fetch(ctx, search, kept, offered)
	switch {
	case err != nil && kept != nil:
		return fetchedBulletin{whole: kept}, nil
	case got.whole != nil && got.whole != kept:
		if b.Record != nil {
			b.Record(got.whole)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.kept = got.whole
	}
	return got, err
}

// usable returns the kept bulletin, if it can answer a search.
func (b *Bulletins) usable(search bulletinSearch) *bulletin.Bulletin {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Recorded != nil && (b.kept == nil || b.kept.Head.Compare(search.floor) < 0) {
		b.kept = b.Recorded(search.floor)
	}
	if b.kept == nil || search.admits(&b.kept.Head) != nil {
		return nil
	}
	return b.kept
}

// fetch races the offers, newest first. An older one waits for the newer ones that a quorum has signed, until
// they have failed or listPatience is over. So servers that come before the winner have failed or stalled, and are rejected.
func (b *Bulletins) fetch(ctx context.Context, search bulletinSearch, kept *bulletin.Bulletin, offered []offer) (fetchedBulletin, error) {
	servers := make([]Server, len(offered))
	for i, o := range offered {
		servers[i] = o.server
	}
	// A bulletin that some servers lack may be one that only liars have. It is fetched whole, so that it can be recorded.
	if slices.ContainsFunc(offered, func(o offer) bool { return o.round == offered[0].round && o.head.Serial != offered[0].head.Serial }) {
		search.providers = nil
	}
	type won struct {
		fetchedBulletin
		place int
	}
	failed := make([]chan struct{}, len(offered))
	for i := range failed {
		failed[i] = make(chan struct{})
	}
	patient, cancel := context.WithTimeout(ctx, min(listPatience, mostOfTimeLeft(ctx)))
	defer cancel()
	winner, err := race(ctx, new(Pool), servers, Small, func(ctx context.Context, s Server) (w won, err error) {
		w.place = slices.Index(servers, s)
		ours := offered[w.place]
		if kept != nil && ours.head.Compare(kept.Head.Serial) <= 0 {
			w.whole = kept
		} else if w.fetchedBulletin, err = search.take(ctx, ours); err != nil {
			close(failed[w.place])
			return w, err
		}
		for i, newer := range offered[:w.place] {
			if newer.head.Compare(ours.head.Serial) > 0 && search.certifies(&newer.head) {
				select {
				case <-failed[i]:
				case <-patient.Done():
				}
			}
		}
		return w, nil
	})
	losers, cause := servers, err
	if err == nil {
		losers, cause = servers[:winner.place], errors.New("it did not deliver the bulletin that it offered")
	}
	for _, s := range losers {
		b.offers.reject(s, cause)
	}
	return winner.fetchedBulletin, err
}

// A fetchedBulletin is verified, and has one of its fields.
type fetchedBulletin struct {
	whole   *bulletin.Bulletin
	excerpt *bulletin.Excerpt
}

// A bulletinSearch says which bulletins a caller takes.
type bulletinSearch struct {
	pool      *Pool
	trusted   *verdict.Header
	floor     bulletin.Serial
	providers []mesh.ProviderID // if there are any, a proof about them will do
	// asksForProof allows a request for that. Otherwise it must have come with a route.
	asksForProof bool
}

func (q bulletinSearch) admits(head *bulletin.Head) error {
	if head.Compare(q.floor) < 0 {
		return errOlderBulletin
	}
	return head.Follows(q.trusted)
}

// certifies reports whether the caller would take a head, and a quorum has signed it. It makes no request.
func (q bulletinSearch) certifies(head *bulletin.Head) bool {
	panel := q.pool.Remembered(head.Charter)
	return q.admits(head) == nil && panel != nil && head.Verify(panel) == nil
}

func (q bulletinSearch) verify(ctx context.Context, o offer, head *bulletin.Head) error {
	if head.Compare(o.head.Serial) < 0 {
		return errors.New("it sent an older bulletin than it offered")
	}
	if err := q.admits(head); err != nil {
		return err
	}
	panel, err := q.pool.Panel(head.Charter, source{ctx, o.server})
	if err != nil {
		return err
	}
	return head.Verify(panel)
}

// take fetches what an offer lacks, and verifies it.
func (q bulletinSearch) take(ctx context.Context, o offer) (got fetchedBulletin, err error) {
	// If another client has used a newer bulletin than the offer, the server may have that by now.
	recent := o.head.Compare(q.floor) >= 0
	suffices := recent && o.whole
	if !suffices && len(q.providers) > 0 {
		got.excerpt, err = q.takeProof(ctx, o)
		if !errors.Is(err, fs.ErrNotExist) { // a static mirror builds no proofs
			return got, err
		}
	}
	if recent {
		if err := q.verify(ctx, o, &o.head); err != nil {
			return got, err
		}
	}
	data := o.front
	if !suffices {
		if data, err = q.takeWhole(ctx, o); err != nil {
			return got, err
		}
	}
	got.whole, err = bulletin.Decode(data)
	return got, err
}

// takeWhole returns a bulletin's file. It verifies the head before it reads the list, which may be long.
func (q bulletinSearch) takeWhole(ctx context.Context, o offer) ([]byte, error) {
	body, err := o.server.Stream(ctx, layout.Bulletin)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	sent, err := o.server.readOffer(body, offerBytes)
	if err != nil {
		return nil, err
	}
	if err := q.verify(ctx, o, &sent.head); err != nil {
		return nil, err
	}
	rest, err := io.ReadAll(io.LimitReader(body, int64(sent.head.List.Count)*maxEntryBytes))
	return append(sent.front, rest...), err
}

func (q bulletinSearch) takeProof(ctx context.Context, o offer) (*bulletin.Excerpt, error) {
	excerpt, err := bulletin.OpenProof(o.proof, q.providers)
	if err != nil || excerpt.Head.Compare(q.floor) < 0 { // it has none, or one for another read
		if !q.asksForProof {
			return nil, fs.ErrNotExist
		}
		data, err := o.server.Get(ctx, layout.Suspension(q.providers), bulletin.MaxProofBytes)
		if err != nil {
			return nil, err
		}
		if excerpt, err = bulletin.OpenProof(data, q.providers); err != nil {
			return nil, err
		}
	}
	if err := q.verify(ctx, o, &excerpt.Head); err != nil {
		return nil, err
	}
	return excerpt, nil
}
