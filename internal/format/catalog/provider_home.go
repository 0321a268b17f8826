package catalog

import "github.com/auditmesh/auditmesh/internal/mesh/wire"

var providerHome = wire.Optional(providerFields, 61, "home", func(home uint32, w *wire.Writer) { w.Uint(uint64(home)) }, (*wire.Reader).Uint32)

// Home returns a number that is the same for providers which share a line although their URLs do not show it.
// It is 0 if the archive knows of no such provider.
func (p *Provider) Home() uint32 {
	home, _ := providerHome.Get(p.Fields)
	return home
}

// SetHome sets Home.
func (p *Provider) SetHome(home uint32) {
	if home == 0 {
		providerHome.Clear(&p.Fields)
	} else {
		providerHome.Set(&p.Fields, home)
	}
}
