package serve

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// serveHoldings answers with one page of a provider's listing.
func (d folder) serveHoldings(store *catalog.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seq, seqErr := strconv.ParseUint(r.PathValue("seq"), 10, 64)
		provider, providerErr := strconv.ParseUint(r.PathValue("provider"), 10, 32)
		first, firstErr := strconv.ParseUint(cmp.Or(r.URL.Query().Get("from"), "0"), 10, 64)
		if cmp.Or(seqErr, providerErr, firstErr) != nil {
			refuse(w, http.StatusBadRequest, "the change, the provider and from are numbers")
			return
		}
		caching := d.cachingOf(seq)
		version, err := store.At(seq)
		if err == nil && provider >= uint64(len(version.Providers())) {
			refuse(w, http.StatusNotFound, "this version of the catalog has no such provider")
			return
		}
		var page []byte
		if err == nil {
			page, err = version.ListingFrom(mesh.ProviderID(provider), first)
		}
		if err != nil {
			refuseFor(w, err)
			return
		}
		send(w, caching, page)
	}
}
