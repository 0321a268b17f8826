package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// damageWitnesses is how many auditors are told of damage. One honest one is enough.
	damageWitnesses = 4
	// damagePatience bounds how long a read waits to report the damage that it met.
	damagePatience = 2 * time.Second
	// guessPatience bounds the wait for auditors that may all refuse an admission's epoch, since some may hang.
	guessPatience = 2 * time.Second
)

// ReportDamage tells some auditors that a provider's copy is missing, or wrong at
// an offset. They read it themselves, so a false report harms nobody. A true one
// is in the next verdict or the one after. Get reports what it meets by itself.
func (v *Verdict) ReportDamage(ctx context.Context, provider ProviderID, item ItemID, offset uint64) error {
	ctx, cancel := context.WithTimeout(ctx, damagePatience)
	defer cancel()
	roster, err := v.runningRoster(ctx)
	if err != nil {
		return err
	}
	return v.client.post(ctx, roster, damageWitnesses, batch.DamagePath, batch.EncodeDamage(provider, item, offset))
}

// Admit is for rules 3 to 6; see NotifyUnserved. It is a provider's own word that it has lost copies, which the verdict of
// the running epoch then lists. They must all be due from it.
// Each 128 go to one auditor, which may drop them: if the verdict lacks some, call
// it again. The provider's listed address must confirm them, which only a daemon
// of an earlier release does. Latest is the newest verdict, or nil before the first.
func (c *Client) Admit(ctx context.Context, latest *Verdict, key *Key, provider ProviderID, items []ItemID) error {
	seq := c.genesis.Catalog.Seq
	if latest != nil {
		seq = latest.CatalogVersion()
	}
	return c.tell(ctx, latest, key, batch.Admission{Provider: provider, Catalog: seq, Items: items})
}

// Withdraw is a provider's word that it has read lost copies whole, and has them again. It is
// handed over as an admission is, and needs rules 4 to 6. No copy is paid for until auditors
// have read from it. One whose loss they confirmed does not pass until then either.
func (c *Client) Withdraw(ctx context.Context, latest *Verdict, key *Key, provider ProviderID, items []ItemID) error {
	if !latest.Charter().Rules().TakesWithdrawals {
		return errors.New("this mesh's rules take no withdrawals")
	}
	return c.tell(ctx, latest, key, batch.Admission{Provider: provider, Catalog: batch.Withdrawal, Items: items})
}

// tell signs all for the running epoch, in parts, and gives each to an auditor.
func (c *Client) tell(ctx context.Context, latest *Verdict, key *Key, all batch.Admission) error {
	charters := mesh.Unchanging(c.genesis.Charter)
	epochs := []Epoch{c.epochIn(0)}
	if latest != nil {
		var err error
		if charters, err = latest.Charters(ctx); err != nil {
			return err
		}
		// By this clock the next verdict should have come. Either it is late, and auditors
		// refuse its epoch, or the clock is fast, and they would hold the other for later.
		if latest.overdue() > 0 {
			epochs = slices.Compact([]Epoch{latest.Epoch + 1, epochs[0]})
		}
	}
	for some := range slices.Chunk(slices.Clone(all.Items), batch.MaxAdmitted) {
		for ; ; epochs = epochs[1:] {
			admission := batch.Admission{Provider: all.Provider, Epoch: epochs[0], Catalog: all.Catalog, Items: some}
			admission.Sign(key, c.pool.Origin().Mesh)
			asking, cancel := ctx, func() {}
			if len(epochs) > 1 {
				asking, cancel = context.WithTimeout(ctx, guessPatience)
			}
			err := c.post(asking, charters.For(epochs[0]).Roster, 1, batch.AdmissionsPath, admission.Encode())
			if cancel(); err == nil {
				break
			} else if len(epochs) == 1 {
				return err
			}
		}
	}
	return nil
}

// post gives a body to count auditors chosen at random.
func (c *Client) post(ctx context.Context, roster mesh.Roster, count int, path string, body []byte) error {
	_, err := remote.Spread(ctx, c.shuffled(roster), count, handOverPace, func(ctx context.Context, to remote.Copy) error {
		_, err := to.Send(ctx, http.MethodPost, path, body)
		return err
	})
	return err
}

func (c *Client) shuffled(roster mesh.Roster) []remote.Server {
	auditors := make([]remote.Server, len(roster))
	for i, seat := range rand.Perm(len(roster)) {
		auditors[i] = remote.Server{URL: baseURL(roster[seat]), HTTP: c.auditors}
	}
	return auditors
}

func baseURL(a mesh.Auditor) string { return strings.TrimRight(a.URL, "/") }

// CatalogVersion returns the number of the newest catalog version that the verdict adopts.
func (v *Verdict) CatalogVersion() uint64 { return v.head.After.Catalog.Seq }

// NextVersion returns the version of the catalog that is in force in the epoch after the verdict's.
func (v *Verdict) NextVersion() uint64 { return v.head.Next.Catalog.Seq }

// AuditedVersion returns the version of the catalog under which most auditors challenged in the verdict's epoch.
func (v *Verdict) AuditedVersion() uint64 { return v.head.Plan }

// CatalogRoot returns the root of that version.
func (v *Verdict) CatalogRoot() mesh.Hash { return v.head.After.Catalog.Root }

// FoundingPlacements is Verdict.Placements for the time before the first verdict.
// It finds the provider by its key, and downloads the founding catalog.
func (c *Client) FoundingPlacements(ctx context.Context, key *Key, visit func(Placement) error) (id ProviderID, err error) {
	err = c.withCatalog(ctx, c.genesis.Catalog, func(store *catalog.Store) error {
		version, err := store.At(c.genesis.Catalog.Seq)
		if err != nil {
			return err
		}
		for _, p := range version.Providers() {
			if p.Key == key.Public().Sign {
				id = p.ID
				return version.HeldBy(id, visit)
			}
		}
		return errors.New("no provider in the founding catalog has this key")
	})
	return id, err
}

// FoundingURL returns a provider's address in the founding catalog, which it downloads.
func (c *Client) FoundingURL(ctx context.Context, id ProviderID) (url string, err error) {
	err = c.withCatalog(ctx, c.genesis.Catalog, func(store *catalog.Store) error {
		version, err := store.At(c.genesis.Catalog.Seq)
		if err != nil {
			return err
		}
		providers := version.Providers()
		if int(id) >= len(providers) {
			return errors.New("the founding catalog has no such provider")
		}
		url = providers[id].URL
		return nil
	})
	return url, err
}
