package content

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// MaxRead is the most that one request may ask for. Longer reads are split.
const MaxRead = 64 << 20

// SlicePrefix starts the path of every read from a provider daemon.
const SlicePrefix = "/v1/slices/"

// ItemPath returns where a store keeps an item, relative to its root. The same
// layout serves a bucket, a stock web server and hashed data in a folder. A folder keeps uploads apart.
func ItemPath(id mesh.ItemID) string { return Path("items", id) }

// TreePath returns where a store keeps an item's tree file.
func TreePath(id mesh.ItemID) string { return Path("trees", id) }

// Path returns where a store keeps one kind of file for an item. Files are
// spread over 256 folders by the first byte of the ID.
func Path(kind string, id mesh.ItemID) string {
	name := hex.EncodeToString(id[:])
	return "v1/" + kind + "/" + name[:2] + "/" + name
}

// AppendRead appends the path and query that ask a daemon for a slice.
func AppendRead(b []byte, id mesh.ItemID, r Range) []byte {
	b = hex.AppendEncode(append(b, SlicePrefix...), id[:])
	b = strconv.AppendUint(append(b, "?offset="...), r.Offset, 10)
	b = strconv.AppendUint(append(b, "&length="...), r.Length, 10)
	if r.Grouped {
		b = append(b, "&group=16"...)
	}
	return b
}

// ParseRead is the inverse of AppendRead. The path starts with SlicePrefix.
func ParseRead(path, query string) (id mesh.ItemID, r Range, err error) {
	name, ok := strings.CutPrefix(path, SlicePrefix)
	if !ok {
		return id, r, errors.New("path does not start with " + SlicePrefix)
	}
	if err := id.UnmarshalText([]byte(name)); err != nil {
		return id, r, fmt.Errorf("item ID: %w", err)
	}
	for pair := range strings.SplitSeq(query, "&") {
		switch key, value, _ := strings.Cut(pair, "="); {
		case key == "offset":
			r.Offset, err = strconv.ParseUint(value, 10, 64)
		case key == "length":
			r.Length, err = strconv.ParseUint(value, 10, 64)
		case pair == "group=16":
			r.Grouped = true
		default:
			err = strconv.ErrSyntax
		}
		if err != nil {
			return id, r, fmt.Errorf("bad parameter %.40q: want offset=N&length=N, and perhaps group=16", pair)
		}
	}
	if r.Length > MaxRead {
		return id, r, fmt.Errorf("length %d is over the limit of %d", r.Length, MaxRead)
	}
	return id, r, nil
}
