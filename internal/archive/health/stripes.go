package health

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Homes numbers, by provider ID, the groups of providers that share an owner, a line or a store.
// Each has the lowest ID in its group, plus one.
type Homes []uint32

// Of returns a provider's home. One that is newer than the list has its own.
func (h Homes) Of(p mesh.ProviderID) uint32 {
	if int(p) >= len(h) {
		return uint32(p) + 1
	}
	return h[p]
}

// Shares reports whether a provider is one of some others, or in the home of one.
func (h Homes) Shares(p mesh.ProviderID, others []mesh.ProviderID) bool {
	return slices.ContainsFunc(others, func(other mesh.ProviderID) bool { return h.Of(other) == h.Of(p) })
}

// InService counts the homes that have a daemon which is not retired.
func (h Homes) InService(v *catalog.Version) int {
	homes := map[uint32]bool{}
	for _, p := range v.Providers() {
		if p.Kind == catalog.Daemon && !p.Retired {
			homes[h.Of(p.ID)] = true
		}
	}
	return len(homes)
}

// Stripes judges the stripes of one catalog version, which may be newer than the verdict.
type Stripes struct {
	Judge   *Judge
	Store   *catalog.Store // which has Version
	Version *catalog.Version
	Homes   Homes
	// Leaves, unless nil, reports whether a provider is to give up a shard. It must be safe for concurrent use.
	Leaves func(mesh.ProviderID, mesh.ItemID) bool
	// Await, unless nil, hears of the stripes that Unsettled finds to have too few shards ever to settle. Awaited then has those.
	Await   func([]stripe.ID)
	Awaited map[stripe.ID]time.Time
}

// A Stripe is one with the states of its shards' copies.
type Stripe struct {
	ID     stripe.ID
	Record stripe.Stripe
	// Items are the shards, in the order of their holders' states. One that is not listed has only its ID.
	Items []catalog.Item
	plan.Stripe
}

// State judges a stripe. None of its copies is audited.
func (s *Stripes) State(id stripe.ID, record stripe.Stripe) (*Stripe, error) {
	n := len(record.Shards)
	st := &Stripe{id, record, make([]catalog.Item, n), plan.Stripe{Code: record.Code, Shards: make([][]plan.Copy, n)}}
	_, st.Awaited = s.Awaited[id]
	holders, copies := make([]catalog.Holder, 0, n+n/4), make([]plan.Copy, 0, n+n/4)
	for i, shard := range record.Shards {
		st.Items[i].ID = shard
	}
	err := s.Version.Find(record.Shards, func(i int, it catalog.Item) {
		if it.Size != id.ShardSize() { // auditors can verify nothing of it
			return
		}
		first := len(holders)
		for _, h := range it.Holders {
			holders, copies = append(holders, h), append(copies, s.copy(&it.ID, h))
		}
		st.Items[i].Size, st.Items[i].Holders, st.Shards[i] = it.Size, slices.Clip(holders[first:]), slices.Clip(copies[first:])
	})
	s.Homes.discountSharedHomes(st.Shards)
	s.discountUnserved(st)
	s.giveUpDoubted(st)
	st.StopWaiting()
	return st, err
}

func (s *Stripes) copy(shard *mesh.ItemID, holder catalog.Holder) plan.Copy {
	c := s.Judge.Copy(shard, holder)
	if h := s.Judge.Health; c.State > plan.Assigned && s.Judge.standing(c.Provider).findings {
		placed := Placed{*shard, c.Provider}
		c.Partial = (h.Usable(c.Provider) || h.Untested(c.Provider)) && (h.Lost[placed] || h.Damaged[placed] || h.Unavailable[placed] != 0)
	}
	if s.Judge.Health.Row(c.Provider).Standing == verdict.FailedDownloads {
		c.Awaited = false // unlike a holder that is away, it may have no shard to come back with
	}
	switch {
	case c.Present() || c.State == plan.Lost:
	case s.Judge.Health.Row(c.Provider).Convicted(): // it may be pardoned, so its shards go only once they are replaced
		c.Leaving = true
	case s.Leaves != nil && s.Leaves(c.Provider, *shard): // it cannot be moved, and nobody waits for it
		c.State = plan.Abandoned
	}
	return c
}

// discountUnserved stops waiting for the shards that their holders do not serve, or that nobody audits, once the stripe has few others.
// A daemon that does not serve one may have only an unplugged disk, but is no sleeper, and the shard may well be damaged or gone.
// A holder whose pass has lapsed never fails, even if it is dead. In a thin verdict that may be the auditors' fault.
func (s *Stripes) discountUnserved(st *Stripe) {
	h := s.Judge.Health
	unserved := func(shard int, c plan.Copy) bool {
		return c.State == plan.Lapsed && !h.Thin || s.Judge.standing(c.Provider).findings && h.Unavailable[Placed{st.Items[shard].ID, c.Provider}] != 0
	}
	others := 0
	for shard, copies := range st.Shards {
		if slices.ContainsFunc(copies, func(c plan.Copy) bool { return c.Present() && !unserved(shard, c) }) {
			others++
		}
	}
	for shard := 0; shard < len(st.Shards) && others <= st.Halfway(); shard++ {
		for i, c := range st.Shards[shard] {
			if c.Present() && unserved(shard, c) {
				st.Shards[shard][i] = plan.Copy{Provider: c.Provider, State: plan.Absent, Partial: c.Partial}
			}
		}
	}
}

