package packer

import (
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stolenBefore remembers the result of listedByThieves, by the change of each undo. A service would otherwise read those changes after every verdict.
var stolenBefore sync.Map

// StolenStripes returns the stripes that keys have listed while they were stolen, as far as the root has undone that. The thief may have chosen
// their holders, and no read shows that those will keep them. It warns of a change that it cannot read, which must not stop a repair.
func StolenStripes(a *archive.Archive) map[stripe.ID]bool {
	all := map[stripe.ID]bool{}
	authority, _ := a.Version.Charter().Authority()
	for _, u := range authority.Undone {
		listed, err := listedByThieves(a.Store, u)
		if err != nil {
			a.Warn("cannot tell which stripes a stolen key has listed: " + err.Error())
		}
		maps.Copy(all, listed)
	}
	return all
}

func listedByThieves(store *catalog.Store, u mesh.Undo) (map[stripe.ID]bool, error) {
	undo, err := store.Header(u.Change)
	if err != nil {
		return nil, err
	}
	if known, found := stolenBefore.Load(undo.Ref()); found {
		return known.(map[stripe.ID]bool), nil
	}
	listed := map[stripe.ID]bool{}
	for seq := u.After + 1; seq < u.Change; seq++ {
		h, err := store.Header(seq)
		if err == nil && slices.Contains(u.Keys, h.Signer) {
			err = store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
				if key.Kind == catalog.StripeKind && len(value) > 0 {
					listed[stripe.ID(key.ID[:])] = true
				}
			})
		}
		if err != nil {
			return listed, err
		}
	}
	stolenBefore.Store(undo.Ref(), listed)
	return listed, nil
}
