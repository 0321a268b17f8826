package repack

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A use says what one stripe's bytes are for.
type use struct {
	id   stripe.ID
	code stripe.Code
	// least is the weakest code that may take its place: its own, or for a withdrawn stripe the one that the archive has stated.
	least stripe.Code
	// all is what the layouts put in it. Of that, live is for listed items, and needed for those whose best layout is here.
	all, live, needed uint64
	// items counts the extents that all is the sum of.
	items int
	// takenDown counts those of items that were taken down.
	takenDown int
	// named means that it has bytes which the caller wants gone, and withdrawn that a notice of the root's names its shards.
	named, withdrawn bool
	// overdue means that it has dropped bytes which have had their time, or which were dropped with --now.
	overdue bool
	// lost means that it has under K shards. That is known only for one that shares an item with another stripe.
	lost bool
	// stolen means that a stolen key has listed it. That too is known only for such a one.
	stolen bool
	// part means that it has a part of a huge item.
	part bool
	// copied means that it is the best for some item that has whole copies too, and that no folder wants those.
	copied bool
}

func (u *use) tainted() bool { return u.takenDown > 0 || u.withdrawn }

func (u *use) hasDead() bool { return u.live < u.all || u.withdrawn }

// compare puts first the stripe in which an item had better stay. It is a total order, so no two stripes can each stand in for the other.
// A stripe that repacking has just written comes before those that it was made from.
func (u *use) compare(other *use) int {
	return cmp.Or(
		falseFirst(u.lost, other.lost), falseFirst(u.stolen, other.stolen),
		other.least.CompareSafety(u.least), falseFirst(u.withdrawn, other.withdrawn),
		cmp.Compare(u.takenDown, other.takenDown), falseFirst(u.hasDead(), other.hasDead()),
		cmp.Compare(other.live, u.live), cmp.Compare(u.all, other.all), u.id.Compare(other.id))
}

func falseFirst(x, y bool) int {
	switch {
	case x == y:
		return 0
	case x:
		return 1
	}
	return -1
}

// A survey has the use of each stripe in one version of the catalog.
type survey struct {
	version *catalog.Version
	uses    map[stripe.ID]*use
	// partial means that uses has only the stripes that have been asked for; see useOf.
	partial bool
	// withdrawn has the shards that notices of the root's name.
	withdrawn map[mesh.ItemID]bool
	// itemsIn has, for each stripe that a scan has looked for, the prefixes of the items that layouts put in it.
	itemsIn map[stripe.ID][]string
	// more has the items whose folders want whole copies.
	more *health.Exceptions
	// stated is the archive's own code, or zero.
	stated stripe.Code
	// twice has those with several layouts, whose best is known only once all is added up.
	twice []coded
}

// coded is what the layouts say of one item.
type coded struct {
	// prefix is the start of the item's ID. The layouts of a dropped item say no more.
	prefix  []byte
	records []record
	// Item is zero unless it is listed, and has a layout. layouts are those whose stripes are all listed.
	catalog.Item
	layouts []stripe.Layout
}

type record struct {
	key catalog.RecordKey
	stripe.Extent
}

