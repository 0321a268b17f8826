package serve

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// serveStatement proves what a provider earned in a range of epochs.
func (d folder) serveStatement(w http.ResponseWriter, r *http.Request) {
	p, badProvider := strconv.ParseUint(r.PathValue("provider"), 10, 32)
	from, badFrom := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
	to, badTo := strconv.ParseUint(r.URL.Query().Get("to"), 10, 64)
	if errors.Join(badProvider, badFrom, badTo) != nil || from > to || to-from >= proof.MaxStatementEpochs {
		refuse(w, http.StatusBadRequest, fmt.Sprintf("give a provider's ID, and with from and to a range of at most %d epochs", proof.MaxStatementEpochs))
		return
	}
	entries := make([][]byte, to-from+1)
	for i := range entries {
		var err error
		if entries[i], err = d.entry(mesh.Epoch(from)+mesh.Epoch(i), mesh.ProviderID(p)); err != nil || r.Context().Err() != nil {
			refuseFor(w, err)
			return
		}
	}
	send(w, immutable, proof.BuildStatement(entries))
}

// entry opens the table for itself, so that a long range displaces no table that is mapped for proofs.
func (d folder) entry(e mesh.Epoch, p mesh.ProviderID) ([]byte, error) {
	file, err := d.OpenTable(e)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	table, err := verdict.OpenFile(file, file.Size())
	if err != nil {
		return nil, err
	}
	return proof.BuildEntry(table, p)
}

// serveKey says which provider in service has a key in the latest verdict. The answer is empty if none has.
func (d folder) serveKey(store *catalog.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var key keys.SignKey
		if err := key.UnmarshalText([]byte(r.PathValue("key"))); err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		var answer []byte
		if latest := d.Latest(); latest != nil {
			version, err := store.At(latest.After.Catalog.Seq)
			if err != nil {
				refuseFor(w, err)
				return
			}
			if id := slices.IndexFunc(version.Providers(), func(p catalog.Provider) bool { return p.Key == key && !p.Retired }); id >= 0 {
				answer = verdict.ProviderKey(mesh.ProviderID(id))
			}
		}
		send(w, "no-cache", answer)
	}
}
