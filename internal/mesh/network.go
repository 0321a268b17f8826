package mesh

import "net/netip"

// Network returns the network of an address: its /24, or its /48 for IPv6. The machines
// of one home or one rack share it, and they go down together.
func Network(address netip.Addr) netip.Prefix {
	address, bits := address.Unmap().WithZone(""), 48
	if address.Is4() {
		bits = 24
	}
	return netip.PrefixFrom(address, bits).Masked()
}
