package place

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// patienceFile is where earlier releases noted the patience of the last repair. It moves into the settings.
	patienceFile = "patience.json"
	// DefaultCopies is the number of copies in an archive that has never stated one.
	// See journal/decisions/choosing-the-defaults.md.
	DefaultCopies = 4
)

// ErrCopiesUnknown means that the settings have no number of copies, and the items do not show one.
var ErrCopiesUnknown = errors.New("the archive has not said how many copies to keep")

// Wanted is the number of copies that the archive keeps of each item. The catalog cannot
// stand in for it: three holders may be three wanted, or two with one half moved.
type Wanted struct {
	Copies int `json:"copies"`
	// Inferred means that nobody stated the number, and it was read from the catalog.
	Inferred bool `json:"inferred,omitempty"`
}

// StoredCopies returns the number in the archive's settings, which is 0 if they have none.
func StoredCopies(a *archive.Archive) (Wanted, error) {
	s, err := settings.Read(a.Version)
	return Wanted{s.Copies, s.Inferred}, err
}

// UsualCopies returns how many copies place makes if it is given no number: the archive's, or the default if
// it has never chosen one. A mesh with too few daemons for DefaultCopies gets one less, and so does one that has copies already.
func UsualCopies(a *archive.Archive) (int, error) {
	w, err := WantedCopies(a, 0)
	switch {
	case !w.Inferred || w.Copies > 1 || err != nil && !errors.Is(err, ErrCopiesUnknown):
		return w.Copies, err
	case w.Copies == 0:
		return defaultCopies(a), nil
	case w.Copies == 1: // which any inventory gives, whatever the archive wants
		if chosen, unread := placedMost(a); chosen || unread != nil {
			return w.Copies, cmp.Or(unread, err)
		}
	}
	return DefaultCopies - 1, nil
}

// defaultCopies returns the number for an archive that has neither stated one, nor made any whole copy.
func defaultCopies(a *archive.Archive) int {
	if countDaemons(a) < DefaultCopies {
		return DefaultCopies - 1
	}
	return DefaultCopies
}

