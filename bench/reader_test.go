//go:build e2e && linux

package bench

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// servedItem is one item, at servers of several kinds.
type servedItem struct {
	ID      mesh.ItemID
	Size    uint64
	Root    []byte      // the certificate to trust
	Servers [][2]string // a description and a URL
}

// TestReader shows what a challenge on a new connection costs the reader's processor.
// Challenges begin in bursts, as an auditor's do, at up to 1,300 a second.
func TestReader(t *testing.T) {
	if isHelper() {
		serveItem()
		return
	}
	var item servedItem
	startHelper(t, &item)
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(item.Root)))
	for _, server := range item.Servers {
		t.Run(server[0], func(t *testing.T) {
			const atOnce, gap = 40, 30 * time.Millisecond
			fetcher := fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: time.Minute, TLS: &tls.Config{RootCAs: roots}})
			bursts, tick, before := sized(50, 500), time.Tick(gap), ownUsage()
			for range bursts {
				var running sync.WaitGroup
				for range atOnce {
					running.Go(func() {
						offset := rand.N(item.Size/content.ChunkSize) * content.ChunkSize
						if _, _, err := fetcher.Challenge(t.Context(), fetch.Source{URL: server[1]}, item.ID, item.Size, offset, content.ChunkSize); err != nil {
							t.Error(err)
						}
					})
				}
				running.Wait()
				<-tick
			}
			row("reading a challenge: "+server[0], "CPU %v", rounded(ownUsage().since(before).cpu/time.Duration(bursts*atOnce)))
		})
	}
}

// serveItem serves slices as a daemon does. Its certificates have an RSA-4096 root and one intermediate.
func serveItem() {
	data := make([]byte, 16<<20)
	must(cryptorand.Read(data))
	id, tree := content.TreeOf(data)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery)
		must(0, err)
		item := content.Item{Size: uint64(len(data)), Data: bytes.NewReader(data), Tree: bytes.NewReader(tree)}
		must(0, item.WriteCheckedSlice(w, id, want))
	})
	rsaKey := func(bits int) crypto.Signer { return must(rsa.GenerateKey(cryptorand.Reader, bits)) }
	curveKey := func(c elliptic.Curve) crypto.Signer { return must(ecdsa.GenerateKey(c, cryptorand.Reader)) }
	root := certify(rsaKey(4096), nil)
	secure := func(issuerKey, key crypto.Signer, exchange tls.CurveID) string {
		issuer, server := certify(issuerKey, &root), httptest.NewUnstartedServer(handler)
		leaf := certify(key, &issuer)
		leaf.Certificate = append(leaf.Certificate, issuer.Leaf.Raw)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{leaf}, CurvePreferences: []tls.CurveID{exchange}}
		server.StartTLS()
		return server.URL
	}
	must(0, json.NewEncoder(os.Stdout).Encode(servedItem{id, uint64(len(data)), root.Leaf.Raw, [][2]string{
		{"plain", httptest.NewServer(handler).URL},
		{"RSA, X25519", secure(rsaKey(2048), rsaKey(2048), tls.X25519)},
		{"ECDSA, X25519", secure(curveKey(elliptic.P384()), curveKey(elliptic.P256()), tls.X25519)},
		{"ECDSA, ML-KEM", secure(curveKey(elliptic.P384()), curveKey(elliptic.P256()), tls.X25519MLKEM768)},
	}}))
	awaitParent()
}

// certify makes a certificate for 127.0.0.1 that can also issue others. With no issuer it signs itself.
func certify(key crypto.Signer, issuer *tls.Certificate) tls.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: fmt.Sprint(rand.Uint64())}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der := must(x509.CreateCertificate(cryptorand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}
