// Package takedown withdraws items for good, with the root key. Package repack then rewrites their stripes.
package takedown

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Plan says what a takedown takes.
type Plan struct {
	Items []mesh.ItemID `json:"items"`
	// Files are all the names that those have, under whatever path.
	Files archive.Listing[names.File] `json:"files"`
	// Bystanders are those of them that lie elsewhere, and whose present bytes are only an earlier or dropped version of what was named.
	Bystanders archive.Listing[string] `json:"bystanders"`
	// Stock are their copies at stock servers, which go on serving them until somebody deletes the files.
	Stock []Copy `json:"stock_copies,omitempty"`
	// Tombstones are recorded as the Items are, so that no private import brings their bytes back.
	Tombstones []mesh.ItemID `json:"tombstones,omitempty"`
	// Unsearched are the private folders that may have the same bytes.
	Unsearched archive.Listing[archive.Problem] `json:"unsearched"`
}

// IDs returns all that the takedown records.
func (p *Plan) IDs() []mesh.ItemID { return health.Distinct(slices.Concat(p.Items, p.Tombstones)) }

// A Copy is an item at a provider.
type Copy struct {
	Item     mesh.ItemID `json:"item"`
	Provider string      `json:"provider"`
}

// Find returns the plan for some item IDs and paths. A path stands for all the bytes that it has ever had,
// and with recursive for those of every path under it.
func Find(a *archive.Archive, recursive bool, targets ...string) (*Plan, error) {
	return FindWith(a, nil, recursive, targets...)
}

// FindWith is Find that also takes paths in the private folders which o opens, and the twins there.
func FindWith(a *archive.Archive, o *names.Opener, recursive bool, targets ...string) (*Plan, error) {
	if !a.Version.Charter().Tagged() {
		return nil, archive.ErrNeedsUpgrade
	}
	ids, err := names.EveryVersion(a, o, recursive, targets...)
	if err != nil {
		return nil, err
	}
	if err := checkKnown(a, targets); err != nil {
		return nil, err
	}
	twins, err := names.FindTwins(a, o, ids)
	if err := cmp.Or(err, names.CheckMayGo(a, twins.Items)); err != nil {
		return nil, err
	}
	ids, named := twins.Items, map[mesh.ItemID]bool{}
	p := &Plan{Items: ids, Tombstones: twins.Tombstones, Unsearched: twins.Unsearched}
	files := twins.Files
	for _, f := range twins.Files {
		named[f.Item()] = true
	}
	providers := a.Version.Providers()
	err = a.Version.Find(ids, func(_ int, it catalog.Item) {
		for _, h := range it.Holders {
			if holder := &providers[h.Provider]; holder.Kind != catalog.Daemon {
				p.Stock = append(p.Stock, Copy{it.ID, holder.Name})
			}
		}
	})
	filesOf := names.FilesOf
	if !slices.ContainsFunc(targets, isPath) { // all the names of an ID are meant, so none that is unread can be a bystander
		filesOf = names.KnownFilesOf
	}
	err = cmp.Or(err, filesOf(a, ids, func(f names.File) error {
		if !named[f.ID] {
			files = append(files, f)
		}
		return nil
	}))
	p.addFiles(files, targets)
	return p, err
}

func isPath(target string) bool {
	_, notID := mesh.ParseItemID(target)
	return notID != nil
}

func (p *Plan) addFiles(files []names.File, targets []string) {
	meant, paths := map[mesh.ItemID]bool{}, []string{}
	for _, target := range targets {
		if id, notID := mesh.ParseItemID(target); notID == nil {
			meant[id] = true
		} else if path, err := names.Absolute(target); err == nil {
			paths = append(paths, path)
		}
	}
	isNamed := func(f names.File) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return names.Within(f.Path, path) })
	}
	for _, f := range files {
		meant[f.ID] = meant[f.ID] || meant[f.Item()] || f.IsCurrent() && isNamed(f)
	}
	for _, f := range files {
		if p.Files.Add(f); f.IsCurrent() && !meant[f.ID] {
			p.Bystanders.Add(f.Path)
		}
	}
}

// checkKnown refuses an ID that the catalog has never listed, since that is most likely a slip.
func checkKnown(a *archive.Archive, targets []string) error {
	var unlisted []mesh.ItemID
	for _, target := range targets {
		if id, notID := mesh.ParseItemID(target); notID == nil {
			if _, listed, err := a.Version.Item(id); err != nil {
				return err
			} else if !listed {
				unlisted = append(unlisted, id)
			}
		}
	}
	dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
	if i := slices.IndexFunc(unlisted, func(id mesh.ItemID) bool { return dropped[id] == 0 }); i >= 0 && err == nil {
		return fmt.Errorf("the archive has never had an item %s", unlisted[i])
	}
	return err
}