// takeSurvey reads every layout of the archive's version. named, unless nil, has the dropped items whose bytes the caller wants gone.
// The survey is then far quicker, and holds only for the stripes that have those bytes.
func takeSurvey(a *archive.Archive, how transfer.Copying, named map[mesh.ItemID]bool, silent []stripe.ID) (*survey, error) {
	s := &survey{version: a.Version, uses: map[stripe.ID]*use{}, more: cmp.Or(place.Exceptions(a), new(health.Exceptions))}
	takenDown, errNames := names.TakenDown(a)
	log, errLog := withdrawal.ReadLog(s.version)
	stated, errCode := statedCode(a)
	err := cmp.Or(errNames, errLog, errCode)
	if err != nil {
		return nil, err
	}
	s.stated, s.withdrawn, s.partial, s.itemsIn = stated, log.Shards, named != nil, map[stripe.ID][]string{}
	isTakenDown, isNamed, mayWait := byPrefix(takenDown), byPrefix(named), sync.OnceValue(func() func(coded) bool { return mayWaitTest(a) })
	var only map[stripe.ID]bool
	if s.partial {
		only, err = s.around(named)
	} else {
		err = stripe.Each(s.version, func(id stripe.ID, listed stripe.Stripe) error { s.add(id, listed); return nil })
	}
	if err != nil {
		return nil, err
	}
	err = s.each(only, func(c coded) error {
		for _, r := range c.records {
			if u, err := s.useOf(r.Stripe); err != nil {
				return err
			} else if u != nil {
				u.all, u.items, u.named = u.all+r.Length, u.items+1, u.named || isNamed(c)
				u.overdue = u.overdue || c.ID == (mesh.ItemID{}) && !mayWait()(c)
				if isTakenDown(c) {
					u.takenDown++
				}
			}
		}
		for _, layout := range c.layouts {
			for _, e := range layout {
				u := s.uses[e.Stripe]
				u.live, u.part = u.live+e.Length, u.part || len(layout) > 1
			}
		}
		if len(c.layouts) > 1 {
			s.twice = append(s.twice, coded{Item: c.Item, layouts: c.layouts})
		} else {
			s.addNeed(c)
		}
		return nil
	})
	if err == nil && len(s.twice) > 0 {
		err = s.markLost(a, how, s.twice)
	}
	for _, id := range silent {
		if u, errUse := s.useOf(id); errUse != nil {
			return nil, errUse
		} else if u != nil {
			u.lost = true
		}
	}
	for _, c := range s.twice {
		s.addNeed(c)
	}
	return s, err
}

func (s *survey) add(id stripe.ID, listed stripe.Stripe) {
	u := &use{id: id, code: listed.Code, least: listed.Code, withdrawn: s.withdrawn[listed.Shards[0]]}
	if s.uses[id] = u; u.withdrawn && s.stated.N > 0 && s.stated.CompareSafety(u.code) < 0 {
		u.least = s.stated
	}
}

// useOf returns the use of a stripe, or nil if that is not listed.
func (s *survey) useOf(id stripe.ID) (*use, error) {
	if s.uses[id] == nil && s.partial {
		if listed, found, err := stripe.Get(s.version, id); err != nil {
			return nil, err
		} else if found {
			s.add(id, listed)
		}
	}
	return s.uses[id], nil
}

// statedCode returns the code that the archive has stated, or zero. Whole copies are as safe as a stripe with one data shard.
func statedCode(a *archive.Archive) (stripe.Code, error) {
	coding, err := settings.WantedCoding(a.Version)
	if coding != settings.WholeCopies || err != nil {
		return coding.Code, err
	}
	wanted, err := place.StoredCopies(a)
	return stripe.Code{K: 1, N: max(cmp.Or(wanted.Copies, place.DefaultCopies), 2)}, err
}

// mayWaitTest returns a test of whether the bytes of a dropped item may stay in their stripe for now. While the names cannot say, all may.
func mayWaitTest(a *archive.Archive) func(coded) bool {
	recent, err := names.DroppedAtLeisure(a)
	if err != nil {
		return func(coded) bool { return true }
	}
	return byPrefix(recent)
}

