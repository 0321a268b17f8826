package trial

import (
	"errors"
	"fmt"
	"hash/fnv"
	"net/url"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// HomeBytesPerSecond caps what the trial reads of all auditors together draw from one home.
// It is 1.2 Mbit/s, which leaves a line of 2 Mbit/s room for challenges and for chance.
const HomeBytesPerSecond = 150_000

// What a provider sends for one read, with the packets' headers.
const (
	DaemonBytes = 3_000
	StockBytes  = 22_000
	TLSBytes    = 4_000 // more, for the handshake
)

// testHost is where the providers of a test mesh listen.
const testHost = "127.0.0.1"

// Provider is what trials need to know of one. The zero value is one that is not audited.
type Provider struct {
	// Home is the same for providers that share a line.
	Home uint64
	// Host is the same for providers whose own machines have one name. It is 0 if only relays reach the provider.
	Host uint64
	// Bytes is what it sends for one read.
	Bytes uint32
	// Rate is the most trial reads a second that it has room for, from all auditors together. Zero means that it states none.
	Rate uint32
	// Direct says that it has one address, which is its own and not a relay's.
	Direct bool
}

func (p Provider) audited() bool { return p.Bytes > 0 }

func (p Provider) stock() bool { return p.Bytes >= StockBytes }

// At describes a listed provider. Providers share a home if their own machines have the same host,
// or if the archive has given them one. Those of a test mesh on 127.0.0.1 or localhost have no line to share.
func At(listed *catalog.Provider) Provider {
	p, host := Provider{Bytes: DaemonBytes}, listed.URL
	_, err := relayed.Parse(listed.URL)
	p.Direct = errors.Is(err, relayed.ErrPlain)
	if listed.Kind == catalog.Stock {
		p.Bytes = StockBytes
	}
	if name := relayed.Home(listed.URL); name != "" && name != testHost && name != "localhost" {
		host = name
		if relayed.OwnHost(listed.URL) != "" {
			p.Host = hashOf(name)
		}
	}
	if home := listed.Home(); home != 0 {
		host = fmt.Sprint("home ", home)
	}
	if u, err := url.Parse(listed.URL); err == nil && u.Scheme == "https" {
		p.Bytes += TLSBytes
	}
	p.Home = hashOf(host)
	return p
}

func hashOf(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

// home is when this auditor may next read from a home.
type home struct {
	free instant
	// reserved keeps routine reads waiting for longer, so that an urgent one goes first.
	reserved instant
}

// gap returns how long an auditor leaves a home alone after reading p. Every auditor does
// the same, from a random moment, so together they keep to the cap.
func (l *limits) gap(p Provider) time.Duration {
	return time.Duration(l.auditors) * max(time.Duration(p.Bytes)*time.Second/HomeBytesPerSecond, p.leastTurn())
}

// leastTurn returns the time between two auditors' reads that a stated Rate asks for, or 0.
func (p Provider) leastTurn() time.Duration {
	if p.Rate == 0 {
		return 0
	}
	return time.Second / time.Duration(p.Rate)
}