// placedMost reports whether the archive itself made the copies of most items. IDs are hashes, so the first are a fair sample.
func placedMost(a *archive.Archive) (bool, error) {
	const sample = 1000
	var items int
	var held []mesh.ItemID
	errEnough := errors.New("the sample is complete")
	err := a.Version.Items(func(it catalog.Item) error {
		if settings.Is(it) {
			return nil
		}
		if slices.ContainsFunc(it.Holders, func(h catalog.Holder) bool { return h.Due == 0 }) {
			held = append(held, it.ID)
		}
		if items++; items == sample {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return false, err
	}
	inventoried, err := a.Inventoried(held)
	placed := slices.DeleteFunc(inventoried, func(is bool) bool { return is })
	return 2*len(placed) > items, err
}

func countDaemons(a *archive.Archive) (daemons int) {
	for _, p := range a.Version.Providers() {
		if p.Kind == catalog.Daemon && !p.Retired {
			daemons++
		}
	}
	return daemons
}

// editSettings takes the folder, and signs the change that edit makes to the settings, if it makes any.
func editSettings(a *archive.Archive, edit func(*settings.Settings) error) error {
	if err := a.Begin(); err != nil {
		return errors.Join(err, a.Close())
	}
	d, changed, err := settings.Edit(a.Version, edit)
	if changed {
		err = a.Commit(d)
	}
	return errors.Join(err, a.Close())
}

// SetCopies stores a number, even one that is lower than before.
func SetCopies(a *archive.Archive, copies int) error {
	if err := checkCopies(copies); err != nil {
		return err
	}
	return editSettings(a, func(s *settings.Settings) error {
		s.Copies, s.Inferred = copies, false
		return nil
	})
}

// FollowInventory calls list, which lists an inventory. If most items then have more holders than
// before, a number that nobody stated rises with them, so that the inventory's copies are replaced too.
// The number is never lowered or discarded, since a service may be working by it.
func FollowInventory(a *archive.Archive, list func() error) error {
	if w, err := StoredCopies(a); err != nil {
		return err
	} else if !w.Inferred {
		return list()
	}
	before, _, err := countHolders(a)
	if err != nil {
		return err
	}
	if err := list(); err != nil {
		return err
	}
	after, _, err := countHolders(a)
	if err != nil || after <= before {
		return err
	}
	return editSettings(a, func(s *settings.Settings) error {
		if s.Inferred {
			s.Copies = max(s.Copies, after)
		}
		return nil
	})
}

// WantedCopies returns the number of copies to keep, once a command has asked for some, or
// for 0 if it names no number. Asking never lowers the number.
//
// A catalog has none if an earlier release or only inventories made it. The number then comes from its
// items. With ErrCopiesUnknown, it is what most items list, and some would lose copies by it.
func WantedCopies(a *archive.Archive, asked int) (Wanted, error) {
	w, err := StoredCopies(a)
	if err == nil && w.Copies == 0 {
		w.Inferred = true
		w.Copies, err = copiesInCatalog(a, asked)
	}
	if asked >= w.Copies && asked > 0 {
		w = Wanted{Copies: asked}
	}
	return w, err
}

// countHolders returns the number of holders that most items have, and the highest. Both are 0 if no item has any.
func countHolders(a *archive.Archive) (usual, highest int, err error) {
	items := map[int]int{} // by their number of holders
	superseded, coding := supersededCopies(a), health.CodingOf(a.Version)
	coding.ExpectScan()
	err = a.Version.Items(func(it catalog.Item) error {
		if !coding.IsShard(it) { // which has one holder, whatever the archive wants
			items[len(it.Holders)-superseded[it.ID]]++
		}
		return nil
	})
	if delete(items, 0); err != nil || len(items) == 0 {
		return 0, 0, err
	}
	counts := slices.Sorted(maps.Keys(items))
	slices.Reverse(counts) // so that the higher wins a tie
	return slices.MaxFunc(counts, func(x, y int) int { return items[x] - items[y] }), counts[0], nil
}

// copiesInCatalog returns the number of holders that most items have. If some have more and no number
// is asked for, the stored names must confirm it. Those have the most that any place has asked for.
func copiesInCatalog(a *archive.Archive, asked int) (int, error) {
	usual, highest, err := countHolders(a)
	if err != nil || highest == usual || asked > 0 {
		return usual, err
	}
	ofNames, err := names.CopiesOfOwnNames(a, supersededCopies(a))
	if err == nil && ofNames != usual {
		err = fmt.Errorf("%w, and most items have %d while some have %d; give the number once, with --copies", ErrCopiesUnknown, usual, highest)
	}
	return usual, err
}

// AdoptPolicy returns the policy that a repair works by, given what it asks for. It stores a number of
// copies that is higher than before. It also stores the patience, so that place and move give up on no provider sooner.
//
// It also checks that changes can be signed. A dry run needs neither lock nor key, and stores nothing.
func AdoptPolicy(a *archive.Archive, asked health.Policy, dryRun bool) (health.Policy, error) {
	if asked.Copies != 0 {
		if err := checkCopies(asked.Copies); err != nil {
			return asked, err
		}
	}
	policy := asked
	adopt := func(s *settings.Settings) error {
		w, err := WantedCopies(a, asked.Copies)
		if w.Copies == 0 && err == nil { // no item has whole copies yet
			policy.Copies = defaultCopies(a)
			if a.Totals().Items > 0 { // otherwise providers may still be joining
				w = Wanted{Copies: policy.Copies}
			}
		} else {
			policy.Copies = w.Copies
		}
		if !dryRun && !a.May(mesh.MayRelease) && (s.Copies == w.Copies || s.Copies == 0 || s.Inferred) { // a depositor leaves the service's settings alone
			return err
		}
		s.Copies, s.Inferred, s.Patience = w.Copies, w.Inferred, longerThanDefault(policy.Patience)
		return err
	}
	if dryRun {
		err := adopt(new(settings.Settings))
		return policy, err
	}
	if err := editSettings(a, adopt); err != nil {
		return policy, err
	}
	return policy, archive.IgnoreAbsent(os.Remove(a.Path(patienceFile)))
}

// adoptWithLastPatience is AdoptPolicy for a command that has no patience of its own.
func adoptWithLastPatience(a *archive.Archive, copies int, dryRun bool) (health.Policy, error) {
	patience, err := lastPatience(a)
	if err != nil {
		return health.Policy{}, err
	}
	return AdoptPolicy(a, health.Policy{Copies: copies, Patience: patience}, dryRun)
}

// PolicyToJudge is AdoptPolicy for a look that changes nothing, with the numbers of folders.
// If the archive has no number, each item should have what most items list, or what it lists itself if that is more.
func PolicyToJudge(a *archive.Archive, asked health.Policy) (health.Policy, error) {
	policy, err := AdoptPolicy(a, asked, true)
	policy.More, policy.Coding = Exceptions(a), health.CodingOf(a.Version)
	if errors.Is(err, ErrCopiesUnknown) {
		policy.AsListed, err = true, nil
	}
	return policy, err
}

func checkCopies(copies int) error {
	if copies < 1 || copies > plan.MaxCopies {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", plan.MaxCopies, copies)
	}
	return nil
}

// lastPatience returns the archive's stored patience, or 0 for the defaults.
func lastPatience(a *archive.Archive) (uint32, error) {
	s, err := settings.Read(a.Version)
	if err == nil && s.Patience == 0 {
		_, err = a.ReadNote(patienceFile, &s.Patience)
	}
	return longerThanDefault(s.Patience), err
}

func longerThanDefault(patience uint32) uint32 {
	if patience <= health.DefaultPatience {
		return 0
	}
	return patience
}
