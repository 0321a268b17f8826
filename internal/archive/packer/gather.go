package packer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	// itemsPerRound bounds the items and paths in memory. It is enough for two stripes of the smallest items.
	itemsPerRound = 2 * stripe.MaxEntries
	// stripesPerRound bounds how long holders are chosen by one verdict.
	stripesPerRound = 128
)

var errEnough = errors.New("the round is full")

// A selection collects the items of one round.
type selection struct {
	*Packer
	// wants reports whether an item that has bytes and no layout is to be packed.
	wants  func(catalog.Item) bool
	coding *health.Coding
	items  map[mesh.ItemID]Item
	// full means that more items are left for a later round.
	full bool
	// again means that the items have stripes, which are lost or do not give them.
	again bool
}

func (p *Packer) selection(wants func(catalog.Item) bool) *selection {
	return &selection{Packer: p, wants: wants, coding: health.CodingOf(p.archive.Version), items: map[mesh.ItemID]Item{}}
}

func (s *selection) consider(it catalog.Item, paths ...string) error {
	_, isLeft := s.left[it.ID]
	if _, has := s.items[it.ID]; has || isLeft || s.passed.has(it.ID) || it.Size == 0 || !s.wants(it) || s.coding.IsCoded(it) || s.coding.IsShard(it) {
		return nil
	}
	return s.add(Item{ID: it.ID, Size: it.Size, Paths: paths})
}

func (s *selection) add(it Item) error {
	if s.full = len(s.items) == itemsPerRound; s.full {
		return errEnough
	}
	s.items[it.ID] = it
	return nil
}

// under considers the files under a folder, in the order of their paths.
func (s *selection) under(folder string) error {
	s.items, s.full = map[mesh.ItemID]Item{}, false
	return unlessEnough(names.Under(s.archive, folder, func(f names.File) error {
		if !f.IsRegular() {
			return nil
		}
		it, listed, err := s.archive.Version.Item(f.ID)
		if !listed || err != nil {
			return err
		}
		return s.consider(it, f.Path)
	}))
}

func unlessEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// gatherNew returns the batches of the items that are stored nowhere. It leaves
// those that have no file to the making of whole copies, which reports them.
func (p *Packer) gatherNew(ctx context.Context, each transfer.EachItem) (*writer, []Batch, error) {
	a := p.archive
	earlier, err := readUnlisted(a)
	if err != nil || !p.Codes.mayCode(a.Version) && len(earlier.notes) == 0 {
		return nil, nil, err
	}
	s := p.selection(func(it catalog.Item) bool { return len(it.Holders) == 0 })
	err = unlessEnough(each(func(it catalog.Item) error { return s.consider(it) }))
	if err == nil && s.full { // those are in the order of their IDs, so each folder would be spread over every round
		byID := s.items
		if err = s.under("/"); errors.Is(err, names.ErrMissingPack) || err == nil && len(s.items) == 0 {
			s.items, s.full, err = byID, true, nil
		}
	}
	if err != nil || len(s.items) == 0 {
		return nil, nil, err
	}
	return s.batches(ctx, (*writer).codeOfNew)
}

// codeOfNew returns the code for an item that is stored nowhere, or zero for whole copies.
func (w *writer) codeOfNew(it Item) stripe.Code {
	for _, way := range w.unlisted.ways(it.ID, it.Size) {
		if way[0].SeenIn.Seq > 0 { // its file may be gone by now, and whole copies are not made from an unlisted stripe
			return way[0].Stripe.Code
		}
	}
	return w.Codes.For(w.sender.Homes(), it.Paths...)
}

// gatherCopied returns the batches of the files under a folder that have whole copies and no stripe. Data that is served in place stays as it is.
func (p *Packer) gatherCopied(ctx context.Context, folder string) (*writer, []Batch, error) {
	a := p.archive
	s := p.selection(func(it catalog.Item) bool { return len(it.Holders) > 0 })
	if err := s.under(folder); err != nil || len(s.items) == 0 {
		return nil, nil, err
	}
	ids := sortedIDs(slices.Collect(maps.Keys(s.items)))
	inPlace, errInventories := a.Inventoried(ids)
	copies, errCopies := place.UsualCopies(a)
	if err := cmp.Or(errInventories, errCopies); err != nil {
		return nil, nil, err
	}
	named := maps.Clone(s.items)
	return s.batches(ctx, func(w *writer, it Item) stripe.Code {
		code := p.Codes.For(w.sender.Homes(), slices.Concat(named[it.ID].Paths, it.Paths)...)
		i, _ := slices.BinarySearchFunc(ids, it.ID, catalog.CompareIDs)
		if inPlace[i] || code == (stripe.Code{}) {
			p.report.Whole++
			return stripe.Code{}
		}
		if err := CheckReplaces(code, copies); err != nil {
			p.fail(Batch{Items: []Item{it}}, err)
			return stripe.Code{}
		}
		return code
	})
}

