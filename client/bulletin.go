package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// ErrNoBulletin means that no server gave a bulletin as new as the newest that the client has used.
var ErrNoBulletin = errors.New("no bulletin is available")

// bulletinPatience is how long a read or job waits for a bulletin before it routes by the verdict alone.
const bulletinPatience = 3 * time.Second

// What a bulletin says.
type (
	// BulletinEntry is a provider that a bulletin lists, and why.
	BulletinEntry = bulletin.Entry
	// Reason says why a bulletin lists a provider. Its method Suspends says whether to try the provider last.
	Reason = bulletin.Reason
)

// Reasons in a bulletin.
const (
	Unlisted  = bulletin.Unlisted  // the bulletin says nothing of the provider
	Down      = bulletin.Down      // suspended: it does not answer
	Flaky     = bulletin.Flaky     // suspended: it drops part of its reads
	Answering = bulletin.Answering // the verdict failed it, but it answers again
)

// Bulletin is a quorum's word, between verdicts, on which providers are suspended.
// It changes the order in which holders are tried, and no verdict.
type Bulletin struct {
	Epoch   Epoch     `json:"epoch"` // of the verdict that it builds on
	Time    time.Time `json:"time"`
	Signers int       `json:"signers"`
	// Stale means that Time was over five minutes from the client's clock when it was
	// returned. Auditors sign one every minute. Reads and jobs ignore a stale bulletin.
	Stale bool `json:"stale"`
	// Listed is the length of the whole list.
	Listed int `json:"listed"`
	// Entries is the list, or the part that was asked for, by provider.
	Entries []BulletinEntry `json:"entries"`
}

// Reason returns what Entries say of a provider. A nil bulletin lists nobody.
func (b *Bulletin) Reason(p ProviderID) Reason {
	if b == nil {
		return Unlisted
	}
	i, found := slices.BinarySearchFunc(b.Entries, p, func(e BulletinEntry, p ProviderID) int { return cmp.Compare(e.Provider, p) })
	if !found {
		return Unlisted
	}
	return b.Entries[i].Reason
}

// about returns the part of a bulletin, which may be nil, that is about the providers of some attempts.
func (b *Bulletin) about(attempts []Attempt) *Bulletin {
	if b == nil {
		return nil
	}
	asked := map[ProviderID]bool{}
	for _, a := range attempts {
		asked[a.Provider] = true
	}
	part := *b
	part.Entries = slices.DeleteFunc(slices.Clone(b.Entries), func(e BulletinEntry) bool { return !asked[e.Provider] })
	return &part
}

// PrefetchBulletin begins to ask for the newest bulletin, and waits for no server. A new client
// that calls it before Latest saves its first read or job that wait.
func (c *Client) PrefetchBulletin() {
	// The recorded verdict has the roster to ask. If it cannot be read, the next call says so.
	c.rosterRead.Do(func() { _, _ = c.record(nil) })
	c.bulletins.Prefetch()
}

// prefetchForJob begins to ask for the newest bulletin, if a search is about to be made. It asks so many that silent auditors cost no time.
func (c *Client) prefetchForJob() {
	if c.lately() == nil {
		_, _ = c.record(nil) // it has the roster to ask; the search reports the error
		c.bulletins.PrefetchBesideSearch()
	}
}

// Bulletin returns the newest bulletin. With providers, it has only their entries, and a new
// client fetches a proof in place of a long list. No client of the same state folder
// returns an older bulletin afterwards. It is cheap to call often: the client asks its
// servers at most once a second.
func (c *Client) Bulletin(ctx context.Context, providers ...ProviderID) (*Bulletin, error) {
	c.PrefetchBulletin()
	v, err := c.recent(ctx)
	if err != nil && !errors.Is(err, ErrNoVerdict) { // bulletins begin before the first verdict
		return nil, err
	}
	return c.bulletinAfter(ctx, v, providers)
}

// Bulletin is Client.Bulletin for a caller that has the latest verdict.
func (v *Verdict) Bulletin(ctx context.Context, providers ...ProviderID) (*Bulletin, error) {
	return v.client.bulletinAfter(ctx, v, providers)
}

