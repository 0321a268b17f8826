package client

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// maxCachedNames bounds one file of a nameCache. There are 256, so it takes at most 16 MiB.
const maxCachedNames = 64 << 10

// A nameCache is a folder with verified ranges of the items that hold the published names. A look-up reads
// four of those in turn, and most are the same for the next command. An ID is a hash, so none is ever out of date.
//
// A range can be in only one file, which its key picks. Each file begins with a checksum of key and
// bytes, so one that is torn, or holds another range, counts as none.
type nameCache string

// A namesRange is the key of a nameCache.
type namesRange struct {
	id             ItemID
	offset, length uint64
}

func (r namesRange) sum(data []byte) Hash {
	return mesh.Sum("client's names", fmt.Append(nil, r.id, r.offset, r.length), data)
}

func (c nameCache) path(r namesRange) string {
	if r.length == 0 { // the notes have a file of their own, since every look-up needs them
		return filepath.Join(string(c), "notes")
	}
	return filepath.Join(string(c), fmt.Sprintf("%02x", r.sum(nil)[0]))
}

func (c nameCache) get(r namesRange) ([]byte, bool) {
	stored, _ := osfile.ReadFile(c.path(r)) // then it is too short
	const sumBytes = len(Hash{})
	if len(stored) < sumBytes || Hash(stored) != r.sum(stored[sumBytes:]) {
		return nil, false
	}
	return stored[sumBytes:], true
}

// put may fail, which costs only time.
func (c nameCache) put(r namesRange, data []byte) {
	if len(data) <= maxCachedNames {
		sum := r.sum(data)
		_ = os.Mkdir(string(c), 0o700)
		_ = os.WriteFile(c.path(r), append(sum[:], data...), 0o600)
	}
}

func (c *Client) nameCache() nameCache { return nameCache(filepath.Join(c.options.StateDir, "names")) }

// keptRanges is how many ranges a Client also has in memory. A look-up passes over the same ones up to three
// times, and in about one of fifty, two of them have the same file.
const keptRanges = 16

func (c *Client) cachedNames(r namesRange) ([]byte, bool) {
	data, ok := c.names.ranges.Get(r)
	if !ok {
		if data, ok = c.nameCache().get(r); ok {
			c.names.ranges.Add(r, data)
		}
	}
	return data, ok
}

func (c *Client) cacheNames(r namesRange, data []byte) {
	if len(data) <= maxCachedNames {
		c.names.ranges.Add(r, data)
	}
	if check := c.options.CheckStateDir; check == nil || check() == nil {
		c.nameCache().put(r, data)
	}
}
