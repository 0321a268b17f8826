package client

import (
	"context"
	"io"
	"net"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
)

// DialProvidersWith replaces the client's connections to providers.
func (c *Client) DialProvidersWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.fetcher = fetch.New(fetch.Config{Allow: c.options.Allow, Dial: dial})
}

// GetInOrder is Get with no races between holders, so that its attempts do not depend on the machine's speed.
func (c *Client) GetInOrder(ctx context.Context, id ItemID, w io.Writer) (*Transfer, error) {
	out := &download.CountingWriter{W: w}
	run := func(ctx context.Context, r download.Reader, it download.Item) ([]download.Share, error) {
		it.NoRaces = true
		return download.Range(ctx, r, it, out.N, it.Size-out.N, out)
	}
	return c.read(ctx, &heldItem{id: id}, reading{0, ToEnd, run, func() bool { return out.Err != nil }})
}