// bulletinAfter is Bulletin, checked against a verdict, or against the genesis if that is nil.
func (c *Client) bulletinAfter(ctx context.Context, v *Verdict, providers []ProviderID) (*Bulletin, error) {
	if len(providers) == 0 {
		whole, err := c.wholeBulletin(ctx, v)
		if err != nil {
			return nil, err
		}
		return c.newBulletin(&whole.Head, whole.List.Entries()), nil
	}
	var excerpt *bulletin.Excerpt
	err := c.advanceBulletin(func(floor bulletin.Serial) (_ bulletin.Serial, err error) {
		if excerpt, err = c.bulletins.About(ctx, c.trusted(v), floor, providers); err != nil {
			return floor, err
		}
		return excerpt.Head.Serial, nil
	})
	if err != nil {
		return nil, err
	}
	return c.newBulletin(&excerpt.Head, excerpt.Entries), nil
}

func (c *Client) wholeBulletin(ctx context.Context, v *Verdict) (whole *bulletin.Bulletin, err error) {
	err = c.advanceBulletin(func(floor bulletin.Serial) (_ bulletin.Serial, err error) {
		if whole, err = c.bulletins.Whole(ctx, c.trusted(v), floor); err != nil {
			return floor, err
		}
		return whole.Head.Serial, nil
	})
	return whole, err
}

// advanceBulletin has find get a bulletin that is no older than the recorded one, and records it.
// If another client has recorded a newer one meanwhile, it calls find again.
func (c *Client) advanceBulletin(find func(floor bulletin.Serial) (bulletin.Serial, error)) error {
	floor := c.bulletinMark.get()
	for {
		found, err := find(floor)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoBulletin, err)
		}
		if floor, err = c.bulletinMark.raise(found); err != nil {
			return fmt.Errorf("%w: recording it: %w", ErrNoBulletin, err)
		}
		if floor == found {
			return nil
		}
	}
}

func (c *Client) newBulletin(head *bulletin.Head, entries []BulletinEntry) *Bulletin {
	return &Bulletin{
		Epoch: head.Epoch, Time: head.Time(), Signers: len(head.Seats()), Stale: head.Stale(c.options.Now()),
		Listed: head.List.Count, Entries: entries,
	}
}

// Routing says which bulletin ordered the holders of a read or job.
type Routing struct {
	// Bulletin has the entries of the item's holders. It is nil if they were ordered by the
	// verdict alone, and NoBulletin then says why.
	Bulletin   *Bulletin `json:"bulletin"`
	NoBulletin string    `json:"no_bulletin,omitempty"`
}

// firstHolders returns the providers that a read asks first: those of whole copies, and of the shards that have a small item.
func firstHolders(item *Item) (providers []ProviderID) {
	holders := item.Holders
	if item.Direct != nil {
		for _, shard := range item.Direct.Shards {
			holders = append(slices.Clip(holders), shard.Holders...)
		}
	}
	for _, h := range holders {
		providers = append(providers, h.Provider.ID)
	}
	return providers
}

// routing returns what a fresh bulletin says of some providers, or with none of all.
func (c *Client) routing(ctx context.Context, v *Verdict, providers []ProviderID) Routing {
	ctx, cancel := context.WithTimeout(ctx, bulletinPatience)
	defer cancel()
	var b *Bulletin
	err := c.advanceBulletin(func(floor bulletin.Serial) (bulletin.Serial, error) {
		excerpt, err := c.bulletins.About(ctx, &v.head.Header, floor, providers)
		if err != nil {
			return floor, err
		}
		// Retired keys may have signed it, with any date. On record, it would shut out the true bulletins until then.
		if b = c.newBulletin(&excerpt.Head, excerpt.Entries); v.hint && (b.Stale || b.Epoch > c.pool.Due()) {
			return floor, errors.New("the newest one is not of the present time")
		}
		return excerpt.Head.Serial, nil
	})
	switch {
	case err != nil:
		return Routing{NoBulletin: err.Error()}
	case b.Stale:
		return Routing{NoBulletin: fmt.Sprintf("the newest bulletin, of %s, is stale", b.Time.Format(time.RFC3339))}
	}
	return Routing{Bulletin: b}
}
