package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/crowd/crowdtest"
)

func TestIdleConnectionsMakeRoomFirst(t *testing.T) {
	g, listener := New(Config{Source: newSource(), Log: slog.New(slog.DiscardHandler)}), must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- g.Serve(ctx, map[net.Listener]http.Handler{listener: http.NotFoundHandler()}) }()
	defer func() { stop(); must(0, <-served) }()
	crowdtest.IdlersGoFirst(t, listener.Addr().String(), maxConnections)
}
