//go:build linux

package daemoncost

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// BenchmarkHeldFiles proves chunks from files that stay open, with one fstat to
// notice a deletion. Compare BenchmarkCachedItem in internal/provider, which opens them.
func BenchmarkHeldFiles(b *testing.B) {
	const size = 160_000_000
	data := make([]byte, size)
	id, tree := content.TreeOf(data)
	hold := func(bytes []byte) *os.File {
		path := filepath.Join(b.TempDir(), "file")
		check(b, os.WriteFile(path, bytes, 0o600))
		f, err := os.Open(path)
		check(b, err)
		b.Cleanup(func() { _ = f.Close() })
		return f
	}
	file := hold(data)
	item := content.Item{Size: size, Data: file, Tree: hold(tree)}
	var err error
	item.Top, err = content.ReadTop(item.Tree, id, size)
	check(b, err)
	proof := make([]byte, 0, content.MaxChunkProof)
	for b.Loop() {
		_, err := file.Stat()
		check(b, err)
		_, err = item.AppendChunkProof(proof, rand.N[uint64](size/content.ChunkSize))
		check(b, err)
	}
}
