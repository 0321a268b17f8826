package place

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// One command looks at all providers a dozen times. With 40,000, parsing their notes and URLs took most of its time.

var (
	storesNote  parsedNote[notedStores, string, notedStore]
	inPlaceNote parsedNote[map[mesh.ProviderID]inPlaceAnswer, mesh.ProviderID, inPlaceAnswer]
	lastListed  listedAddresses
)

// A parsedNote remembers what the bytes that it read last say. It is safe for concurrent use.
type parsedNote[M ~map[K]V, K comparable, V any] struct {
	mu     sync.Mutex
	data   []byte
	parsed M
}

// read returns a note for the caller to keep, or nil if it is missing or damaged.
func (n *parsedNote[M, K, V]) read(a *archive.Archive, name string) M {
	data, err := os.ReadFile(a.Path(name))
	if err != nil {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !bytes.Equal(data, n.data) {
		n.data, n.parsed = data, nil
		if json.Unmarshal(data, &n.parsed) != nil {
			n.parsed = nil
		}
	}
	return maps.Clone(n.parsed)
}

// listedAddresses remembers archive.AddressOf for the providers that it was given last. It is safe for concurrent use.
type listedAddresses struct {
	mu              sync.Mutex
	urls, addresses []string // by provider; each is replaced, and never changed
}

// of returns the address of each provider, which callers must not modify.
func (l *listedAddresses) of(providers []catalog.Provider) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	urls, addresses := make([]string, len(providers)), make([]string, len(providers))
	for i := range providers {
		if urls[i] = providers[i].URL; i < len(l.urls) && l.urls[i] == urls[i] {
			addresses[i] = l.addresses[i]
		} else {
			addresses[i] = archive.AddressOf(urls[i])
		}
	}
	l.urls, l.addresses = urls, addresses
	return addresses
}
