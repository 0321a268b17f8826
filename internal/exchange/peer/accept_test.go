package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// fed accepts the connections that a test hands it.
type fed struct {
	net.Listener
	arrivals chan net.Conn
}

type strangerConn struct{ net.Conn }

func (strangerConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func (l fed) Accept() (net.Conn, error) {
	if conn, ok := <-l.arrivals; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestStrangersHandshakesArePacedAndAMemberGetsPastThem(t *testing.T) {
	arrivals := make(chan net.Conn)
	var members net.Listener
	a, b := startNode(t, 0, nil), startNode(t, 2, func(cfg *Config) {
		members, cfg.Listener = cfg.Listener, fed{cfg.Listener, arrivals}
	})
	b.SetMembers([]Member{a.member, b.member})
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer func() { stop(); _ = members.Close(); senders.Wait(); close(arrivals) }()
	senders.Go(func() {
		for conn, err := members.Accept(); err == nil; conn, err = members.Accept() {
			arrivals <- conn
		}
	})

	cert, err := selfSigned(keys.Generate().TLSKey())
	if err != nil {
		t.Fatal(err)
	}
	var answered atomic.Int64
	config := &tls.Config{
		InsecureSkipVerify: true, Certificates: []tls.Certificate{cert}, CurvePreferences: []tls.CurveID{tls.X25519},
		VerifyConnection: func(tls.ConnectionState) error { answered.Add(1); return nil },
	}
	began := time.Now()
	for range 100 {
		senders.Go(func() {
			for ctx.Err() == nil {
				ours, theirs := net.Pipe()
				arrivals <- strangerConn{theirs}
				_ = tls.Client(ours, config).HandshakeContext(ctx)
				_ = ours.Close()
			}
		})
	}
	eventually(t, "the burst is spent", func() bool { return answered.Load() > handshakeBurst+handshakeRate })
	introduce(b, a)
	b.expect(t, Up)
	if got, most := answered.Load(), handshakeBurst+int64(handshakeRate*time.Since(began).Seconds())+1; got > most {
		t.Errorf("%d strangers were answered, and the limit was %d", got, most)
	}
}
