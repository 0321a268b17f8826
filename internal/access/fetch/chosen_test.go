package fetch

import (
	"context"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
)

// redirector answers in memory. It sends /start on to a target, and notes where else it is asked.
type redirector struct {
	target string
	asked  []string
}

func (r *redirector) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: req}
	if req.URL.Path == "/start" {
		answer.StatusCode, answer.Header = http.StatusFound, http.Header{"Location": {r.target}}
	} else {
		r.asked = append(r.asked, "direct "+req.URL.Host)
	}
	return answer, nil
}

func TestAChosenServerCannotRedirectPastTheGuard(t *testing.T) {
	for target, want := range map[string][]string{
		"/moved":                 {"direct 10.0.0.1"},
		"https://10.0.0.1/moved": {"direct 10.0.0.1"},
		"http://10.0.0.1:81/":    nil,
		"http://10.0.0.2/":       nil,
		"http://127.0.0.1/":      nil,
		"http://10.1.0.1/":       {"guarded 10.1.0.1:80"},
		"http://203.0.113.1/":    {"guarded 203.0.113.1:80"},
	} {
		server := &redirector{target: target}
		f := New(Config{Allow: prefixes("10.1.0.0/16"), Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			server.asked = append(server.asked, "guarded "+address)
			return nil, syscall.ECONNREFUSED
		}})
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://10.0.0.1/start", nil)
		if answer, err := f.ChosenClient(server).Do(req); err == nil {
			_ = answer.Body.Close()
		}
		if !slices.Equal(server.asked, want) {
			t.Errorf("a redirect to %s led to %v", target, server.asked)
		}
	}
}