// giveUpDoubted marks as leaving a damaged or unproved copy of a shard that has a good one. Nobody would read or mend it, so it would stay listed for weeks.
func (s *Stripes) giveUpDoubted(st *Stripe) {
	for shard, copies := range st.Shards {
		for i := 0; i < len(copies) && len(copies) > 1; i++ {
			if s.Judge.Health.Damaged[Placed{st.Items[shard].ID, copies[i].Provider}] && slices.ContainsFunc(copies, plan.Copy.CanCover) {
				copies[i].Leaving = true
			}
		}
	}
}

// Get is State for a stripe's ID. It returns nil if there is no such stripe.
func (s *Stripes) Get(id stripe.ID) (*Stripe, error) {
	record, found, err := stripe.Get(s.Version, id)
	if !found {
		return nil, err
	}
	return s.State(id, record)
}

// Each calls visit with the state of every stripe, one at a time and in no order, until it returns an error.
// Looking up the shards takes nearly all of the time, so it does that on up to eight cores.
func (s *Stripes) Each(visit func(*Stripe) error) error {
	const perTask = 64
	var mu sync.Mutex
	var stopped error // by visit
	judges, failed := errgroup.WithContext(context.Background())
	judges.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	judge := func(some []stripe.Stripe, ids []stripe.ID) error {
		states := make([]*Stripe, len(some))
		for i, record := range some {
			var err error
			if states[i], err = s.State(ids[i], record); err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < len(states) && stopped == nil; i++ {
			stopped = visit(states[i])
		}
		return stopped
	}
	var records []stripe.Stripe
	var ids []stripe.ID
	start := func() {
		some, their := records, ids
		judges.Go(func() error { return judge(some, their) })
		records, ids = nil, nil
	}
	err := stripe.Each(s.Version, func(id stripe.ID, record stripe.Stripe) error {
		records, ids = append(records, record), append(ids, id)
		if len(ids) == perTask {
			start()
		}
		return failed.Err()
	})
	start()
	return cmp.Or(judges.Wait(), err)
}

// audited returns those of some stripes that are listed. It marks the copies that have been audited enough, of the shards that
// have at least so many. That reads some days' changes, so it is done once for many stripes.
func (s *Stripes) audited(ids []stripe.ID, leastCopies int) (map[stripe.ID]*Stripe, error) {
	states := map[stripe.ID]*Stripe{}
	var items []catalog.Item
	for _, id := range ids {
		if states[id] != nil {
			continue
		}
		st, err := s.Get(id)
		if err != nil {
			return nil, err
		} else if st == nil {
			continue
		}
		states[id] = st
		for _, it := range st.Items {
			if len(it.Holders) >= leastCopies {
				items = append(items, it)
			}
		}
	}
	if len(items) == 0 {
		return states, nil
	}
	audited, err := s.Judge.Health.Audited(s.Store, items)
	for _, st := range states {
		for i, copies := range st.Shards {
			for j := range copies {
				copies[j].Audited = slices.Contains(audited[st.Items[i].ID], copies[j].Provider)
			}
		}
	}
	return states, err
}

// Unsettled returns those of some stripes that do not pass plan.Stripe.Settled, each with the reason.
// No whole copy and no other layout of an item may go for a layout that has one of those.
func (s *Stripes) Unsettled(ids []stripe.ID) (map[stripe.ID]string, error) {
	states, err := s.audited(ids, 1)
	if err != nil {
		return nil, err
	}
	why := map[stripe.ID]string{}
	var short []stripe.ID
	for _, id := range ids {
		if st := states[id]; st == nil {
			why[id] = "it is not listed"
		} else if !st.Settled() {
			why[id] = fmt.Sprintf("%d of its shards have been audited for long enough, and %d pass now; that takes %d and %d",
				st.Audited(), st.Good(), st.Code.Settled(), st.Code.RebuildAt())
			if st.Present() < st.Code.Settled() {
				short = append(short, id)
			}
		}
	}
	if len(short) > 0 && s.Await != nil {
		s.Await(short)
	}
	return why, nil
}

// NotPassing is Unsettled for plan.Stripe.Passing.
func (s *Stripes) NotPassing(ids []stripe.ID) (map[stripe.ID]string, error) {
	why := map[stripe.ID]string{}
	for _, id := range ids {
		if st, err := s.Get(id); err != nil {
			return nil, err
		} else if st == nil || !st.Passing() {
			why[id] = "too few of its shards pass now"
		}
	}
	return why, nil
}

// Spare returns the shards of some stripes that lose a holder by plan.Stripe.Spare, as they are then to be listed, and counts those holders.
func (s *Stripes) Spare(ids []stripe.ID) (items []catalog.Item, released int, err error) {
	states, err := s.audited(ids, 2)
	if err != nil {
		return nil, 0, err
	}
	for _, st := range states {
		for _, copies := range st.Shards { // the holder that earns least keeps the shard, which may be all that it can be audited for
			slices.SortStableFunc(copies, func(a, b plan.Copy) int {
				return cmp.Compare(s.Judge.Health.Row(a.Provider).Share, s.Judge.Health.Row(b.Provider).Share)
			})
		}
		spare := st.Spare()
		for i, it := range st.Items {
			before := len(it.Holders)
			it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool {
				return slices.Contains(spare, plan.ShardCopy{Shard: i, Provider: h.Provider})
			})
			if len(it.Holders) < before {
				items, released = append(items, it), released+before-len(it.Holders)
			}
		}
	}
	return items, released, nil
}

