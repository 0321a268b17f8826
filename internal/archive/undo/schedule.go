package undo

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// keepSchedule notes as owed the parameters that the root has scheduled, if they are neither in force nor the chain's last change.
//
// Any key that signs takes them back, and signs them again in a second change. That one is not due, so a revocation voids it.
// A thief may also have left it out, or given it another epoch.
func keepSchedule(a *archive.Archive) error {
	authority, _ := a.Version.Charter().Authority()
	o, err := a.SignedOutlook()
	if err != nil || len(authority.Planned) == 0 || o.Scheduled != nil || !o.Charter.Params.EqualButForRoom(authority.Planned[0]) {
		return err
	}
	wanted, err := rootsSchedule(a.Store, authority.Root)
	if err != nil || !wanted.Params.EqualButForRoom(authority.Planned[1]) {
		return err
	}
	owed, err := a.Owed()
	if err != nil || slices.Equal(owed.Params, []archive.Scheduled{wanted}) {
		return err
	}
	owed.Params = []archive.Scheduled{wanted}
	return a.SignOwing(catalog.Draft{NotBefore: catalog.Eventually}, owed)
}

// rootsSchedule returns the parameters that the root's last change of the charter either schedules, or says are owed.
func rootsSchedule(store *catalog.Store, root keys.SignKey) (archive.Scheduled, error) {
	for seq := store.Head().Seq; ; seq-- {
		charter, since, err := store.Charter(seq)
		if err != nil {
			return archive.Scheduled{}, err
		}
		h, err := store.Header(since)
		if seq = since; err != nil {
			return archive.Scheduled{}, err
		} else if seq > 1 && (h.Signer != root || h.NotBefore == catalog.Eventually) {
			continue
		}
		wanted := archive.Scheduled{From: h.NotBefore, Params: charter.Params}
		err = store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
			if owed, found := settings.OwedParamsIn(key, value); found {
				wanted = owed
			}
		})
		return wanted, err
	}
}
