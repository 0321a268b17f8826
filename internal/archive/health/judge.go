package health

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Judge gives copies their states, by one Health and one Policy. No other code judges a copy.
// It judges each provider once, so most copies cost one look into a slice. It is safe for concurrent use.
type Judge struct {
	Health *Health
	Policy Policy

	patience, longPatience, giveUp uint32
	// providers is by ID. Its last entry stands for all that are newer than the verdict.
	providers []standing
}

// A standing is what holds for all of a provider's copies.
type standing struct {
	plain plan.Copy // of a finished copy with no finding; its Provider is unset
	// findings reports whether the verdict or the archive's own reads name some of its copies.
	findings bool
	// sharesAddress reports whether another provider is listed at its address.
	sharesAddress bool
}

// Judge returns a judge by h, which must not change afterwards. It takes time in proportion to the providers and findings.
func (h *Health) Judge(policy Policy) *Judge {
	j := &Judge{Health: h, Policy: policy, patience: cmp.Or(policy.Patience, DefaultPatience)}
	j.longPatience = cmp.Or(policy.LongPatience, policy.Patience, DefaultLongPatience)
	j.giveUp = max(h.Epochs(cmp.Or(h.Away.GiveUp, settings.DefaultGiveUp)), j.patience)
	known := len(h.Providers)
	h.eachFinding(func(c Placed) { known = max(known, int(c.Provider)+1) })
	for p := range h.News {
		known = max(known, min(int(p)+1, catalog.MaxProviders))
	}
	for p := range h.SharedAddresses {
		known = max(known, int(p)+1)
	}
	j.providers = make([]standing, known+1)
	for p := range j.providers {
		j.providers[p].plain = j.judge(mesh.ProviderID(p), finding{}, true)
	}
	h.eachFinding(func(c Placed) { j.providers[c.Provider].findings = true })
	for p := range h.SharedAddresses {
		j.providers[p].sharesAddress = true
	}
	return j
}

// A finding is what is known against one copy. It is zero for most.
type finding struct {
	lost, claimed, damaged, unanswered bool
	unavailableSince                   mesh.Epoch
	missedEpochs                       uint32 // counts only while the copy is unavailable
}

func (h *Health) eachFinding(visit func(Placed)) {
	for c := range h.Lost {
		visit(c)
	}
	for c := range h.Claimed {
		visit(c)
	}
	for c := range h.Unavailable {
		visit(c)
	}
	for c := range h.Damaged {
		visit(c)
	}
	for c := range h.Unanswered {
		visit(c)
	}
}

func (j *Judge) standing(p mesh.ProviderID) standing {
	return j.providers[min(int(p), len(j.providers)-1)]
}

// AppendCopies appends an item's copies with their states. None is leaving or proved.
// Of the copies at one address only the best counts, and the others are absent.
func (j *Judge) AppendCopies(copies []plan.Copy, it catalog.Item) []plan.Copy {
	first := len(copies)
	for _, holder := range it.Holders {
		c := j.Copy(&it.ID, holder)
		for i := first; i < len(copies) && j.standing(c.Provider).sharesAddress; i++ {
			if earlier := &copies[i]; slices.Contains(j.Health.SharedAddresses[c.Provider], earlier.Provider) {
				worse := earlier
				if c.State > earlier.State {
					worse = &c
				}
				*worse = plan.Copy{Provider: worse.Provider, State: max(worse.State, plan.Absent)}
			}
		}
		copies = append(copies, c)
	}
	plan.MakeRoom(copies[first:])
	return copies
}

// Copy judges one copy.
func (j *Judge) Copy(id *mesh.ItemID, holder catalog.Holder) plan.Copy {
	s := j.standing(holder.Provider)
	c := s.plain
	if s.findings || holder.Due != 0 {
		h, placed := j.Health, Placed{*id, holder.Provider}
		c = j.judge(holder.Provider, finding{h.Lost[placed], h.Claimed[placed], h.Damaged[placed], h.Unanswered[placed], h.Unavailable[placed], h.MissedEpochs[placed]}, h.Finished(holder))
	}
	c.Provider = holder.Provider
	return c
}

