package verdict

import (
	"bufio"
	"encoding/base64"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// MaxExpiredLine is the longest line that a list of expired headers may have.
const MaxExpiredLine = 16 << 10

// AppendExpired adds a header to a list of expired ones. The line begins with its line break,
// so that one which a crash has cut short spoils no other.
func AppendExpired(list []byte, h *Header) []byte {
	return base64.StdEncoding.AppendEncode(append(list, '\n'), h.Encode())
}

// ChainIn returns the header with a root from a list of expired ones, and then each one before it, for as long as the
// list has them. The list is not trusted: it may have any order, and lines that are damaged or of no use.
func ChainIn(list io.Reader, root mesh.Hash) (chain []*Header, err error) {
	byRoot, lines := map[mesh.Hash]*Header{}, bufio.NewScanner(list)
	lines.Buffer(nil, MaxExpiredLine)
	for lines.Scan() {
		data, _ := base64.StdEncoding.AppendDecode(nil, lines.Bytes())
		if h, err := DecodeHeader(data); err == nil {
			byRoot[h.Root()] = &h
		}
	}
	for h := byRoot[root]; h != nil; h = byRoot[h.Prev] {
		chain = append(chain, h)
	}
	return chain, lines.Err()
}
