package fetch

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// day returns a time so many days after the start of synctest's clock.
func day(n int) time.Time { return time.Date(2000, 1, 1+n, 0, 0, 0, 0, time.UTC) }

// issue returns a certificate that is valid between two days. With no issuer it signs itself.
func issue(t *testing.T, name string, from, until int, issuer *tls.Certificate) *tls.Certificate {
	t.Helper()
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name},
		NotBefore: day(from), NotAfter: day(until), IsCA: true, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(cryptorand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(der)
	return &tls.Certificate{PrivateKey: key, Leaf: leaf}
}

// showing returns the settings of a server that has holder's key and sends the given certificates.
func showing(holder *tls.Certificate, certs ...*tls.Certificate) *tls.Config {
	chain := tls.Certificate{PrivateKey: holder.PrivateKey}
	for _, cert := range certs {
		chain.Certificate = append(chain.Certificate, cert.Leaf.Raw)
	}
	return &tls.Config{Certificates: []tls.Certificate{chain}}
}

func TestRememberedChainsChangeNoHandshakesResult(t *testing.T) {
	root := issue(t, "root", 0, 7, nil)
	lasting, brief := issue(t, "lasting", 0, 9, root), issue(t, "brief", 3, 5, root)
	a, b, early := issue(t, "a.test", 1, 9, lasting), issue(t, "b.test", 0, 9, brief), issue(t, "a.test", 0, 4, lasting)
	forged := issue(t, "a.test", 0, 9, issue(t, "lasting", 0, 9, nil))
	servers := []*tls.Config{
		showing(a, a, lasting), showing(b, b, brief), showing(early, early, lasting),
		showing(a, a), showing(forged, forged, lasting), showing(forged, a, lasting),
	}
	roots := x509.NewCertPool()
	roots.AddCert(root.Leaf)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	handshake := func(client, server *tls.Config) error {
		ours, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer reset(ours)
		theirs, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer theirs.Close()
		go func() { _ = tls.Server(theirs, server).Handshake() }()
		return tls.Client(ours, client).Handshake()
	}

	var memory chains
	r, passes := rand.New(rand.NewPCG(1, 2)), 0
	for step := range 800 {
		host, server, now := []string{"a.test", "b.test"}[r.IntN(2)], servers[r.IntN(len(servers))].Clone(), day(r.IntN(9)).Add(time.Duration(r.IntN(3)-1))
		server.MaxVersion = []uint16{tls.VersionTLS12, tls.VersionTLS13}[r.IntN(2)]
		standard := &tls.Config{RootCAs: roots, ServerName: host, Time: func() time.Time { return now }}
		got, want := handshake(memory.config(standard, host+":443", host), server), handshake(standard, server)
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("step %d gave %v, and crypto/tls %v", step, got, want)
		} else if got == nil {
			passes++
		}
	}
	if passes < 50 {
		t.Errorf("only %d handshakes passed", passes)
	}
}

func TestARememberedChainTakesItsTimeWithoutTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory chains
		sent, roots := []*x509.Certificate{issue(t, "a.test", 0, 1, nil).Leaf}, x509.NewCertPool()
		roots.AddCert(sent[0])
		if err := memory.verify("a.test:443", sent, x509.VerifyOptions{Roots: roots, CurrentTime: time.Now()}); err != nil {
			t.Fatal(err)
		}
		chain := memory.recall("a.test:443")
		chain.took = 2 * time.Millisecond // work takes no virtual time
		memory.remember("a.test:443", chain)
		// With no roots, a second check would fail.
		err := memory.verify("a.test:443", sent, x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: time.Now()})
		if took := time.Since(day(0)) + oversleep; err != nil || took != chain.took {
			t.Errorf("took %v, and gave %v", took, err)
		}
	})
}
