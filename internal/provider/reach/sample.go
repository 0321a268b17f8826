package reach

import (
	"fmt"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// sample returns the item that a daemon reads from itself to check a relay. It is in
// no store, so the check works for a daemon with no copies, and blames no relay for a disk.
func sample(key keys.SignKey) (mesh.ItemID, content.Item) {
	return content.InMemory(fmt.Appendf(nil, "auditmesh sample of %x", key[:]))
}

// withSample adds a daemon's sample to its routes.
func withSample(key keys.SignKey, routes http.Handler) http.Handler {
	id, item := sample(key)
	path := content.SlicePrefix + id.String()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path {
			_ = item.WriteSlice(w, content.Range{Length: item.Size}) // the check fails
		} else {
			routes.ServeHTTP(w, r)
		}
	})
}
