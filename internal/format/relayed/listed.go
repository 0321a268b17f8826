package relayed

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// The functions in this file take any provider's URL, relayed or plain.

// CheckOwner refuses a relayed URL that is malformed, or that leads to a provider with another key.
func CheckOwner(text string, key keys.SignKey) error {
	a, err := Parse(text)
	switch {
	case errors.Is(err, ErrPlain):
		return nil
	case err == nil && a.Key != key:
		return fmt.Errorf("relayed address %s belongs to a provider with another key", text)
	}
	return err
}

// Relays returns the host:port of each relay in a URL.
func Relays(text string) []string {
	a, _ := Parse(text)
	return a.Relays
}

// Ways returns a base URL for each way to a provider, in the order in which
// readers try them. One read sends at most one request to each.
func Ways(text string) []string {
	a, err := Parse(text)
	if err != nil {
		return []string{text}
	}
	var urls []string
	for _, way := range a.Ways() {
		urls = append(urls, way.String())
	}
	return urls
}

// OwnHost returns the name or IP address of the provider's own machine, in lower
// case. It returns "" if only relays reach the provider, or if text is no URL.
func OwnHost(text string) string {
	if a, err := Parse(text); err == nil && a.Direct == "" {
		return ""
	}
	u, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
}

// Home names the Internet connection that a provider's answers use, for caps on load. That is its
// OwnHost. A provider that only relays reach has its key as its home, since its URL shows no more.
func Home(text string) string {
	if a, err := Parse(text); err == nil && a.Direct == "" {
		return hex.EncodeToString(a.Key[:])
	}
	return OwnHost(text)
}
