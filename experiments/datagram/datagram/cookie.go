package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"time"
)

// cookieLife is how long one key makes cookies. They are accepted for twice that.
const cookieLife = 10 * time.Minute

// cookies makes and checks the proofs of address. A cookie is the start of the
// address encrypted under a key that never leaves the process.
type cookies struct {
	keys  [2]cipher.Block // the present one, and the one before
	since time.Time
	block [aes.BlockSize]byte
}

// check returns the present cookie of addr, and whether shown is one of its own.
func (c *cookies) check(now time.Time, addr netip.Addr, shown uint64) (present uint64, ok bool) {
	if age := now.Sub(c.since); age >= 2*cookieLife {
		c.keys, c.since = [2]cipher.Block{newKey(), newKey()}, now
	} else if age >= cookieLife {
		c.keys, c.since = [2]cipher.Block{newKey(), c.keys[0]}, c.since.Add(cookieLife)
	}
	present = c.of(addr, c.keys[0])
	return present, shown == present || shown == c.of(addr, c.keys[1])
}

func (c *cookies) of(addr netip.Addr, key cipher.Block) uint64 {
	c.block = addr.As16()
	key.Encrypt(c.block[:], c.block[:])
	return binary.BigEndian.Uint64(c.block[:])
}

func newKey() cipher.Block {
	var secret [16]byte
	_, _ = rand.Read(secret[:])        // never fails
	key, _ := aes.NewCipher(secret[:]) // nor does this, at that length
	return key
}
