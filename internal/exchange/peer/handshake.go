package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A prefix carries the version of the frame format. With the mesh's ID it is an
// ALPN name, of which both ends must share one. Version 2 adds the channels.
const (
	protocolPrefix = "auditmesh/1/"
	channelsPrefix = "auditmesh/2/"
)

var (
	errStranger   = errors.New("key is not in the roster")
	errResting    = errors.New("peer is over its budget")
	errIdentified = errors.New("only the key was wanted")
)

// selfSigned wraps the key in the certificate that TLS insists on. Nothing in
// it but the key is ever checked, so a wrong clock cannot lock anyone out.
func selfSigned(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// tlsConfig accepts the other end if check accepts its key. TLS itself proves
// that the other end holds that key.
func (n *Network) tlsConfig(check func(key keys.SignKey) error) *tls.Config {
	id := hex.EncodeToString(n.cfg.Mesh[:])
	protocols := []string{channelsPrefix + id, protocolPrefix + id}
	if n.cfg.withoutChannels {
		protocols = protocols[1:]
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	var certs []tls.Certificate
	if n.cert != nil {
		certs = append(certs, *n.cert)
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           certs,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // the roster vouches for keys, in VerifyConnection
		NextProtos:             protocols,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocols, state.NegotiatedProtocol) {
				return errors.New("peer belongs to another mesh or speaks another version")
			}
			key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !ok {
				return errStranger
			}
			return check(keys.SignKey(key))
		},
	}
}

// call dials r at one of its addresses.
func (n *Network) call(r *remote, addr string) (*link, error) {
	if n.inbox.resting(r.ID) {
		return nil, errResting
	}
	sock, conn, err := n.greet(r.ctx, r.ID, addr, func(key keys.SignKey) error {
		if !r.Owns(key) {
			return fmt.Errorf("%s has a different key than the roster gives", addr)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return negotiatedLink(r, sock, conn), nil
}

// Identify returns the key that a member of this mesh shows at an address. It
// breaks off before showing our own, so the pair's connection is not displaced.
// The key is not proved: this finds wrong addresses, and not impostors.
func (n *Network) Identify(ctx context.Context, id mesh.AuditorID, addr string) (shown keys.SignKey, err error) {
	_, _, err = n.greet(ctx, id, addr, func(key keys.SignKey) error {
		shown = key
		return errIdentified
	})
	if errors.Is(err, errIdentified) {
		err = nil
	}
	return shown, err
}

// greet dials and runs the client's side of the handshake.
func (n *Network) greet(ctx context.Context, id mesh.AuditorID, addr string, check func(keys.SignKey) error) (*socket, *tls.Conn, error) {
	dialing, cancel := context.WithTimeout(ctx, connectTimeout)
	raw, err := n.cfg.Dial(dialing, id, addr)
	cancel()
	if err != nil {
		return nil, nil, err
	}
	sock := n.newSocket(raw)
	conn := tls.Client(sock, n.tlsConfig(check))
	// A TLS 1.3 client finishes before the server has judged it. The server's
	// welcome is what says that we were let in.
	return sock, conn, shake(ctx, sock, func() error {
		_, err := io.ReadFull(conn, make([]byte, len(welcome)))
		return err
	})
}

// answer runs the server's side of the handshake. Closing sock must end ctx.
func (n *Network) answer(ctx context.Context, sock *socket) (*link, error) {
	var r *remote
	config := n.tlsConfig(func(key keys.SignKey) error {
		if r = n.remoteWithKey(key); r == nil {
			return errStranger
		}
		if n.inbox.resting(r.ID) {
			return errResting
		}
		return nil
	})
	// TLS shows who is calling only after the costly part, so everyone waits for a turn at that.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, n.turnstile.Pass(ctx, sock.RemoteAddr().String())
	}
	conn := tls.Server(sock, config)
	err := shake(n.ctx, sock, func() error {
		if err := conn.Handshake(); isProbe(err) {
			return answerProbe(sock.Conn)
		} else if err != nil {
			return err
		}
		// Only now is the key proved, so a stranger cannot spend a member's budget.
		if !r.budget.AllowN(time.Now(), connectionCost) {
			return errors.New("peer reconnects too often")
		}
		_, err := conn.Write(welcome)
		return err
	})
	if err != nil {
		return nil, err
	}
	return negotiatedLink(r, sock, conn), nil
}

// negotiatedLink returns the link for a finished handshake.
func negotiatedLink(r *remote, sock *socket, conn *tls.Conn) *link {
	l := newLink(r, sock, conn)
	l.hasChannels = strings.HasPrefix(conn.ConnectionState().NegotiatedProtocol, channelsPrefix)
	return l
}

// shake runs steps within the handshake's time limit, and closes the socket if they fail.
func shake(ctx context.Context, sock *socket, steps func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = sock.Close() })
	err := steps()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = sock.Close()
		return fmt.Errorf("handshake: %w", err)
	}
	sock.trusted = true
	return nil
}

func (n *Network) remoteWithKey(key keys.SignKey) *remote {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for r := range n.everyone {
		if r.Owns(key) {
			return r
		}
	}
	return nil
}

// welcome tells the dialer that its certificate was accepted.
var welcome = []byte{kindPing, 0, 0}
