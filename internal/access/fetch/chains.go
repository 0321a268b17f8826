package fetch

import (
	"cmp"
	"crypto/fips140"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// maxChains bounds the servers whose certificate chain is remembered.
	maxChains = 1 << 19
	// slowestChain is the longest that a check may take and still be remembered. So a
	// costly chain, or a pause of this process, cannot make later reads stand out.
	slowestChain = 3 * time.Millisecond
	// oversleep is how late a short sleep ends on average: Go waits in whole milliseconds.
	oversleep = 500 * time.Microsecond
)

// chains remembers the certificate chain that each server last passed with. Checking a chain's
// signatures is half of the work of an https read, and the result changes only with the date.
//
// Nothing that is sent depends on this memory. Every connection has a full handshake with new
// keys, in which the server proves that it holds the certificate's key.
type chains struct {
	mu     sync.Mutex
	passed map[string]passedChain // by host:port
}

type passedChain struct {
	digest      [sha256.Size]byte // of the certificates that the server sent
	from, until int64             // the Unix seconds in which the whole path to the root is valid
	took        time.Duration
}

// config returns the settings for one connection to address, whose host is given.
// Base may be nil. It must be the same in every call.
func (c *chains) config(base *tls.Config, address, host string) *tls.Config {
	config := cmp.Or(base.Clone(), new(tls.Config))
	config.ServerName = host
	// Other systems can revoke trust while a process runs, and FIPS mode has further checks.
	if runtime.GOOS != "linux" || fips140.Enabled() || config.InsecureSkipVerify || config.VerifyConnection != nil {
		return config
	}
	config.InsecureSkipVerify = true // VerifyConnection makes the same check
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{DNSName: host, Roots: config.RootCAs, CurrentTime: time.Now()}
		if config.Time != nil {
			options.CurrentTime = config.Time()
		}
		return c.verify(address, state.PeerCertificates, options)
	}
	return config
}

// verify checks a server's certificates as crypto/tls would. For a chain that it remembers, it
// sleeps for as long as the check took, since a quick handshake would mark a frequent reader.
func (c *chains) verify(address string, sent []*x509.Certificate, options x509.VerifyOptions) error {
	digest, now := digestOf(sent), options.CurrentTime.Unix()
	if known := c.recall(address); known.digest == digest && known.from <= now && now < known.until {
		time.Sleep(known.took - oversleep)
		return nil
	}
	began := time.Now()
	options.Intermediates = x509.NewCertPool()
	for _, cert := range sent[1:] {
		options.Intermediates.AddCert(cert)
	}
	paths, err := sent[0].Verify(options)
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: sent, Err: err}
	}
	chain := passedChain{digest: digest, until: math.MaxInt64, took: time.Since(began)}
	for _, cert := range paths[0] {
		chain.from, chain.until = max(chain.from, cert.NotBefore.Unix()), min(chain.until, cert.NotAfter.Unix())
	}
	if chain.took <= slowestChain {
		c.remember(address, chain)
	}
	return nil
}

// digestOf needs no separators, since each certificate starts with its length.
func digestOf(certs []*x509.Certificate) [sha256.Size]byte {
	hash := sha256.New()
	for _, cert := range certs {
		hash.Write(cert.Raw)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func (c *chains) recall(address string) passedChain {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passed[address]
}

func (c *chains) remember(address string, chain passedChain) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.passed == nil || len(c.passed) >= maxChains {
		c.passed = map[string]passedChain{}
	}
	c.passed[address] = chain
}
