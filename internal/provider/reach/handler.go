package reach

import (
	"net/http"
	"net/url"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Handler serves a daemon's routes under its relayed URL too. Other requests go to routes unchanged.
func Handler(secret *keys.Secret, routes http.Handler) http.Handler {
	key := secret.Public().Sign
	reads := withSample(key, newSharedReads(routes))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target, ok := relayed.SplitPath(r.URL.EscapedPath())
		if !ok {
			routes.ServeHTTP(w, r)
			return
		}
		if target.Key != key {
			http.Error(w, "another provider's daemon answers at this address", http.StatusMisdirectedRequest)
			return
		}
		inner := r.WithContext(r.Context())
		inner.URL = &url.URL{Path: target.Rest, RawQuery: r.URL.RawQuery}
		if target.Rest == "" {
			inner.URL.Path = "/"
		}
		if r.Header.Get(relayed.CallHeader) != "" {
			serveSigned(w, inner, routes, secret, target.Rest)
		} else {
			reads.ServeHTTP(w, inner)
		}
	})
}
