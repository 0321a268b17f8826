package deliver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Revoke tells the auditors that some working keys are stolen. It returns nil once a quorum has stored that. They tell the others.
func Revoke(ctx context.Context, a *archive.Archive, stolen []keys.SignKey) error {
	root, err := a.Root()
	if err != nil {
		return err
	}
	var list []revocation.Revocation
	for _, key := range stolen {
		list = append(list, revocation.Sign(root, a.Genesis.ID(), key))
	}
	body, _ := json.Marshal(list) // it is plain data
	inOffice, err := rosters(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return err
	}
	s := surveyOf(inOffice)
	s.ask(ctx, func() time.Duration { return stragglerWait }, func(ctx context.Context, url string) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
		defer cancel()
		_, err := remote.NewServer(url, AuditorClient).Send(ctx, http.MethodPost, revocation.Path, body)
		return err
	})
	if slices.ContainsFunc(s.rosters, s.quorum) {
		return nil
	}
	return fmt.Errorf("too few auditors have taken the revocation: %w", cmp.Or(s.errs...))
}

// Revoked returns those of some keys that the root has revoked, as far as the auditors that answer know.
func Revoked(ctx context.Context, a *archive.Archive, among ...keys.SignKey) (revoked []keys.SignKey) {
	if a.Genesis == nil {
		return nil
	}
	charter := a.Version.Charter()
	for _, status := range statuses(ctx, a, charter.Roster) {
		for _, one := range status.Revocations {
			if slices.Contains(among, one.Key) && !slices.Contains(revoked, one.Key) && one.SignedBy(charter.Root(), a.Genesis.ID()) {
				revoked = append(revoked, one.Key)
			}
		}
	}
	return revoked
}
