package cheat

import (
	"bytes"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Span is a range of an item's bytes.
type Span struct {
	Item           mesh.ItemID
	Offset, Length uint64
}

func (s Span) end() uint64 { return s.Offset + s.Length }

// part returns at most length bytes of s, from an offset in the item.
func (s Span) part(offset, length uint64) Span {
	return Span{s.Item, offset, min(length, s.end()-offset)}
}

func (s Span) contains(other Span) bool {
	return s.Item == other.Item && s.Offset <= other.Offset && other.end() <= s.end()
}

// Request is a request with all that a provider can tell from it.
type Request struct {
	*http.Request
	From netip.AddrPort
	// Read says that it asks for a slice.
	Read bool
	// Span is the range of a read or an order.
	Span Span
	// Order is an inspection's order, from the body or from a read's header. Its signature is not checked.
	Order *inspection.Order

	earlier      int // downloads on its connection
	encodedOrder []byte
	line         *homeline.Line
}

// understand also takes the paths that lead through a relay.
func understand(r *http.Request) *Request {
	request := &Request{Request: r}
	path := r.URL.Path[max(0, strings.Index(r.URL.Path, "/v1/")):]
	switch {
	case r.Method == http.MethodGet && strings.HasPrefix(path, content.SlicePrefix):
		id, want, err := content.ParseRead(path, r.URL.RawQuery)
		request.Read, request.Span = err == nil, Span{id, want.Offset, max(want.Length, 1)}
		request.encodedOrder, _ = base64.StdEncoding.DecodeString(r.Header.Get(inspection.OrderHeader))
	case r.Method == http.MethodPost && path == inspection.Path && r.ContentLength <= inspection.MaxOrder:
		request.encodedOrder, _ = io.ReadAll(io.LimitReader(r.Body, inspection.MaxOrder))
		r.Body = io.NopCloser(bytes.NewReader(request.encodedOrder))
	}
	if order, err := inspection.Parse(request.encodedOrder); err == nil {
		request.Order, request.Span = order, Span{order.Item, order.Offset, order.Length}
	}
	return request
}

// A Condition picks requests.
type Condition func(*Request) bool

// Reads picks every read of a slice.
func Reads(r *Request) bool { return r.Read }

// Downloads picks the reads that are longer than a challenge, and than a block that checks a keyed hash.
func Downloads(r *Request) bool { return r.Read && r.Span.Length > content.GroupSize }

// Repeated picks the requests on a connection that has asked for a download before.
func Repeated(r *Request) bool { return r.earlier > 0 }

// Ordered picks the requests that carry an order of a kind.
func Ordered(kind inspection.Kind) Condition {
	return func(r *Request) bool { return r.Order != nil && r.Order.Kind == kind }
}

// Tested picks the requests that show a provider that its keeping is being tested.
func Tested(r *Request) bool { return Ordered(inspection.Read)(r) || Ordered(inspection.Hash)(r) }

// Share picks that share of requests, at random.
func Share(share float64) Condition { return func(*Request) bool { return rand.Float64() < share } }

// Not picks the requests that c does not.
func Not(c Condition) Condition { return func(r *Request) bool { return !c(r) } }

// All picks the requests that meet every condition. It stops at the first that one does not meet.
func All(conditions ...Condition) Condition {
	return func(r *Request) bool {
		for _, c := range conditions {
			if !c(r) {
				return false
			}
		}
		return true
	}
}

// When applies a conduct to the requests that a condition picks, and passes the others on.
func When(picked Condition, conduct Conduct) Conduct {
	return func(w http.ResponseWriter, r *Request, next Handler) {
		if picked(r) {
			conduct(w, r, next)
		} else {
			next(w, r)
		}
	}
}