// batches finds the items' files, and packs those for which codeOf gives a code.
func (s *selection) batches(ctx context.Context, codeOf func(*writer, Item) stripe.Code) (w *writer, all []Batch, err error) {
	originals, err := place.FindOriginals(ctx, s.archive, slices.Collect(maps.Keys(s.items)), s.how)
	if err != nil {
		return nil, nil, err
	}
	if w, err = s.newWriter(ctx); err != nil {
		return nil, nil, err
	}
	var ordered []Item
	for _, it := range s.items {
		ordered = append(ordered, it)
	}
	firstPath := func(it Item) string {
		if paths := originals.Paths[it.ID]; len(it.Paths) == 0 && len(paths) > 0 {
			return paths[0]
		}
		return strings.Join(it.Paths, "")
	}
	slices.SortFunc(ordered, func(x, y Item) int {
		return cmp.Or(strings.Compare(firstPath(x), firstPath(y)), catalog.CompareIDs(x.ID, y.ID))
	})
	var byCode []Batch
	for _, it := range ordered {
		it.Paths, it.Searched = originals.Paths[it.ID], originals.Searched[it.ID]
		it.originals = &originals
		var code stripe.Code
		if !originals.OfNames[it.ID] || s.again {
			code = codeOf(w, it)
		}
		i := slices.IndexFunc(byCode, func(b Batch) bool { return b.Code == code })
		if i < 0 {
			i, byCode = len(byCode), append(byCode, Batch{Code: code, Repacks: s.again})
		}
		byCode[i].Items = append(byCode[i].Items, it)
	}
	for _, b := range byCode {
		if b.Code != (stripe.Code{}) {
			all = append(all, w.cut(b, s.full)...)
			continue
		}
		for _, it := range b.Items {
			s.left[it.ID] = len(it.Paths) > 0 || names.Holders(s.archive, it.ID) > 0
		}
	}
	return w, all, nil
}

// cut divides some items into batches, in their order. If more items may follow, it leaves a last short batch to the next round.
func (w *writer) cut(all Batch, moreFollow bool) []Batch {
	if err := checkHomes(all.Code, w.sender.Homes()); err != nil {
		w.fail(all, err)
		return nil
	}
	batches, rest := w.unlisted.batchesAmong(all)
	capacity := w.capacity(all.Code)
	open, contents := Batch{Code: all.Code, Repacks: all.Repacks, stripes: 1}, stripe.NewContents(all.Code, capacity)
	for _, it := range rest {
		if len(batches) >= stripesPerRound && !w.how.DryRun && w.how.MaxBytes == 0 && !all.Repacks {
			return batches
		}
		if !stripe.NewContents(all.Code, capacity).Add(it.ID, it.Size) {
			huge := open
			huge.Items, huge.capacity, huge.stripes = []Item{it}, capacity, len(stripe.Split(all.Code, capacity, it.ID, it.Size))
			batches = append(batches, huge)
			continue
		}
		if !contents.Add(it.ID, it.Size) {
			batches, open.Items, contents = append(batches, open), nil, stripe.NewContents(all.Code, capacity)
			contents.Add(it.ID, it.Size)
		}
		open.Items = append(open.Items, it)
	}
	if len(open.Items) > 0 && (!moreFollow || len(batches) == 0) {
		batches = append(batches, open)
	}
	return batches
}

// batchesAmong returns the batches that an earlier run began and that are wholly among some items, and the other items.
func (u unlisted) batchesAmong(all Batch) (batches []Batch, rest []Item) {
	if len(u.notes) == 0 {
		return nil, all.Items
	}
	left := make(map[mesh.ItemID]Item, len(all.Items))
	for _, it := range all.Items {
		left[it.ID] = it
	}
	for _, id := range slices.SortedFunc(maps.Keys(u.notes), stripe.ID.Compare) {
		n := u.notes[id]
		lacked := func(e stripe.Entry) bool { return left[e.Item].Size != e.Size || e.Length != stripe.StoredSize(e.Size) }
		if n.Stripe.Code != all.Code || slices.ContainsFunc(n.Entries, lacked) {
			continue
		}
		b := Batch{Code: all.Code, Repacks: all.Repacks, stripes: 1}
		for _, e := range n.Entries {
			b.Items = append(b.Items, left[e.Item])
			delete(left, e.Item)
		}
		batches = append(batches, b)
	}
	return batches, slices.DeleteFunc(all.Items, func(it Item) bool { _, is := left[it.ID]; return !is })
}
