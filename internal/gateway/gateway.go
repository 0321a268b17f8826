// Package gateway serves an archive for reading, over plain HTTP and as S3.
//
// It sends only verified bytes, and says that something is absent only if a verdict proves it.
// Any other failure is a 503, or breaks the connection if the answer has begun.
//
// A published path names one content for good, so the gateway keeps no record of what it has served.
package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
)

const (
	// maxConnections is for each port. Beyond it, the host with the most loses its oldest.
	maxConnections = 1024
	maxHeaderBytes = 32 << 10
	// requestTimeout is how long a client has to send a request.
	requestTimeout = time.Minute
	// stallTimeout is how long a client may leave an answer unread.
	stallTimeout = 5 * time.Minute
	// drainTimeout is how long answers may go on after the gateway is told to stop.
	drainTimeout = 2 * time.Second
)

// Source is an archive. Its errors wrap client.ErrNotFound only for what is proved absent.
type Source interface {
	Size(ctx context.Context, id client.ItemID) (int64, error)
	// Open returns an item that can be read until ctx ends, even if the archive drops it meanwhile.
	Open(ctx context.Context, id client.ItemID) (Item, error)
	Lookup(ctx context.Context, path string) (*client.Name, error)
	List(ctx context.Context, o client.ListOptions) (*client.Page, error)
	// Current returns the latest verdict, or an error if there may be a newer one.
	Current(ctx context.Context) (client.Summary, error)
}

// Item is an open item of a Source.
type Item interface {
	// GetRange writes a range to w. After an error, w has a correct prefix of the range.
	GetRange(ctx context.Context, offset, length uint64, w io.Writer) (*client.Transfer, error)
}

// Config sets up a Gateway.
type Config struct {
	Source Source
	// CacheBytes bounds the memory for items that are read often.
	CacheBytes int64
	// Hosts are the names that requests may use, besides localhost and IP addresses.
	Hosts []string
	Log   *slog.Logger
}

// Gateway has the handlers, and the memory that they share.
type Gateway struct {
	source    Source
	hosts     []string
	log       *slog.Logger
	cache     *cache
	readAhead *budget
	metrics   *metrics
}

// New returns a gateway. It makes no request.
func New(c Config) *Gateway {
	g := &Gateway{source: c.Source, hosts: c.Hosts, log: c.Log, cache: newCache(c.CacheBytes), readAhead: new(budget)}
	g.metrics = newMetrics(g)
	return g
}

// Serve answers on each listener with its handler, until ctx ends or a listener fails.
func (g *Gateway) Serve(ctx context.Context, handlers map[net.Listener]http.Handler) error {
	servers, ctx := errgroup.WithContext(ctx)
	for listener, handler := range handlers {
		server := &http.Server{
			Handler: handler, MaxHeaderBytes: maxHeaderBytes, ReadTimeout: requestTimeout, WriteTimeout: stallTimeout,
			ConnState: crowd.ConnState, ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelWarn),
		}
		servers.Go(func() error { return httpd.Serve(ctx, server, crowd.Listen(listener, maxConnections), drainTimeout) })
	}
	return servers.Wait()
}
