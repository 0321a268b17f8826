package farm

import (
	"context"
	"errors"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// maxConnections keeps a farm inside 20,000 descriptors. Beyond it, the oldest
// connection of the busiest caller is closed, as a daemon does.
const maxConnections = 16_000

// serve answers on every door until ctx ends.
func (f *farm) serve(ctx context.Context, first world.Address) error {
	doors, ctx := errgroup.WithContext(ctx)
	for number := range f.Doors() {
		d := &door{f, world.Door(number)}
		doors.Go(func() error { return d.serveConnections(ctx, first.Plus(number).Listen()) })
	}
	return doors.Wait()
}

// door is the farm as one group of auditors finds it.
type door struct {
	*farm
	knocked world.Door
}

// serveConnections outlasts a lack of descriptors, since net/http waits and accepts again.
func (d *door) serveConnections(ctx context.Context, address string) error {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	saveAcknowledgements(listener.(*net.TCPListener))
	server := &http.Server{Handler: d, ReadHeaderTimeout: d.patience(), IdleTimeout: d.patience()}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(crowd.Listen(listener, maxConnections/d.Doors())); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p, path, ok := d.provider(r.URL.Path)
	if !ok {
		http.NotFound(w, r)
		return
	}
	r.URL.Path = path
	if r.Method == http.MethodPost {
		d.runJob(w, r, p)
		return
	}
	var refusal string
	var twin content.Item
	item, want, err := content.ParseRead(path, r.URL.RawQuery)
	if err == nil {
		refusal, twin = d.react(r.Context(), world.Request{Provider: p, Door: d.knocked, Item: item, Range: want})
	}
	switch refusal {
	case "":
		d.daemon.ServeHTTP(w, r)
	case scenario.Missing:
		w.Header().Set(content.MissingHeader, item.String())
		http.NotFound(w, r)
	case scenario.Wrong:
		_ = twin.WriteSlice(w, want) // the caller may have left
	case scenario.Silence:
		<-r.Context().Done()
		fallthrough
	default:
		panic(http.ErrAbortHandler)
	}
}
