package health

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// WholeHolders has one bit for each provider, which is set if it may hold anything but shards. A nil one knows nothing, and has them all.
//
// A shard's stripe answers for it. So no count of items changes when a provider that has only shards fails or returns.
type WholeHolders []byte

// Has reports whether a provider may hold whole copies.
func (w WholeHolders) Has(p mesh.ProviderID) bool {
	return w == nil || int(p/8) < len(w) && w[p/8]&(1<<(p%8)) != 0
}

// Note adds an item's holders, unless it is a shard.
func (w *WholeHolders) Note(coding *Coding, it catalog.Item) {
	if !slices.ContainsFunc(it.Holders, func(h catalog.Holder) bool { return !w.Has(h.Provider) }) || coding.IsShard(it) {
		return
	}
	for _, h := range it.Holders {
		at := int(h.Provider / 8)
		*w = append(*w, make([]byte, max(at+1-len(*w), 0))...)
		(*w)[at] |= 1 << (h.Provider % 8)
	}
}

// Among returns those of some providers that it has, in their place.
func (w WholeHolders) Among(providers []mesh.ProviderID) []mesh.ProviderID {
	return slices.DeleteFunc(providers, func(p mesh.ProviderID) bool { return !w.Has(p) })
}
