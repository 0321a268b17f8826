package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A probe shows an auditor that it can open a connection and fetch a reply of a challenge's
// size. A full queue may drop large packets and still pass a handshake's small ones.
// A probe has no TLS handshake, so it costs the peer little, and anyone may send one.
const (
	// probeRequest is the header of a TLS record that is too long. Go's TLS server
	// answers it with an alert, so even a peer that knows no probes sends something.
	probeRequest    = "\x16\x03\x01\xff\xff"
	tlsAlert        = 0x15 // the first byte of that alert
	probeReplyBytes = 2 << 10
)

var (
	probeReply  = make([]byte, probeReplyBytes)
	errProbed   = errors.New("the connection was a probe")
	errNotAPeer = errors.New("the reply to a probe is not a peer's")
)

// Addresses returns where an auditor may be listening.
func (n *Network) Addresses(a *mesh.Auditor) []string {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for r := range n.everyone {
		if r.Owns(a.Keys.Sign) {
			return *r.addrs.Load()
		}
	}
	return []string{a.Peer}
}

// Probe sends a probe on a new connection to a peer's port, and closes that. The reply must
// begin with the alert, since a firewall or proxy can accept a connection and then hang up.
// It must also end within the given time. A peer may end it early by hanging up.
func Probe(conn net.Conn, within time.Duration) error {
	defer conn.Close()
	if tcp, ok := conn.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0) // as in a read, so that neither end keeps a port in TIME_WAIT
	}
	err := conn.SetDeadline(time.Now().Add(within))
	if err == nil {
		_, err = io.WriteString(conn, probeRequest)
	}
	var first [1]byte
	if err == nil {
		_, err = io.ReadFull(conn, first[:])
	}
	if err != nil {
		return err
	} else if first[0] != tlsAlert {
		return errNotAPeer
	}
	if _, err := io.CopyN(io.Discard, conn, probeReplyBytes-1); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// isProbe reports whether a TLS handshake failed because the caller sent a probe.
func isProbe(err error) bool {
	header, ok := errors.AsType[tls.RecordHeaderError](err)
	return ok && string(header.RecordHeader[:]) == probeRequest
}

// answerProbe sends what follows the alert, and waits for the caller to hang up. It returns errProbed.
func answerProbe(conn net.Conn) error {
	if _, err := conn.Write(probeReply); err == nil {
		_, _ = conn.Read(make([]byte, 1))
	}
	return errProbed
}
