package inspector

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrOverLimit means that some penalties were left unsigned, since the auditors would refuse a change with them.
var ErrOverLimit = errors.New("over the daily limit of a working key")

// Verdicts tells of the mesh's verdicts.
type Verdicts struct {
	// Latest is the epoch of the newest.
	Latest mesh.Epoch
	// Adopted returns the number of the newest change that an epoch's verdict adopts.
	Adopted func(mesh.Epoch) (uint64, error)
}

// Impose signs one change with those of some penalties that the key's daily limits allow, and returns them. It
// leaves out any whose provider no longer stands as From says. If it leaves some for another day, it also returns ErrOverLimit.
func Impose(a *archive.Archive, verdicts Verdicts, penalties []Penalty) (signed []Penalty, err error) {
	if err := a.Begin(); err != nil {
		return nil, err
	}
	left, err := leftToday(a, verdicts, penalties)
	if err != nil {
		return nil, err
	}
	var d catalog.Draft
	key, working := a.Version.Charter().WorkingKey(a.Secret.Public().Sign)
	over, change := 0, a.Version.Ref().Seq+1
	for _, penalty := range penalties {
		if int(penalty.Provider) >= len(a.Version.Providers()) { // another chain has displaced the one that listed it
			continue
		}
		p := a.Version.Providers()[penalty.Provider]
		if SanctionOf(&p) != penalty.From || penalty.From == penalty.To {
			continue
		}
		due := penalty.To
		if penalty.To = left.Grant(penalty); penalty.To != due {
			over++
		}
		if penalty.To == penalty.From {
			continue
		}
		penalty.Change.Seq = change
		penalty.apply(&p, verdicts.Latest+1)
		if !working || key.Kinds.Has(grounds.Kind()) {
			grounds.Put(&d, p.ID, penalty.Grounds)
		}
		d.Providers, signed = append(d.Providers, p), append(signed, penalty)
	}
	if len(signed) > 0 {
		if err := a.Commit(d); err != nil {
			return nil, err
		}
	}
	for i := range signed {
		signed[i].Change = a.Version.Ref()
	}
	if over > 0 {
		err = fmt.Errorf("%d penalties are %w; they wait, unless the root signs them with 'auditmesh archive convict --root'", over, ErrOverLimit)
	}
	return signed, err
}

func (p Penalty) newConviction() bool { return p.To.Convicts() && p.To.Conviction != p.From.Conviction }

func (p Penalty) newCut() bool {
	return p.To.CutPercent > 0 && (p.To.CutPercent != p.From.CutPercent || p.To.MonthlyBytes != p.From.MonthlyBytes)
}

func (p Penalty) apply(to *catalog.Provider, epoch mesh.Epoch) {
	if p.newConviction() {
		to.SetConviction(catalog.Conviction{Failed: p.To.Conviction.Failed, LastPassed: p.To.Conviction.LastPassed, Change: p.Change.Seq})
	} else if !p.To.Convicts() {
		to.SetConviction(catalog.Conviction{})
	}
	if p.newCut() {
		to.SetDownloadLimit(catalog.DownloadLimit{MonthlyBytes: p.To.MonthlyBytes, PayPercent: 100 - p.To.CutPercent, Since: epoch, Change: p.Change.Seq})
	} else if p.To.CutPercent == 0 {
		to.SetDownloadLimit(catalog.DownloadLimit{})
	}
}

// An Allowance is how many more penalties a key may sign today.
type Allowance struct {
	convictions, limits int
	// reserved of the limits are kept for stops, so that providers cannot use them up by stating one limit after another.
	reserved int
}

// AllowanceAfter returns what a working key has left, in a catalog with those providers. all is what all working keys have spent.
func AllowanceAfter(spent, all catalog.Amounts, providers []catalog.Provider) Allowance {
	convictions, limits := catalog.DailyPenalties(providers, all)
	return Allowance{int(convictions) - int(spent.Convictions), int(limits) - int(spent.DownloadLimits), int(limits / 2)}
}

// Amounts returns what a penalty counts for, against the daily limits.
func (p Penalty) Amounts() (a catalog.Amounts) {
	if p.newConviction() {
		a.Convictions = 1
	}
	if p.newCut() {
		a.DownloadLimits = 1
	}
	return a
}

// Grant spends on a penalty, and returns the sanction that is to be listed. That is p.From if too little is left. A conviction
// that the inspector has decided on and that must wait becomes a stop meanwhile, since a key may sign five times as many of those.
// A cut that must wait holds up no conviction, and keeps no provider unlisted that is to be listed again.
func (left *Allowance) Grant(p Penalty) Sanction {
	stop := Penalty{From: p.From, To: Sanction{CutPercent: 100}}
	bare := Penalty{From: p.From, To: p.From.Stated().With(p.To.Conviction)}
	switch {
	case left.take(p):
		return p.To
	case p.newConviction() && left.take(bare):
		return bare.To
	case !p.To.Convicts() && p.From.Stops() && !p.To.Stops():
		return Sanction{}
	case p.newConviction() && p.Tested && !p.From.Stops() && left.take(stop):
		return stop.To
	}
	return p.From
}

func (left *Allowance) take(p Penalty) bool {
	after := *left
	if p.newConviction() {
		if after.convictions--; after.convictions < 0 {
			return false
		}
	}
	if p.newCut() {
		if after.limits--; after.limits < 0 || p.To.MonthlyBytes > 0 && !p.Stopped && after.limits < after.reserved {
			return false
		}
	}
	*left = after
	return true
}

// leftToday counts as the auditors do, but from a little further back, since some may lack the newest verdict.
// A change that they refused would hold up all later ones.
func leftToday(a *archive.Archive, verdicts Verdicts, penalties []Penalty) (Allowance, error) {
	key := a.Secret.Public().Sign
	if _, working := a.Version.Charter().WorkingKey(key); !working || !slices.ContainsFunc(penalties, func(p Penalty) bool { return p.newConviction() || p.newCut() }) {
		return Allowance{convictions: len(penalties), limits: len(penalties)}, nil
	}
	const margin = 3
	schedule, since := a.Genesis.Schedule, a.Genesis.Catalog.Seq
	if back := mesh.Epoch(max(24*time.Hour/schedule.EpochLength(), 1)) + margin; verdicts.Latest >= schedule.First+back {
		var err error
		if since, err = verdicts.Adopted(verdicts.Latest - back); err != nil {
			return Allowance{}, fmt.Errorf("cannot tell how many penalties this key has signed in a day: %w", err)
		}
	}
	var spent, all catalog.Amounts
	for seq := since + 1; seq <= a.Version.Ref().Seq; seq++ {
		h, amounts, err := a.Store.Amounts(seq)
		if err != nil {
			return Allowance{}, err
		} else if h.Signer == key {
			spent = spent.Plus(amounts)
		}
		if h.Signer != a.Version.Charter().Root() {
			all = all.Plus(amounts)
		}
	}
	return AllowanceAfter(spent, all, a.Version.Providers()), nil
}
