package check

import "github.com/auditmesh/auditmesh/history/format"

// penaltiesFollowCatalog wants each row to have the conviction and the limit on downloads of the catalog that its
// verdict adopts, and no others. So auditors can neither frame a provider that way, nor spare one.
func penaltiesFollowCatalog(h *History, r *Result) {
	for _, v := range h.whole() {
		catalog := h.catalogs[v.After.Catalog]
		if catalog == nil {
			continue
		}
		for _, audited := range v.table.Providers {
			penalty, shown := catalog.Penalties[audited.ID], v.table.Published(audited.ID)
			want := penalized(audited, penalty, v.table.Earned[audited.ID].JobShare)
			r.expect(shown == want, "epoch %d has the row %+v, where the catalog makes it %+v", v.Epoch, shown, want)
		}
	}
}

func penalized(p format.Provider, penalty format.Penalty, jobShare int) format.Provider {
	storage, i := max(p.Share-jobShare, 0), &p.Inspection
	i.Penalty, i.Cut = penalty, storage-storage*(100-penalty.CutPercent)/100
	standing := "failed-downloads"
	if penalty.Failed != "" {
		standing, i.Forfeit = "failed-inspection", storage-i.Cut
	}
	p.Share -= i.Cut + i.Forfeit
	if p.Standing != "retired" && (penalty.Failed != "" || penalty.CutPercent == 100) {
		p.Standing, p.Disputed, p.Unverified = standing, false, false
	}
	return p
}

// penaltyOn returns how much of a provider's audited share in a verdict is not paid, if the latest verdict is last.
func penaltyOn(v, last *verdict, provider int) int {
	if withheld(v, last, provider) {
		return max(v.table.Providers[provider].Share-v.table.Earned[provider].JobShare, 0)
	}
	return v.table.Published(provider).Inspection.Cut
}

// withheld reports whether a conviction in the verdict last takes a provider's pay for storage in v.
func withheld(v, last *verdict, provider int) bool {
	now := last.table.Published(provider).Inspection
	return now.Failed != "" && v.Epoch > now.LastPassed && v.PaysForSeen()
}
