package tunnel

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/yamux"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Hub is the relay's side of the protocol. It is safe for concurrent use.
type Hub struct {
	// Address is the relay's host:port, as providers list it.
	Address string

	tickets sync.Map // for each transfer that a daemon is to dial for, a chan net.Conn with room for one
}

// Tunnel is the relay's end of one daemon's tunnel.
type Tunnel struct {
	// Key is the one that the daemon has proved to hold.
	Key     keys.SignKey
	hub     *Hub
	session *yamux.Session
}

// Upgrade takes over the connection of a daemon's request. It answers any other request with an error.
func Upgrade(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	if r.Header.Get("Upgrade") != protocol {
		http.Error(w, "this relay speaks "+protocol, http.StatusUpgradeRequired)
		return nil, errors.New("the request is not a daemon's")
	}
	conn, _, err := http.NewResponseController(w).Hijack() // a daemon sends no more until it is answered
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// Accept runs the handshake on a connection from Upgrade. If admit returns an error, the daemon is told it.
func (h *Hub) Accept(conn net.Conn, admit func(keys.SignKey) error) (*Tunnel, error) {
	_ = conn.SetDeadline(time.Now().Add(setupLimit)) // a closed connection fails the next step
	hello := greeting{Nonce: rand.Text()}
	if err := send(conn, hello); err != nil {
		return nil, err
	}
	var daemon login
	err := receive(conn, &daemon)
	if err != nil {
		return nil, err
	}
	if daemon.Key.Authenticates(loginDigest(h.Address, hello.Nonce), daemon.Signature) {
		err = admit(daemon.Key)
	} else {
		err = fmt.Errorf("this relay must be dialled as %s", h.Address)
	}
	if err != nil {
		return nil, errors.Join(err, send(conn, decision{Refused: err.Error()}))
	}
	if err := errors.Join(send(conn, decision{}), conn.SetDeadline(time.Time{})); err != nil {
		return nil, err
	}
	session, err := yamux.Server(conn, muxConfig(relayPing))
	return &Tunnel{daemon.Key, h, session}, err
}

// Deliver gives a connection from Upgrade to the transfer that waits for it. It closes one that none waits for.
func (h *Hub) Deliver(ticket string, conn net.Conn) {
	if waiting, ok := h.tickets.LoadAndDelete(ticket); ok {
		waiting.(chan net.Conn) <- conn
	} else {
		_ = conn.Close()
	}
}

// Wait returns when the tunnel has ended.
func (t *Tunnel) Wait() {
	_, _ = t.session.AcceptStream() // only a daemon that breaks the protocol opens a stream
	t.Close()
}

// Close ends the tunnel. Transfers that have their own connection go on.
func (t *Tunnel) Close() { _ = t.session.Close() }

// Stream returns a stream for one short request from a reader.
func (t *Tunnel) Stream(from netip.AddrPort) (net.Conn, error) { return t.open(call{From: from}) }

func (t *Tunnel) open(c call) (net.Conn, error) {
	stream, err := t.session.OpenStream()
	if err != nil {
		return nil, err
	}
	if err := send(stream, c); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return muxStream{stream}, nil
}

// Connection has the daemon dial a connection for one long request from a reader.
func (t *Tunnel) Connection(ctx context.Context, from netip.AddrPort) (net.Conn, error) {
	ticket, arrived := rand.Text(), make(chan net.Conn, 1)
	t.hub.tickets.Store(ticket, arrived)
	stream, err := t.open(call{from, ticket})
	if err == nil {
		defer stream.Close()
		select {
		case conn := <-arrived:
			return conn, nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(setupLimit):
			err = errors.New("the daemon did not dial back")
		}
	}
	if _, unused := t.hub.tickets.LoadAndDelete(ticket); !unused { // it arrived just now
		return <-arrived, nil
	}
	return nil, err
}