// around returns the stripes in which some items have lain, and those that share an item with them. The choice of such an item's best layout rests on all of those.
func (s *survey) around(items map[mesh.ItemID]bool) (map[stripe.ID]bool, error) {
	theirs, all := map[stripe.ID]bool{}, map[stripe.ID]bool{}
	for id := range items {
		err := s.version.Records(catalog.LayoutKind, stripe.PrefixOf(id), func(_ catalog.RecordID, value []byte) error {
			if e, is := stripe.DecodeExtent(value); is {
				theirs[e.Stripe] = true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return all, s.each(theirs, func(c coded) error {
		for _, r := range c.records {
			all[r.Stripe] = true
		}
		return nil
	})
}

func (s *survey) markLost(a *archive.Archive, how transfer.Copying, items []coded) error {
	stripes, err := place.Stripes(a, place.Newest(a, how))
	if err != nil {
		return err
	}
	seen, stolen := map[stripe.ID]bool{}, packer.StolenStripes(a)
	for _, c := range items {
		for _, e := range slices.Concat(c.layouts...) {
			if seen[e.Stripe] {
				continue
			}
			seen[e.Stripe] = true
			state, err := stripes.Get(e.Stripe)
			if err != nil {
				return err
			}
			s.uses[e.Stripe].lost = state == nil || state.Present() < state.Code.K
			s.uses[e.Stripe].stolen = stolen[e.Stripe]
		}
	}
	return nil
}

// byPrefix returns a test of whether some records may be those of a dropped item that has one of some IDs.
// They may be even if a listed item has their prefix, since anyone who may store can make up such an ID.
func byPrefix(ids map[mesh.ItemID]bool) func(coded) bool {
	var sorted []mesh.ItemID
	for id, is := range ids {
		if is {
			sorted = append(sorted, id)
		}
	}
	slices.SortFunc(sorted, catalog.CompareIDs)
	return func(c coded) bool {
		_, found := slices.BinarySearchFunc(sorted, c.prefix, func(id mesh.ItemID, prefix []byte) int { return bytes.Compare(id[:len(prefix)], prefix) })
		return found && !ids[c.ID]
	}
}

func (s *survey) addNeed(c coded) {
	for i, e := range s.best(c) {
		u := s.uses[e.Stripe]
		u.needed, u.copied = u.needed+e.Length, u.copied || i == 0 && s.hasSpareCopies(c.Item)
	}
}

func (s *survey) hasSpareCopies(it catalog.Item) bool {
	return len(it.Holders) > 0 && s.more.Copies[it.ID] == 0 && !s.more.Unknown
}

// best returns the layout that an item is to keep, or nil if it has none.
func (s *survey) best(c coded) stripe.Layout {
	if len(c.layouts) == 0 {
		return nil
	}
	return slices.MinFunc(c.layouts, s.compare)
}

// compare puts first the better of an item's layouts, each of which is as good as its worst stripe.
func (s *survey) compare(x, y stripe.Layout) int {
	worst := func(l stripe.Layout) *use {
		return s.uses[slices.MaxFunc(l, func(x, y stripe.Extent) int { return s.uses[x.Stripe].compare(s.uses[y.Stripe]) }).Stripe]
	}
	return worst(x).compare(worst(y))
}

// where returns the uses that suit, by rising ID.
func (s *survey) where(suits func(*use) bool) (found []*use) {
	for _, u := range s.uses {
		if suits(u) {
			found = append(found, u)
		}
	}
	slices.SortFunc(found, func(x, y *use) int { return x.id.Compare(y.id) })
	return found
}

// One round works on at most so many stripes and items.
const (
	stripesPerRound = 64
	itemsPerRound   = 2 * stripe.MaxEntries
)

// stripesJudgedAtOnce take about 150 MB while their shards' audits are looked up.
const stripesJudgedAtOnce = 4096

// oneRound returns the IDs of as many of some stripes as one round takes.
func oneRound(uses []*use) map[stripe.ID]bool {
	ids, items := map[stripe.ID]bool{}, 0
	for _, u := range uses {
		if items += u.items; len(ids) == stripesPerRound || items > itemsPerRound && len(ids) > 0 {
			break
		}
		ids[u.id] = true
	}
	return ids
}

// weakest returns the least safe code among a layout's stripes.
func (s *survey) weakest(layout stripe.Layout) stripe.Code {
	return s.uses[slices.MinFunc(layout, func(x, y stripe.Extent) int { return s.uses[x.Stripe].code.CompareSafety(s.uses[y.Stripe].code) }).Stripe].code
}
