package packer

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
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Request is what the command place asks of stripes.
type Request struct {
	// Coding, unless nil, becomes the code of Folder, or of the archive if that is empty.
	Coding *settings.Coding
	// Folder is an absolute path.
	Folder string
	// Convert gives stripes to the files under Folder that have whole copies.
	Convert bool
	// PreferCopies makes whole copies wherever no code is stated.
	PreferCopies bool
}

// Place is place.PlaceWithNames in an archive that may have stripes. If it refuses a request, it has signed nothing.
func (p *Packer) Place(ctx context.Context, copies int, r Request) (*place.Copied, error) {
	p.placing, p.copies = true, copies
	if r.PreferCopies && !p.Codes.Archive.Stated {
		p.Codes.Archive = settings.WholeCopies
	}
	if r.Coding != nil && r.Folder == "" {
		p.Codes.Archive = *r.Coding
	} else if r.Coding != nil {
		p.Codes.setFolder(r.Folder, *r.Coding)
	}
	if err := p.check(ctx, copies, r); err != nil {
		return nil, err
	}
	if err := p.remember(ctx, r); err != nil {
		return nil, err
	}
	how := p.witness.Watching(p.archive, p.how)
	how.Coded = func(id mesh.ItemID, homes int, paths []string) bool { // the homes may have changed since Pack counted them
		coded := !p.left[id] && (p.passed.has(id) || p.Codes.Coded(id, homes, paths))
		if coded && !p.passed.has(id) {
			p.awaiting = append(p.awaiting, id)
		}
		return coded
	}
	how.Pack = func(ctx context.Context, each transfer.EachItem) (uint64, error) {
		before := p.spent
		_, err := p.Pack(ctx, each)
		if err == nil && r.Convert {
			err = p.Convert(ctx, cmp.Or(r.Folder, "/"))
		}
		return p.spent - before, err
	}
	got, err := p.placeUntilStored(ctx, how)
	if err == nil && !p.how.DryRun {
		err = place.SweepSpool(ctx, p.archive, p.how)
	}
	if got != nil {
		p.Report().AddTo(got)
	}
	return got, err
}

// placeTries is how often place starts over, if its last look finds items that are not stored and that no step has reported.
const placeTries = 3

// placeUntilStored places, and then tests what the folder had imported when it began. Whatever is not stored at the end is in a report.
func (p *Packer) placeUntilStored(ctx context.Context, how transfer.Copying) (got *place.Copied, err error) {
	imports, err := unconfirmed.Open(p.archive)
	if err != nil {
		return nil, err
	}
	for try, earlier := 1, new(place.Copied); ; try, earlier = try+1, got {
		if got, err = place.PlaceWithNames(ctx, p.archive, p.copies, how); got != nil {
			got.AddEarlier(earlier)
		}
		if err != nil || p.how.DryRun {
			return got, err
		}
		if err := p.confirm(ctx, imports); err != nil { // last, since the steps before take any holder and any layout for true
			return got, err
		}
		left, err := p.unreported(ctx, got)
		if err != nil || len(left) == 0 || got.Deferred+p.report.Deferred > 0 {
			return got, err
		}
		if try == placeTries {
			for id, problem := range left {
				got.Fail(id, problem)
			}
			return got, nil
		}
		if p.awaiting = nil; how.MaxBytes > 0 {
			how.MaxBytes = max(p.how.MaxBytes-min(p.how.MaxBytes, got.Bytes+p.spent), 1)
		}
	}
}

// unreported returns the items that are not stored, and that neither report has. It leaves
// out the versions of files that were replaced or deleted before they were placed, which are counted apart.
func (p *Packer) unreported(ctx context.Context, got *place.Copied) (map[mesh.ItemID]archive.Problem, error) {
	coding := health.CodingOf(p.archive.Version)
	err := place.EachOf(p.archive.Version, p.awaiting, func(it catalog.Item) error {
		if len(it.Holders) == 0 && !coding.IsCoded(it) {
			p.unplaced[it.ID] = health.Unplaced
		}
		return nil
	})
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(p.unplaced)), func(id mesh.ItemID) bool { return got.HasFailed(id) || p.passed.hasFailed(id) })
	if len(ids) == 0 || err != nil {
		return nil, err
	}
	originals, err := place.FindOriginals(ctx, p.archive, ids, transfer.Copying{})
	left := map[mesh.ItemID]archive.Problem{}
	for _, id := range ids {
		if p.unplaced[id] != health.Unplaced || !originals.IsOutdated(id) {
			left[id] = archive.Problem{
				What: append(originals.Paths[id], id.String())[0],
				Why:  fmt.Sprintf("by the newest verdict and its holders' answers it is %v; keep the file, and run the command again", p.unplaced[id]),
			}
		}
	}
	return left, err
}

// check refuses a request that cannot be met.
func (p *Packer) check(ctx context.Context, copies int, r Request) error {
	folder := cmp.Or(r.Folder, "/")
	if r.Folder != "" && (r.Convert || r.Coding != nil && r.Coding.Stated) { // a mistyped path would change nothing
		switch err := names.Under(p.archive, folder, func(names.File) error { return errEnough }); {
		case err == nil:
			return fmt.Errorf("no imported file is under %q", folder)
		case !errors.Is(err, errEnough):
			return err
		}
	}
	if !r.Convert && (r.Coding == nil || r.Coding.Code == stripe.Code{}) {
		return nil
	}
	w, err := p.newWriter(ctx)
	if err != nil {
		return err
	}
	homes := w.sender.Homes()
	code := p.Codes.under(homes, folder)
	if code == (stripe.Code{}) {
		return fmt.Errorf("there is no code to convert to: either the archive keeps whole copies, or its %d homes are too few for a default; give one with --code", homes)
	}
	if err := checkHomes(code, homes); err != nil || !r.Convert {
		return err
	}
	stored, err := place.StoredCopies(p.archive)
	return cmp.Or(err, CheckReplaces(code, max(copies, stored.Copies)))
}

// remember stores the request's code. A depositor's holds only for the run, since that key leaves the archive's settings alone.
func (p *Packer) remember(ctx context.Context, r Request) error {
	a := p.archive
	if r.Coding == nil || p.how.DryRun {
		return nil
	}
	if err := a.Ready(); err != nil {
		return err
	}
	switch {
	case r.Folder != "":
		return names.SetFolderCode(ctx, a, r.Folder, *r.Coding)
	case !a.May(mesh.MayRelease):
		return nil
	}
	return place.Signing(a, func() error {
		edits := settings.Edits{}
		edits.PutCoding(*r.Coding)
		return commitEdits(a, edits)
	})
}
