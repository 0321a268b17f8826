package rig

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// flooder is a stranger at the router, inside the sandbox, that goes past each
// of an auditor's limits in docs/reference/defaults.md.
type flooder struct {
	host                                    string
	stranger                                *tls.Config
	connections, sent, handshakes, admitted atomic.Int64
}

// Flood floods the auditor on a host until ctx ends, and returns what it did.
func Flood(ctx context.Context, host string) (*record.Flood, error) {
	stranger, err := strangerConfig()
	if err != nil {
		return nil, err
	}
	f := &flooder{host: host, stranger: stranger}
	var all sync.WaitGroup
	for _, way := range []struct {
		count, port int
		talk        func(net.Conn)
	}{
		{1500, clientPort, f.hold("GET /v1/latest?after=999999 HTTP/1.1\r\nHost: x\r\n\r\n")},
		{1500, clientPort, f.hold("GET /v1/latest HTTP/1.1\r\nHost: x\r\nX: " + strings.Repeat("x", 7000))},
		{8, clientPort, f.pour("", "GET /v1/epochs/1/inputs HTTP/1.1\r\nHost: x\r\n\r\nGET /v1/epochs/1/proof?run=0.9.0 HTTP/1.1\r\nHost: x\r\n\r\n")},
		{8, clientPort, f.upload("POST /v1/changes")},
		{8, clientPort, f.upload("POST /v1/jobs")},
		{8, clientPort, f.upload("PUT /v1/modules/" + strings.Repeat("ab", 32))},
		{700, peerPort, f.hold("\x16\x03\x01\x1f\x00")}, // the start of a handshake
		{8, peerPort, f.shakeHands},
	} {
		for range way.count {
			all.Go(func() { f.repeat(ctx, way.port, way.talk, time.Duration(way.count)*time.Millisecond) })
		}
	}
	all.Wait()
	return &record.Flood{
		Connections: int(f.connections.Load()), Sent: int(f.sent.Load()),
		Handshakes: int(f.handshakes.Load()), Admitted: int(f.admitted.Load()),
	}, nil
}

func (f *flooder) repeat(ctx context.Context, port int, talk func(net.Conn), pause time.Duration) {
	for ok := true; ok; ok = wait.For(ctx, pause) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(f.host, ":", port))
		if err != nil {
			continue
		}
		f.connections.Add(1)
		_ = conn.(*net.TCPConn).SetLinger(0) // so that the router does not run out of ports
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		talk(conn)
		stop()
		conn.Close()
	}
}

func (f *flooder) send(conn net.Conn, data string) bool {
	n, err := io.WriteString(conn, data)
	f.sent.Add(int64(n))
	return err == nil
}

// hold says something, and keeps the connection for as long as the auditor does.
func (f *flooder) hold(start string) func(net.Conn) {
	return func(conn net.Conn) {
		f.send(conn, start)
		_, _ = io.Copy(io.Discard, conn)
	}
}

// pour goes on sending until the auditor hangs up.
func (f *flooder) pour(start, more string) func(net.Conn) {
	return func(conn net.Conn) {
		go f.hold("")(conn)
		for ok := f.send(conn, start); ok; {
			ok = f.send(conn, more)
		}
	}
}

func (f *flooder) upload(request string) func(net.Conn) {
	return f.pour(request+" HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n", "10000\r\n"+strings.Repeat("x", 1<<16)+"\r\n")
}

// shakeHands offers a key that is on no roster. A member would get a report at once.
func (f *flooder) shakeHands(conn net.Conn) {
	secure := tls.Client(conn, f.stranger)
	if secure.Handshake() != nil {
		return
	}
	f.handshakes.Add(1)
	if n, _ := secure.Read(make([]byte, 1)); n > 0 {
		f.admitted.Add(1)
	}
}

func strangerConfig() (*tls.Config, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		InsecureSkipVerify: true, // it does not care whom it reaches
	}, err
}