// Withdraw signs the root's change that records a takedown and drops its items. It then takes their names away, with the folder's key.
// It does only what is left to do, so it can be repeated after a crash, or after another folder's change has won.
func Withdraw(ctx context.Context, a *archive.Archive, items []mesh.ItemID, reason string) error {
	if err := withdrawal.CheckReason(reason); err != nil {
		return err
	}
	if err := a.Ready(); err != nil {
		return err
	}
	if done, err := IsRecorded(a, items); err != nil {
		return err
	} else if !done {
		if err := record(ctx, a, items, reason); err != nil {
			return err
		}
	}
	return names.Forget(ctx, a, items)
}

// IsRecorded reports whether the archive's version has all of some items as withdrawn.
func IsRecorded(a *archive.Archive, items []mesh.ItemID) (bool, error) {
	log, err := withdrawal.ReadLog(a.Version)
	return !slices.ContainsFunc(items, func(id mesh.ItemID) bool { return !log.Items[id] }), err
}

func record(ctx context.Context, a *archive.Archive, items []mesh.ItemID, reason string) error {
	if _, err := a.Root(); err != nil { // first, since a person may take long to type
		return err
	}
	past := newPastStripes(items)
	if err := past.read(ctx, a); err != nil { // and so may this, so the folder is not yet taken
		return err
	}
	return place.Signing(a, func() error {
		log, errLog := withdrawal.ReadLog(a.Version)
		begun, errBegun := packer.NeverListedWith(a, items)
		if err := cmp.Or(errLog, errBegun, past.read(ctx, a), names.CheckMayGo(a, items)); err != nil {
			return err
		}
		notice := withdrawal.Notice{Time: a.Now(), Reason: reason}
		notice.Items = slices.DeleteFunc(slices.Clone(items), func(id mesh.ItemID) bool { return log.Items[id] })
		notice.Shards = slices.DeleteFunc(health.Distinct(slices.AppendSeq(begun, maps.Keys(past.shards))), func(id mesh.ItemID) bool { return log.Shards[id] })
		var d catalog.Draft
		withdrawal.Put(&d, log.Last, notice)
		if err := a.Version.Find(notice.Items, func(_ int, it catalog.Item) { d.Drop = append(d.Drop, it.ID) }); err != nil {
			return err
		}
		if err := names.NoteWithdrawing(a, notice.Items); err != nil {
			return err
		}
		if err := a.Commit(d); !errors.Is(err, archive.ErrNoChange) {
			return err
		}
		return nil
	})
}

// pastStripes finds the shards of every stripe in which some items have lain. Holders keep those of a retired stripe for a week or more.
type pastStripes struct {
	prefixes map[string]bool
	shards   map[mesh.ItemID]bool
	// upTo is the last change that has been read.
	upTo mesh.CatalogRef
}

func newPastStripes(items []mesh.ItemID) *pastStripes {
	p := &pastStripes{prefixes: map[string]bool{}, shards: map[mesh.ItemID]bool{}}
	for _, id := range items {
		p.prefixes[string(stripe.PrefixOf(id))] = true
	}
	return p
}

// read takes in the changes that it has not read. It goes backwards, since a stripe is listed no later than its layouts.
func (p *pastStripes) read(ctx context.Context, a *archive.Archive) error {
	if p.upTo.Seq > 0 && a.Store.Expect(p.upTo) != nil { // it has been set aside
		p.upTo, p.shards = mesh.CatalogRef{}, map[mesh.ItemID]bool{}
	}
	sought := map[stripe.ID]bool{}
	for seq := a.Version.Ref().Seq; seq > 0 && (seq > p.upTo.Seq || len(sought) > 0); seq-- {
		listed := catalog.RecordList{}
		err := a.Store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
			if key.Kind == catalog.StripeKind {
				listed.Add(key, value)
			} else if seq > p.upTo.Seq && p.prefixes[string(stripe.ItemPrefix(key))] {
				if e, is := stripe.DecodeExtent(value); is {
					sought[e.Stripe] = true
				}
			}
		})
		for id := range sought {
			if s, found, _ := stripe.Get(listed, id); found { // a list gives no errors
				delete(sought, id)
				for _, shard := range s.Shards {
					p.shards[shard] = true
				}
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("looking for the stripes that have had the items: %w", err)
		}
	}
	p.upTo = a.Version.Ref()
	return nil
}
