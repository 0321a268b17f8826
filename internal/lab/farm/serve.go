package farm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// maxConnections keeps a farm inside 20,000 descriptors. Beyond it, the oldest
// connection of the busiest caller is closed, as a daemon does.
const maxConnections = 16_000

// providersPerSocket is how many providers share a listening socket. The kernel queues only
// 4,096 connections for each, and thousands of providers get that many in a short pause.
const providersPerSocket = 250

// serve answers on every door until ctx ends.
func (f *farm) serve(ctx context.Context, first world.Address) error {
	sockets := min(1+f.Providers/f.PlainFarms()/providersPerSocket, mostSockets)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	doors, ctx := errgroup.WithContext(ctx)
	var all []*net.TCPListener
	for number := range f.Doors() {
		d := &door{f, world.Door(number)}
		for range sockets {
			listener, err := listen(ctx, first.Plus(number).Listen())
			if err != nil {
				return err
			}
			all = append(all, listener)
			doors.Go(func() error { return d.serveConnections(ctx, crowd.Listen(listener, maxConnections/f.Doors()/sockets)) })
		}
	}
	f.logOverflows(ctx, all)
	return doors.Wait()
}

func listen(ctx context.Context, address string) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: sharePort}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	saveAcknowledgements(listener.(*net.TCPListener))
	return listener.(*net.TCPListener), nil
}

// logOverflows logs the callers that the sockets turn away, until ctx ends. The kernel counts overflows
// only for the whole machine, and a socket's drops include harmless ones. So it logs the lesser count.
func (f *farm) logOverflows(ctx context.Context, sockets []*net.TCPListener) {
	index, dropsBefore, overflowsBefore := f.ledger.farm, 0, record.ListenOverflows()
	for wait.For(ctx, time.Second) {
		drops, overflows := 0, record.ListenOverflows()
		for _, socket := range sockets {
			drops += droppedPackets(socket)
		}
		if count := min(drops-dropsBefore, overflows-overflowsBefore); count > 0 {
			f.ledger.log.Add(record.Entry{Kind: record.Overflowed, Who: index, Note: fmt.Sprint("farm-", index), Count: count})
		}
		dropsBefore, overflowsBefore = drops, overflows
	}
}

// door is the farm as one group of auditors finds it.
type door struct {
	*farm
	knocked world.Door
}

// serveConnections outlasts a lack of descriptors, since net/http waits and accepts again.
func (d *door) serveConnections(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: d, ReadHeaderTimeout: d.patience(), IdleTimeout: d.patience()}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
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
	if daemon := d.daemons[p]; daemon != nil && path == "/"+statement.Path {
		daemon.ServeHTTP(w, r)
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
	case scenario.Hang:
		_ = http.NewResponseController(w).Flush() // the caller may have left
		fallthrough
	case scenario.Silence:
		<-r.Context().Done()
		fallthrough
	default:
		panic(http.ErrAbortHandler)
	}
}