func (j *Judge) judge(p mesh.ProviderID, f finding, finished bool) plan.Copy {
	h := j.Health
	unserved, news := h.unserved(p, f), h.News[p]
	suspected := h.epochsSince(h.Suspect[p])
	missing := max(unserved, suspected)
	switch {
	case f.lost:
		return plan.Copy{State: plan.Lost}
	case unserved >= j.giveUp || h.Row(p).Convicted():
		return plan.Copy{State: plan.Abandoned}
	case h.Unreachable[p] || f.damaged:
		return plan.Copy{State: plan.Absent}
	case h.Row(p).Standing == verdict.FailedDownloads:
		return plan.Copy{State: plan.Absent, Awaited: missing < j.longPatience}
	case missing >= j.patience:
		// An absence explains only a provider that has failed as a whole, and for as long as the copy.
		announced := h.Away.Until[p] >= h.Epoch && suspected == 0 && missing == h.unserved(p, finding{}) && missing <= h.Epochs(h.Away.Longest)
		return plan.Copy{State: plan.Absent, Awaited: missing < j.longPatience, Announced: announced}
	case f.unanswered:
		return plan.Copy{State: plan.Absent, Awaited: true}
	case !finished:
		return plan.Copy{State: plan.Assigned}
	case suspected > 0 || h.outlastsReboot(p, f) && !news.Answering:
		return plan.Copy{State: plan.Failing, Outage: plan.LongOutage}
	case unserved > 0 && !news.Answering:
		return plan.Copy{State: plan.Failing, Outage: max(news.Outage, plan.BriefOutage)}
	case !h.Usable(p) || news.Suspended || f.unavailableSince != 0:
		return plan.Copy{State: plan.Failing, Outage: news.Outage}
	case lapsed(h.Row(p)) || h.Overdue[p]:
		return plan.Copy{State: plan.Lapsed}
	case h.Vouches(p) && !f.claimed:
		return plan.Copy{State: plan.Good}
	}
	return plan.Copy{State: plan.Unverified}
}

// unserved returns for how many epochs a copy is known not to have been served: in a row, or
// for an unavailable one, in all since it was last audited in full.
// What may be the auditors' own fault does not count: a failure that is disputed or
// unverified, and an unavailable copy whose holder a thin verdict missed.
func (h *Health) unserved(p mesh.ProviderID, f finding) (epochs uint32) {
	row := h.Row(p)
	if row.ProvenFailed() && !row.Unverified {
		epochs = row.FailedEpochs
	}
	if row.Standing == verdict.FailedDownloads {
		epochs = max(epochs, h.epochsSince(row.Inspection.LimitedSince))
	}
	if missed := h.Thin && row.Unverified; !missed && f.unavailableSince != 0 {
		epochs = max(epochs, h.epochsSince(f.unavailableSince), f.missedEpochs)
	}
	return epochs
}

// outlastsReboot reports whether verdicts alone show that a copy has not been served for RebootTime.
// A provider may have been down for only a moment of the first and the last epoch that it failed.
// A copy is unavailable for the whole time from one verdict to the next.
func (h *Health) outlastsReboot(p mesh.ProviderID, f finding) bool {
	reboot := h.Epochs(RebootTime)
	return h.unserved(p, finding{}) >= reboot+2 || min(h.unserved(p, f), h.epochsSince(f.unavailableSince)) > reboot
}

// epochsSince counts the epochs from first to the verdict's. It returns 0 if first is 0.
func (h *Health) epochsSince(first mesh.Epoch) uint32 {
	if first == 0 || first > h.Epoch {
		return 0
	}
	return uint32(h.Epoch-first) + 1
}
