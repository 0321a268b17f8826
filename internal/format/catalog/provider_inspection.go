package catalog

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Conviction says that a provider has failed the archive's inspections. It holds until the archive takes it away.
type Conviction struct {
	Failed mesh.InspectionKind `json:"failed"`
	// LastPassed is the last epoch in which the provider passed that kind, or 0. It is not paid for storage in later ones.
	LastPassed mesh.Epoch `json:"last_passed"`
	// Change is the number of the change that made it. Auditors count a key's convictions by that.
	Change uint64 `json:"change"`
}

// A DownloadLimit says that a provider serves downloads only within a limit, and what that does to its pay. It is no conviction.
type DownloadLimit struct {
	// MonthlyBytes is the limit that it states. It is 0 if inspections have found that it does not serve them just now.
	MonthlyBytes uint64 `json:"monthly_bytes"`
	// PayPercent is under 100. At 0 the provider is listed as failed, and its copies do not count.
	PayPercent uint8 `json:"pay_percent"`
	// Since is the epoch in which the archive signed it, and Change the number of that change.
	Since  mesh.Epoch `json:"since"`
	Change uint64     `json:"change"`
}

var (
	providerConviction = wire.Required(providerFields, 50, "conviction", func(c Conviction, w *wire.Writer) {
		w.Uint(uint64(c.Failed))
		w.Uint(uint64(c.LastPassed))
		w.Uint(c.Change)
	}, func(r *wire.Reader) Conviction {
		c := Conviction{mesh.InspectionKind(r.UintUpTo(uint64(mesh.LastInspectionKind))), readEpoch(r), r.Uint()}
		if c.Failed == 0 {
			r.Failf("it names no kind of inspection")
		}
		return c
	})
	providerDownloadLimit = wire.Required(providerFields, 51, "limit on downloads", func(l DownloadLimit, w *wire.Writer) {
		w.Uint(l.MonthlyBytes)
		w.Uint(uint64(l.PayPercent))
		w.Uint(uint64(l.Since))
		w.Uint(l.Change)
	}, func(r *wire.Reader) DownloadLimit {
		return DownloadLimit{r.Uint(), uint8(r.UintUpTo(99)), readEpoch(r), r.Uint()}
	})
)

// readEpoch refuses what a verifier with 53-bit numbers could not read from a verdict's row.
func readEpoch(r *wire.Reader) mesh.Epoch { return mesh.Epoch(r.UintUpTo(1 << 52)) }

// Conviction returns the provider's conviction, and whether it has one.
func (p *Provider) Conviction() (Conviction, bool) { return providerConviction.Get(p.Fields) }

// SetConviction replaces the provider's conviction. The zero value takes it away.
func (p *Provider) SetConviction(c Conviction) { setUnlessZero(providerConviction, &p.Fields, c) }

// DownloadLimit returns the provider's limit on downloads, and whether it has one.
func (p *Provider) DownloadLimit() (DownloadLimit, bool) { return providerDownloadLimit.Get(p.Fields) }

// SetDownloadLimit replaces the provider's limit on downloads. The zero value takes it away.
func (p *Provider) SetDownloadLimit(l DownloadLimit) {
	setUnlessZero(providerDownloadLimit, &p.Fields, l)
}

func setUnlessZero[T comparable](field wire.Field[T], in *wire.Fields, value T) {
	var zero T
	if value == zero {
		field.Clear(in)
	} else {
		field.Set(in, value)
	}
}

// penalties returns what a provider's record in change seq adds to that change's amounts.
func (p *Provider) penalties(seq uint64) (a Amounts) {
	if c, convicted := p.Conviction(); convicted && c.Change == seq {
		a.Convictions++
	}
	if l, limited := p.DownloadLimit(); limited && l.Change == seq {
		a.DownloadLimits++
	}
	return a
}

// checkPenalties refuses a working key's edit of a conviction or a limit on downloads, unless the key may inspect
// and the new value names this change. One that named another change would not count towards the key's daily limit.
func (s signer) checkPenalties(prev *Version, p *Provider) error {
	var old Provider
	if int(p.ID) < len(prev.Providers()) {
		old = prev.Providers()[p.ID]
	}
	conviction, convicted := p.Conviction()
	oldConviction, _ := old.Conviction()
	limit, limited := p.DownloadLimit()
	oldLimit, hadLimit := old.DownloadLimit()
	newConviction, newLimit := conviction != oldConviction, limit != oldLimit || limited != hadLimit
	switch seq := prev.Ref().Seq + 1; {
	case (newConviction || newLimit) && !s.working.Rights.Has(mesh.MayInspect):
		return s.refusal("convict or pardon providers, or change their pay")
	case newConviction && convicted && conviction.Change != seq, newLimit && limited && limit.Change != seq:
		return s.refusal("give a penalty the number of another change")
	}
	return nil
}
