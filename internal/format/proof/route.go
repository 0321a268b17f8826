package proof

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	routeVersion = 1
	// maxRouteNews bounds each of a route's fields for the bulletin.
	maxRouteNews = 128 << 10
	// MaxRouteBytes bounds an encoded Route.
	MaxRouteBytes = verdict.MaxHeadBytes + merkle.MaxProofBytes + 2*maxRouteNews
)

// A Route is all that a read needs from a server, in one answer. Its parts are encoded, and not verified.
type Route struct {
	Head  []byte // of the server's latest verdict
	Proof []byte // of the question, under that verdict
	// Bulletin is the server's newest, if that is short. Otherwise Suspensions proves what
	// it says of the holders in the answer. Both are empty if the server has no bulletin.
	Bulletin, Suspensions []byte
}

// Append appends the route's encoding.
func (r Route) Append(dst []byte) []byte {
	w := wire.Writer{Buf: dst}
	w.Uint(routeVersion)
	for _, part := range [...][]byte{r.Head, r.Proof, r.Bulletin, r.Suspensions} {
		w.Bytes(part)
	}
	return w.Buf
}

// DecodeRoute is the inverse of Route.Append.
func DecodeRoute(data []byte) (Route, error) {
	r := wire.NewReader("route", data)
	r.Version(routeVersion)
	route := Route{r.Bytes(verdict.MaxHeadBytes), r.Bytes(merkle.MaxProofBytes), r.Bytes(maxRouteNews), r.Bytes(maxRouteNews)}
	return route, r.Close()
}
