package remote

import (
	"context"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

type passingKey struct{}

// inPassing returns a context whose requests for the latest head cost servers as little as possible, since
// every daemon makes one of every auditor after each verdict. They close their connections. A server
// whose latest head is the expected one only says so. That head must be verified, or nil.
func inPassing(ctx context.Context, expected *verdict.Head) context.Context {
	return context.WithValue(ctx, passingKey{}, expected)
}

// expectation returns the head that inPassing was given, if any, and the request's header that names it.
func expectation(ctx context.Context) (http.Header, *verdict.Head) {
	expected, _ := ctx.Value(passingKey{}).(*verdict.Head)
	if expected == nil {
		return nil, nil
	}
	return http.Header{"If-None-Match": {`"` + expected.Certificate.Root.String() + `"`}}, expected
}
