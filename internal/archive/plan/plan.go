// Package plan decides which copies an archive adds, where they go, and which it may
// give up. It has no sockets, disks or clocks, so a simulation can run it at any scale.
//
// There are three steps:
//
//   - Package health gives each copy of an item one [State], from a verdict.
//   - [Item] says how many copies to add and which may go. Adding a copy needs no
//     proof. Every release passes [Covered].
//   - A [Chooser] picks the providers for the new copies.
//
// No unfinished work is remembered between runs. So commands that overlap, or are
// interrupted, all work towards the same state: the wanted number of copies.
package plan

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// State is what is known of one copy.
type State uint8

// The states, from best to worst.
const (
	// Good means that the newest verdict verified the holder as passing, and has nothing against the copy.
	Good State = iota
	// Unverified means that nothing is proved against the copy, and nothing recent for it. Its holder is
	// new, or the verdict is late or did not verify the holder, or one auditor claims that it is lost.
	Unverified
	// Assigned means that the holder still has time to get the copy.
	Assigned
	// Failing means that the copy may not be served just now: its holder has failed or is
	// suspended, which may be a reboot.
	Failing
	// Lapsed means that the holder used to pass, and auditors can no longer ask it, or that a whole read of the copy is overdue.
	Lapsed
	// Absent means that the copy has not been served for longer than a reboot takes. It is replaced.
	// It also stays listed, and counts again if it returns.
	Absent
	// Abandoned means that the copy has not been served for weeks, or is absent from a full list. It is released once replaced.
	Abandoned
	// Lost means that the copy is proved missing or damaged. It is released once replaced,
	// and not before, because its sound parts may be the last.
	Lost
)

var stateNames = [...]string{"good", "unverified", "assigned", "failing", "lapsed", "absent", "abandoned", "lost"}

func (s State) String() string { return stateNames[s] }

// Gone reports whether a copy in this state needs a replacement.
func (s State) Gone() bool { return s >= Absent }

// An Outage says for how long a Failing copy is known not to have been served.
type Outage uint8

// The outages. What liars alone could have said is NoOutage.
const (
	NoOutage    Outage = iota
	BriefOutage        // it may be a reboot
	LongOutage
)

// An item waits longer for a missing copy the more others it has. These are the two lower steps.
const (
	// MinServed copies should be served at every moment.
	MinServed = 2
	// MinPresent copies should not be Absent. Further ones are waited for while they are Awaited.
	MinPresent = 3
)

// MaxCopies is the most that an item may want. The rest of its list of holders is room for replacements.
const MaxCopies = catalog.MaxHolders / 2

// A Copy is one listed copy of an item.
type Copy struct {
	Provider mesh.ProviderID
	State    State
	Outage   Outage
	// Awaited marks an Absent copy whose holder is still likely to return.
	Awaited bool
	// Announced marks an Absent copy whose holder has said that it is away, and will be back.
	Announced bool
	// Partial marks a copy of a shard that is damaged or not served, at a holder that is up. Most of it may still be read.
	Partial bool
	// Leaving marks a copy that a command was asked to give up.
	Leaving bool
	// Proved means that the archive has just read the copy whole.
	Proved bool
	// Audited means that its holder has passed for a set time while it was audited for the copy.
	// That shows that the holder has the copy. It does not show that the copy is whole, since audits sample.
	Audited bool
	// Checked means that its daemon says that it has just read the copy whole.
	Checked bool
}

// Stays reports whether the copy counts towards the wanted number.
func (c Copy) Stays() bool { return !c.Leaving && !c.State.Gone() }

// Unwanted reports whether the copy is to be released once others cover it.
func (c Copy) Unwanted() bool { return c.Leaving || c.State >= Abandoned }

// CanCover reports whether the copy, once proved, may be relied on for a release.
func (c Copy) CanCover() bool { return c.State == Good && !c.Leaving }

// Counts reports whether the copy is one of the wanted number that a release must leave.
func (c Copy) Counts() bool { return c.CanCover() && (c.Proved || c.Audited) }

// Covered is the one test for every release. It reports whether an item keeps the wanted number of
// copies that count, of which one has just been verified whole. A daemon's word will do for that,
// unless its copy is the only one. The copies and their states must be those at the moment of signing.
func Covered(copies []Copy, wanted int) bool {
	var counted, proved, checked int
	for _, c := range copies {
		if c.Counts() {
			counted, proved, checked = counted+1, proved+count(c.Proved), checked+count(c.Checked)
		}
	}
	return counted >= wanted && (proved > 0 || checked > 0 && counted > 1)
}

