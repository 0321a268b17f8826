package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// StatusPath is where an auditor serves its status.
	StatusPath     = "v1/status"
	maxStatusBytes = 1 << 20
	// statusGrace is how long the others are waited for, once a quorum has given its status.
	statusGrace = 2 * time.Second
)

// SeatStatus is the part of an auditor's status that the archive reads.
type SeatStatus struct {
	Genesis     mesh.Hash `json:"genesis"`
	NewestRules uint64    `json:"newest_rules"`
	Adopted     uint64    `json:"adopted_change"`
	// Revocations are signed, so a single auditor's word will do.
	Revocations []revocation.Revocation `json:"revocations"`
}

// A RosterStatus is a roster, with the status that each of its auditors gives, by URL. One that does not answer has none.
type RosterStatus struct {
	Roster   mesh.Roster
	Statuses map[string]SeatStatus
}

// AskRosters asks the newest roster, and each earlier one that is still to adopt a change.
func AskRosters(ctx context.Context, a *archive.Archive) (asked []RosterStatus, _ error) {
	adopted := a.Version.Ref().Seq
	for seq := adopted; seq >= max(adopted, 1); {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		if len(asked) == 0 || !slices.Equal(charter.Roster, asked[len(asked)-1].Roster) {
			r := RosterStatus{charter.Roster, statuses(ctx, a, charter.Roster)}
			asked = append(asked, r)
			adopted = min(adopted, max(r.adopted(), a.Genesis.Catalog.Seq))
		}
		seq = since - 1
	}
	return asked, ctx.Err()
}

// adopted returns the change that the middle one of the auditors calls adopted, or 0 if none answers.
func (r RosterStatus) adopted() uint64 {
	var said []uint64
	for _, status := range r.Statuses {
		said = append(said, status.Adopted)
	}
	if len(said) == 0 {
		return 0
	}
	slices.Sort(said)
	return said[len(said)/2]
}

// statuses returns, by URL, those that a roster's auditors give as members of this mesh.
func statuses(ctx context.Context, a *archive.Archive, roster mesh.Roster) map[string]SeatStatus {
	var mu sync.Mutex
	statuses, meshID := map[string]SeatStatus{}, a.Genesis.ID()
	s := &survey{rosters: []mesh.Roster{roster}, targets: roster}
	s.ask(ctx, func() time.Duration { return statusGrace }, func(ctx context.Context, url string) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
		defer cancel()
		data, err := remote.NewServer(url, AuditorClient).Get(ctx, StatusPath, maxStatusBytes)
		if err != nil {
			return err
		}
		var status SeatStatus
		if json.Unmarshal(data, &status) != nil || status.Genesis != meshID {
			return errors.New("it is no auditor of this mesh")
		}
		mu.Lock()
		defer mu.Unlock()
		statuses[url] = status
		return nil
	})
	return statuses
}
