package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// complaintRest is the least time between two of a client's own reports of failed downloads.
const complaintRest = time.Minute

// Complain tells an auditor that a provider has failed a download. The archive may then test that
// provider sooner, and nothing else follows. Get does this by itself, at most once a minute.
func (v *Verdict) Complain(ctx context.Context, provider ProviderID) error {
	ctx, cancel := context.WithTimeout(ctx, damagePatience)
	defer cancel()
	roster, err := v.runningRoster(ctx)
	if err != nil {
		return err
	}
	_, err = v.client.shuffled(roster)[0].Send(ctx, http.MethodPost, inspection.ComplaintsPath, inspection.EncodeComplaints(provider))
	return err
}

// ComplaintsAt returns the providers that readers have lately reported to an auditor. Anyone can have named them.
func (c *Client) ComplaintsAt(ctx context.Context, auditor mesh.Auditor) ([]ProviderID, error) {
	data, err := c.shuffled(mesh.Roster{auditor})[0].Get(ctx, inspection.ComplaintsPath, inspection.MaxComplaintsBytes)
	if err != nil {
		return nil, err
	}
	return inspection.DecodeComplaints(data)
}

// A complainer paces a client's own reports.
type complainer struct {
	mu   sync.Mutex
	next time.Time
}

// complain reports a provider in the background, unless it is too soon. No read waits for that, so a short command may end first.
func (c *complainer) complain(ctx context.Context, v *Verdict, provider ProviderID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); v.charter.Rules().TakesInspections && now.After(c.next) {
		c.next = now.Add(complaintRest)
		go func() { _ = v.Complain(context.WithoutCancel(ctx), provider) }() // screenings find it too, only later
	}
}
