package provider

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// BenchmarkCachedItem reads one item of the archive's typical size from the page cache.
func BenchmarkCachedItem(b *testing.B) {
	const size = 160_000_000
	folder, err := folderstore.Open(b.TempDir())
	check(b, err)
	data := randomBytes(1, size)
	id := content.ID(data)
	check(b, storage.Put(b.Context(), folder, id, size, bytes.NewReader(data)))
	server := NewServer(Config{Store: folder, Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	go func() { _ = server.Serve(b.Context(), listener, nil) }()
	source := fetch.Source{URL: "http://" + listener.Addr().String()}

	b.Run("chunk proof", func(b *testing.B) {
		proof := make([]byte, 0, content.MaxChunkProof)
		for b.Loop() {
			_, _, err := folder.ProveFromMemory(proof, id, rand.N[uint64](size/content.ChunkSize))
			check(b, err)
		}
	})
	b.Run("challenge on a new connection, both ends", func(b *testing.B) {
		for b.Loop() {
			_, _, err := fetcher.Challenge(b.Context(), source, id, size, rand.N[uint64](size/content.ChunkSize)*content.ChunkSize, content.ChunkSize)
			check(b, err)
		}
	})
	b.Run("small read on a new connection, both ends", func(b *testing.B) {
		for b.Loop() {
			_, err := fetcher.Read(b.Context(), io.Discard, source, id, size, rand.N[uint64](size/content.GroupSize)*content.GroupSize, content.GroupSize)
			check(b, err)
		}
	})
	b.Run("download", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			_, err := fetcher.Read(b.Context(), io.Discard, source, id, size, 0, size)
			check(b, err)
		}
	})
}
