package fetch

import (
	"net/http"
	"net/url"
)

// ChosenClient returns a client for servers that the user chose, which direct reaches wherever
// they are. Where they redirect to is their own choice, and so passes the guard.
func (f *Fetcher) ChosenClient(direct http.RoundTripper) *http.Client {
	return &http.Client{Transport: redirecting{direct, f.HTTPClient().Transport}}
}

type redirecting struct {
	direct  http.RoundTripper
	guarded http.RoundTripper
}

func (t redirecting) RoundTrip(req *http.Request) (*http.Response, error) {
	first := req
	for first.Response != nil {
		first = first.Response.Request
	}
	if sameServer(first.URL, req.URL) {
		return t.direct.RoundTrip(req)
	}
	return t.guarded.RoundTrip(req)
}

// sameServer counts the step from http to https, on the usual ports, as staying.
func sameServer(chosen, next *url.URL) bool {
	return chosen.Host == next.Host && (chosen.Scheme == next.Scheme || next.Scheme == "https")
}
