package remote

import "net/http"

// CatchUpHeader marks a request from an auditor or the archive, which asks what an auditor has even if that may
// be stale. It is served before recovery ends: after a power cut, recovery may depend on the very auditors that ask.
const CatchUpHeader = "Auditmesh-Catch-Up"

// CatchingUp returns a copy of client that marks every request with CatchUpHeader.
func CatchingUp(client *http.Client) *http.Client {
	marking := *client
	if marking.Transport == nil {
		marking.Transport = http.DefaultTransport
	}
	marking.Transport = catchingUp{marking.Transport}
	return &marking
}

type catchingUp struct{ http.RoundTripper }

func (t catchingUp) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(CatchUpHeader, "1")
	return t.RoundTripper.RoundTrip(r)
}
