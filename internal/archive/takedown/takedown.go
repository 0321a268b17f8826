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
	// Stock are the copies that stock servers may still serve, and Deaf those at daemons that do not follow the mesh's verdicts.
	// Both go on until somebody deletes the files. AskHolders finds them.
	Stock []Copy `json:"stock_copies,omitempty"`
	Deaf  []Copy `json:"copies_at_daemons_without_verdicts,omitempty"`
	// Unasked are the daemons that have had the bytes, are not retired, do not answer, and are not known to follow verdicts.
	Unasked []string `json:"unasked_daemons,omitempty"`
	// Tombstones are recorded as the Items are, so that no private import brings their bytes back.
	Tombstones []mesh.ItemID `json:"tombstones,omitempty"`
	// Unsearched are the private folders and older snapshots that may have more of the bytes.
	Unsearched archive.Listing[archive.Problem] `json:"unsearched"`

	// unmeant are the items that were only an earlier or dropped version of what was named, and paths what that was.
	unmeant []mesh.ItemID
	paths   []string
	past    *pastStripes
	// carried means that the takedown is recorded, and this is no dry run.
	carried bool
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
	found, err := names.EveryVersion(a, o, recursive, targets...)
	if err != nil {
		return nil, err
	}
	p := &Plan{Items: found.Items, Tombstones: found.Tombstones, Unsearched: found.Unsearched}
	meant := found.WerePresent
	for _, target := range targets {
		if id, notID := mesh.ParseItemID(target); notID == nil {
			meant[id] = true
		} else if path, err := names.Absolute(target); err == nil {
			p.paths = append(p.paths, path)
		}
	}
	files, private := found.Private, map[mesh.ItemID]bool{}
	for _, f := range files {
		private[f.Item()] = true
	}
	filesOf := names.FilesOf
	if len(p.paths) == 0 { // all the names of an ID are meant, so none that is unread can be a bystander
		filesOf = names.KnownFilesOf
	}
	err = filesOf(a, p.Items, func(f names.File) error {
		if !private[f.ID] {
			files = append(files, f)
		} else if f.IsCurrent() && slices.Contains(p.paths, f.Path) { // the user has named the entry of an encrypted item
			meant[f.ID] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, f := range files {
		meant[f.ID] = meant[f.ID] || meant[f.Item()] || f.IsCurrent() && p.names(f)
	}
	for _, f := range files {
		if p.Files.Add(f); f.IsCurrent() && !meant[f.ID] {
			p.Bystanders.Add(f.Path)
		}
	}
	p.unmeant = slices.DeleteFunc(slices.Clone(p.Items), func(id mesh.ItemID) bool { return meant[id] || private[id] })
	if found.HasGaps {
		err = a.Version.Find(p.unmeant, func(_ int, it catalog.Item) { p.Bystanders.Add("whatever lost name had item " + it.ID.String()) })
	}
	return p, err
}

func (p *Plan) names(f names.File) bool {
	return slices.ContainsFunc(p.paths, func(path string) bool { return names.Within(f.Path, path) })
}

// ErrBystanders means that a takedown would take files that the user may not have meant.
var ErrBystanders = errors.New("nothing was withdrawn")

func bystandersError(others archive.Listing[string]) error {
	if others.Count == 0 {
		return nil
	}
	return fmt.Errorf("%w: an earlier version has the present bytes of %d other files, such as %q, which would go for good; "+
		"add --all-twins if they should, or give only the IDs that you mean, which --dry-run lists", ErrBystanders, others.Count, others.First[0])
}

// Carry is Withdraw for the plan. Unless allTwins is set, it fails with ErrBystanders if there are any, or if another folder has imported one since.
func (p *Plan) Carry(ctx context.Context, a *archive.Archive, reason string, allTwins bool) error {
	if allTwins {
		return p.withdraw(ctx, a, reason, func() error { return nil })
	} else if err := bystandersError(p.Bystanders); err != nil {
		return err
	}
	return p.withdraw(ctx, a, reason, func() error {
		var others archive.Listing[string]
		err := names.FilesOf(a, p.unmeant, func(f names.File) error {
			if f.IsCurrent() && !p.names(f) {
				others.Add(f.Path)
			}
			return nil
		})
		return cmp.Or(err, bystandersError(others))
	})
}

// Withdraw signs the root's change that records a takedown and drops its items. It then takes their names away, with the folder's key.
// It does only what is left to do, so it can be repeated after a crash, or after another folder's change has won.
func Withdraw(ctx context.Context, a *archive.Archive, items []mesh.ItemID, reason string) error {
	return (&Plan{Items: items}).Carry(ctx, a, reason, true)
}

// withdraw calls check at the moment of signing the record.
func (p *Plan) withdraw(ctx context.Context, a *archive.Archive, reason string, check func() error) error {
	if err := withdrawal.CheckReason(reason); err != nil {
		return err
	}
	if err := a.Ready(); err != nil {
		return err
	}
	items := p.IDs()
	if done, err := IsRecorded(a, items); err != nil {
		return err
	} else if !done {
		if err := record(ctx, a, items, reason, p.stripes(), check); err != nil {
			return err
		}
	}
	p.carried = true
	return names.Forget(ctx, a, items)
}

func (p *Plan) stripes() *pastStripes {
	if p.past == nil {
		p.past = newPastStripes(p.Items)
	}
	return p.past
}

// IsRecorded reports whether the archive's version has all of some items as withdrawn.
func IsRecorded(a *archive.Archive, items []mesh.ItemID) (bool, error) {
	log, err := withdrawal.ReadLog(a.Version)
	return !slices.ContainsFunc(items, func(id mesh.ItemID) bool { return !log.Items[id] }), err
}

func record(ctx context.Context, a *archive.Archive, items []mesh.ItemID, reason string, past *pastStripes, check func() error) error {
	if _, err := a.Root(); err != nil { // first, since a person may take long to type
		return err
	}
	if err := past.read(ctx, a); err != nil { // and so may this, so the folder is not yet taken
		return err
	}
	return place.Signing(a, func() error {
		log, errLog := withdrawal.ReadLog(a.Version)
		begun, errBegun := packer.NeverListedWith(a, items)
		if err := cmp.Or(errLog, errBegun, past.read(ctx, a), names.CheckMayGo(a, items), check()); err != nil {
			return err
		}
		var d catalog.Draft
		notice := withdrawal.Notice{Time: a.Now(), Reason: reason, Items: items, Shards: health.Distinct(slices.AppendSeq(begun, maps.Keys(past.shards)))}
		notice.Items = log.Add(&d, notice)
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
