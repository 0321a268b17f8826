package fetch

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
)

// errNoAuthorities is this machine's trouble: it could verify no provider's certificate.
var errNoAuthorities = local(errors.New("this machine has no CA certificates, so https providers cannot be read; install them and restart"))

var systemHasAuthorities = sync.OnceValue(func() bool {
	pool, err := x509.SystemCertPool()
	return err == nil && !pool.Equal(x509.NewCertPool())
})

// hasAuthorities reports whether there are CA certificates to verify https servers with.
func (c Config) hasAuthorities() bool {
	return c.TLS != nil && c.TLS.RootCAs != nil || systemHasAuthorities()
}

// Check returns what can be known, without sending anything, to keep this
// machine from reading some providers. Such reads are NotAsked.
func (c Config) Check() error {
	var problems []error
	if !c.hasAuthorities() {
		problems = append(problems, errNoAuthorities)
	}
	for _, source := range c.Sources {
		if socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))); err != nil {
			problems = append(problems, fmt.Errorf("source address %v is not one of this machine's: %w", source, err))
		} else {
			_ = socket.Close()
		}
	}
	return errors.Join(problems...)
}