// A StripeNeed sums up one stripe, for lists.
type StripeNeed struct {
	ID   stripe.ID   `json:"id"`
	Code stripe.Code `json:"code"`
	// Present counts the shards that count towards its threshold, and Served those that can be read now.
	Present int `json:"present"`
	Served  int `json:"served"`
	// Missing is how many shards to rebuild.
	Missing int `json:"missing"`
	// Unserved has the holders that do not serve their shards, if the stripe can spare no other.
	Unserved []mesh.ProviderID `json:"unserved,omitempty"`
}

// Need sums up the stripe.
func (st *Stripe) Need() StripeNeed {
	need := StripeNeed{ID: st.ID, Code: st.Code, Present: st.Present(), Served: st.Served(), Missing: len(st.Missing())}
	if need.Served <= st.Code.K {
		need.Unserved = st.Holders(func(c plan.Copy) bool { return c.State > plan.Unverified })
	}
	return need
}

// Compare puts first the stripe that can lose the fewest further shards, and then the one that serves the fewest to spare.
func (n StripeNeed) Compare(other StripeNeed) int {
	return cmp.Or(n.Present-n.Code.K-(other.Present-other.Code.K), n.Served-n.Code.K-(other.Served-other.Code.K), n.ID.Compare(other.ID))
}

// A StripeSurvey sums up all stripes.
type StripeSurvey struct {
	Stripes int `json:"stripes"`
	// Bytes is what their payloads take, and Rented what the shards that count do.
	Bytes  uint64 `json:"bytes"`
	Rented uint64 `json:"rented_bytes"`
	// LeastMargin is the lowest plan.Stripe.Margin, and Unreadable counts the stripes whose margin is negative.
	LeastMargin int `json:"least_margin"`
	Unreadable  int `json:"unreadable"`
	// AtRisk counts those whose margin is 0.
	AtRisk int `json:"at_risk"`
	// Needs has the stripes that are to be rebuilt, at risk or unreadable, worst first, and ToRebuild counts the former.
	Needs     []StripeNeed `json:"-"`
	ToRebuild int          `json:"to_rebuild"`
	// Untidy has the stripes that may have a copy to spare.
	Untidy []stripe.ID `json:"-"`
}

// Survey looks at every stripe.
func (s *Stripes) Survey() (StripeSurvey, error) { return s.survey(func(*Stripe) {}) }

func (s *Stripes) survey(also func(*Stripe)) (survey StripeSurvey, err error) {
	err = s.Each(func(st *Stripe) error {
		also(st)
		survey.add(st)
		return nil
	})
	slices.SortFunc(survey.Untidy, stripe.ID.Compare)
	slices.SortFunc(survey.Needs, StripeNeed.Compare)
	return survey, err
}

func (s *StripeSurvey) add(st *Stripe) {
	need, margin := st.Need(), st.Margin()
	if s.Stripes == 0 || margin < s.LeastMargin {
		s.LeastMargin = margin
	}
	s.Stripes, s.Bytes, s.Rented = s.Stripes+1, s.Bytes+st.Record.Length, s.Rented+uint64(need.Present)*st.ID.ShardSize()
	if margin < 0 {
		s.Unreadable++
	} else if margin == 0 {
		s.AtRisk++
	}
	if need.Missing > 0 {
		s.ToRebuild++
	}
	if st.Level() < Stored {
		s.Needs = append(s.Needs, need)
	}
	for _, copies := range st.Shards {
		for i := range copies {
			copies[i].Audited = true
		}
	}
	if len(st.Spare()) > 0 {
		s.Untidy = append(s.Untidy, st.ID)
	}
}
