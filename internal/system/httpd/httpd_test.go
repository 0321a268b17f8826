package httpd

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"
)

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestARequestInFlightIsAnsweredOnlyIfThereIsTimeToDrain(t *testing.T) {
	for _, drain := range []time.Duration{0, time.Hour} {
		ctx, stop := context.WithCancel(t.Context())
		l, proceed, served := listen(t), make(chan struct{}), make(chan error, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			stop()
			select {
			case <-proceed:
			case <-r.Context().Done():
			}
		})}
		if drain > 0 {
			server.RegisterOnShutdown(func() { close(proceed) })
		}
		go func() { served <- Serve(ctx, server, l, drain) }()
		response, err := http.Get("http://" + l.Addr().String())
		if err == nil {
			response.Body.Close()
		}
		if stopped := <-served; stopped != nil || (err == nil) != (drain > 0) {
			t.Errorf("with %v to drain, Serve gave %v and the request %v", drain, stopped, err)
		}
	}
}

func TestAListenersFailureIsReturned(t *testing.T) {
	l := listen(t)
	l.Close()
	if err := Serve(t.Context(), new(http.Server), l, 0); !errors.Is(err, net.ErrClosed) {
		t.Fatal(err)
	}
}
