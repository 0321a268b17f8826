package inspector

import (
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// draws is how often a copy or a witness is drawn before the test is put off.
const draws = 8

// A view is the newest catalog, and what the newest verdict and bulletin say. It does not change once it is sorted.
type view struct {
	*catalog.Version
	health *health.Health
	// chosen has the copies that a person has asked to have tested, in place of random ones.
	chosen map[mesh.ProviderID]inspect.Copy

	// passing are the providers that clients use now, and unsuspected those of them that are not on trial, if there are any.
	passing, unsuspected []mesh.ProviderID
	// witnesses can download for the service. The addresses of the hidden ones are in no catalog.
	witnesses, hidden []mesh.ProviderID
}

// sort fills in the lists of providers.
func (v *view) sort(entries []Entry) {
	for i := range v.Providers() {
		p := &v.Providers()[i]
		if p.Retired || !v.health.Row(p.ID).Standing.Passes() || v.health.News[p.ID].Suspended {
			continue
		}
		v.passing = append(v.passing, p.ID)
		if i >= len(entries) || !entries[i].OnTrial() {
			v.unsuspected = append(v.unsuspected, p.ID)
		}
		if takesOrders(p) {
			v.witnesses = append(v.witnesses, p.ID)
		}
		if takesOrders(p) && relayed.OwnHost(p.URL) == "" {
			v.hidden = append(v.hidden, p.ID)
		}
	}
	if len(v.unsuspected) == 0 {
		v.unsuspected = v.passing
	}
}

func (v *view) isTested(p mesh.ProviderID, entries []Entry) bool {
	return int(p) < len(v.Providers()) && !v.Providers()[p].Retired && entries[p].Conviction == nil
}

// stillLists reports whether a provider of an earlier view has the same ID in this one. A rival change can take a newcomer away.
func (v *view) stillLists(p mesh.ProviderID, earlier *view) bool {
	return int(p) < len(v.Providers()) && v.Providers()[p].Name == earlier.Providers()[p].Name
}

// keyEpochs is for how many verdicts after the last with a provider's former key auditors may still go by that key.
const keyEpochs = 2

// mayPause reports whether a provider takes an order to pause, and auditors will excuse it for that. They check an order by the key in force.
func (v *view) mayPause(p mesh.ProviderID, entries []Entry) bool {
	key, adopted := v.Providers()[p].Key, v.health.Row(p).Key
	rekeyed := adopted != key && adopted != keys.SignKey{} || int(p) < len(entries) && entries[p].FormerKey != 0 && v.health.Epoch <= entries[p].FormerKey+keyEpochs
	return takesOrders(&v.Providers()[p]) && !rekeyed
}

func takesOrders(p *catalog.Provider) bool {
	return p.Kind == catalog.Daemon && p.Key != keys.SignKey{}
}

// lacksWitnesses reports whether the mesh has too few besides p for their word to count against it.
func (v *view) lacksWitnesses(p mesh.ProviderID) bool {
	return len(v.witnesses) < rule.LeastWitnesses || len(v.witnesses) == rule.LeastWitnesses && slices.Contains(v.witnesses, p)
}

// drawWitness returns a witness for a test of p. It prefers those that p cannot tell from clients.
func (v *view) drawWitness(p mesh.ProviderID, entries []Entry, random *rand.Rand) (_ mesh.ProviderID, found bool) {
	for i := 0; i < draws && !v.lacksWitnesses(p); i++ {
		from := v.witnesses
		if len(v.hidden) > rule.LeastWitnesses && random.IntN(4) > 0 {
			from = v.hidden
		}
		w := from[random.IntN(len(from))]
		if w != p && (int(w) >= len(entries) || random.Float64() < entries[w].Reputation.Chance()) {
			return w, true
		}
	}
	return 0, false
}

// wasUp reports whether the auditors found a provider up for nearly all of the verdict's epoch.
//
// That includes a disputed failure, if no more than f auditors saw any. It is paid nearly
// in full, so a cheat could otherwise escape by shutting out a few auditors.
func (v *view) wasUp(p mesh.ProviderID) bool {
	row, roster := v.health.Row(p).Audited(), v.Charter().Roster
	fewAccuse := row.Disputed && !v.health.Thin && int(row.Accusers) <= roster.Faulty() && int(row.Reporters) >= roster.Quorum()
	return row.Verified() && row.Standing.Passes() || fewAccuse
}

func (v *view) conditions(p mesh.ProviderID) rule.Conditions {
	down := v.health.Row(p).Audited().Standing.Failed() || v.health.News[p].Suspended
	return rule.Conditions{Down: down, NoWitnesses: v.lacksWitnesses(p)}
}

// owes reports whether a holder must serve its copy of an item, as far as the verdict says.
func (v *view) owes(id mesh.ItemID, holder catalog.Holder) bool {
	h, c := v.health, health.Placed{Item: id, Provider: holder.Provider}
	return h.Finished(holder) && !h.Lost[c] && (h.Unavailable[c] == 0 || h.Returning[c]) && !h.Damaged[c]
}

func (v *view) source(id mesh.ProviderID) fetch.Source {
	p := &v.Providers()[id]
	return fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock, Key: p.Key}
}

// drawCopy returns a copy that p owes, with a chance in proportion to its size.
// It finds none if the catalog cannot be read, which the service's other work reports.
func (v *view) drawCopy(p mesh.ProviderID, random *rand.Rand) (_ inspect.Copy, found bool) {
	if c, chosen := v.chosen[p]; chosen {
		return c, true
	}
	held, err := v.Holdings(p, v.health.Epoch)
	for i := 0; i < draws && err == nil && held.Bytes > 0; i++ {
		var at catalog.Placement
		if at, _, err = v.AtByte(p, v.health.Epoch, random.Uint64N(held.Bytes)); err == nil && v.owes(at.Item, catalog.Holder{Provider: p, Due: at.Due}) {
			return inspect.Copy{At: v.source(p), Item: at.Item, Size: at.Size}, true
		}
	}
	return inspect.Copy{}, false
}
