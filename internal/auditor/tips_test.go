package auditor

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAReportsSendersAreItsPeerAndWhomAProxyNamedLast(t *testing.T) {
	for want, forwarded := range map[string][]string{
		"[10.0.0.1]":             {"192.0.2.1, unknown"},
		"[10.0.0.1 192.0.2.1]":   {"192.0.2.1"},
		"[10.0.0.1 192.0.2.2]":   {"192.0.2.1, 192.0.2.2"},
		"[10.0.0.1 2001:db8::1]": {"192.0.2.1", "2001:db8::1"},
	} {
		r := &http.Request{RemoteAddr: "10.0.0.1:999", Header: http.Header{"X-Forwarded-For": forwarded}}
		if got := fmt.Sprint(senders(r)); got != want {
			t.Errorf("%q: got %s, want %s", forwarded, got, want)
		}
	}
}
