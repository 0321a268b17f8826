package client

import (
	"context"
	"net"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
)

// DialProvidersWith replaces the client's connections to providers.
func (c *Client) DialProvidersWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.fetcher = fetch.New(fetch.Config{Allow: c.options.Allow, Dial: dial})
}