// CoveredOnceVerified reports whether an item has enough copies for a release, if a verdict
// verifies those that it has not yet. It permits nothing, and only says that waiting can help.
func CoveredOnceVerified(copies []Copy, wanted int) bool {
	hopeful := 0
	for _, c := range copies {
		hopeful += count(!c.Leaving && c.State <= Unverified)
	}
	return hopeful >= max(wanted, 1)
}

// A Step is what to do about one item now.
type Step struct {
	// Add is how many new copies it needs.
	Add int
	// Release lists the holders whose copies may be given up.
	Release []mesh.ProviderID
	// Prove is how many more copies must be verified whole before the unwanted ones may go.
	// It is 0 if too few copies are good, since reading would then not help.
	Prove int
	// Cover is how many copies must count for that release.
	Cover int
}

// Item returns the step that brings an item closer to the wanted number of copies.
// A surplus of sound copies is left alone; see [Chooser.Surplus].
func Item(copies []Copy, wanted int) Step {
	var staying, awaited, announced, doubtful, lapsed, good, counted int
	var unwanted []mesh.ProviderID
	leaving, patient := false, canWait(copies)
	for _, c := range copies {
		leaving = leaving || c.Leaving
		switch {
		case c.Unwanted():
			unwanted = append(unwanted, c.Provider)
		case c.Stays():
			staying++
			doubtful += count(c.State == Failing || c.State == Lapsed)
			lapsed += count(c.State == Lapsed)
			good += count(c.CanCover())
			counted += count(c.Counts())
		case c.Announced && patient:
			announced++
		case c.Awaited:
			awaited++
		}
	}
	if leaving { // a move could not finish on doubtful or absent copies
		staying, awaited, announced = staying-doubtful, 0, 0
	}
	step := Step{Add: max(wanted-staying-announced-awaited, min(wanted, MinPresent)-staying-announced, 0)}
	if lapsed > 0 && lapsed == staying && !leaving { // no item may rest only on copies that nobody audits
		step.Add = max(step.Add, 1)
	}
	if left, outage := served(copies); left+step.Add == 1 && outage && wanted >= MinServed { // it is down to its last copy
		step.Add++
	}
	if step.Add > 0 && len(copies) == catalog.MaxHolders && len(unwanted) > 0 && !leaving {
		// No replacement can be listed first. So the worst copy makes room, by the test of an explicit release.
		worst := slices.MaxFunc(copies, compareOutlook)
		unwanted, wanted = []mesh.ProviderID{worst.Provider}, 1
	}
	step.Add, step.Cover = min(step.Add, catalog.MaxHolders-len(copies)), max(wanted, 1)
	switch {
	case len(unwanted) == 0:
	case Covered(copies, wanted):
		step.Release = unwanted
	case good >= step.Cover:
		step.Prove = max(step.Cover-counted, 1)
	}
	return step
}

// MakeRoom abandons the absent copy that is least likely to return, if an item's list of holders is full and
// has no worse one. Otherwise no replacement could be listed until one had been absent for weeks.
func MakeRoom(copies []Copy) {
	if len(copies) < catalog.MaxHolders {
		return
	}
	if worst := slices.MaxFunc(copies, compareOutlook); worst.State == Absent {
		copies[slices.Index(copies, worst)] = Copy{Provider: worst.Provider, State: Abandoned}
	}
}

// compareOutlook orders copies by state, and absent ones by how unlikely they are to return.
func compareOutlook(a, b Copy) int {
	return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(count(b.Announced), count(a.Announced)), cmp.Compare(count(b.Awaited), count(a.Awaited)))
}

// canWait reports whether an item has enough good copies to wait out an announced absence.
func canWait(copies []Copy) bool {
	good := 0
	for _, c := range copies {
		good += count(c.State <= Unverified)
	}
	return good >= MinServed
}

// served counts the copies that are not known to be down or gone. It also reports whether
// others have an outage that a single reboot cannot explain.
func served(copies []Copy) (left int, outage bool) {
	var brief, long int
	for _, c := range copies {
		switch {
		case c.State == Failing && c.Outage == LongOutage:
			long++
		case c.State == Failing && c.Outage == BriefOutage:
			brief++
		case !c.State.Gone():
			left++
		}
	}
	return left, long > 0 || brief > 1
}

// MayGoToNewcomer reports whether an item's new copy may go to a provider on probation. Only the last
// of a step may, and not if a release waits for it, or if an outage has left the item one copy.
func MayGoToNewcomer(copies []Copy, last bool) bool {
	left, outage := served(copies)
	return last && !slices.ContainsFunc(copies, Copy.Unwanted) && (left != 1 || !outage)
}

// Holders returns the providers of the copies that suit.
func Holders(copies []Copy, suits func(Copy) bool) (holders []mesh.ProviderID) {
	for _, c := range copies {
		if suits(c) {
			holders = append(slices.Grow(holders, len(copies)-len(holders)), c.Provider)
		}
	}
	return holders
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}
