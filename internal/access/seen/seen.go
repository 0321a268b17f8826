// Package seen lets a daemon ask the auditors from which address they see it call. It has both ends of that.
package seen

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Path is where an auditor answers, under its URL.
const Path = "v1/seen"

// Serve answers with the caller's address. It believes a proxy's header, with which a caller can mislead only itself.
func Serve(w http.ResponseWriter, r *http.Request) {
	forwarded := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	caller, err := netip.ParseAddr(strings.TrimSpace(strings.Split(forwarded, ",")[0]))
	if err != nil {
		from, _ := netip.ParseAddrPort(r.RemoteAddr)
		caller = from.Addr()
	}
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "text/plain")
	fmt.Fprintln(w, caller.Unmap().WithZone(""))
}

// Confirm returns nil once more auditors than may be faulty have seen a call come from an address.
func Confirm(ctx context.Context, client *http.Client, roster mesh.Roster, address netip.Addr) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, agreeing := make(chan netip.Addr, len(roster)), 0
	for _, auditor := range roster {
		go func() { answers <- ask(ctx, client, auditor.URL) }()
	}
	for range roster {
		if <-answers == address {
			if agreeing++; agreeing > roster.Faulty() {
				return nil
			}
		}
	}
	return fmt.Errorf("the reception sees this machine there, but only %d of %d auditors do; if the address is yours, give it with --url", agreeing, len(roster))
}

// ask returns the zero value if an auditor does not answer with an address.
func ask(ctx context.Context, client *http.Client, url string) (address netip.Addr) {
	const longest = 64
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/"+Path, nil)
	if err != nil {
		return address
	}
	request.Close = true
	answer, err := client.Do(request)
	if err != nil {
		return address
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(answer.Body, longest))
	address, _ = netip.ParseAddr(strings.TrimSpace(string(text)))
	return address
}
