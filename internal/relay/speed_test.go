package relay

import (
	"io"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// With -cpu 1, the time is the processor time of reader, relay and daemon together.
func BenchmarkReads(b *testing.B) {
	_, hosts := startRelays(b, 3)
	l, viaRelays := startDaemon(b, folder(b.TempDir()), suggesting(hosts))
	data := randomBytes(32 << 20)
	id, size := content.ID(data), uint64(len(data))
	if err := send(b.Context(), reader.HTTPClient(), viaRelays, data); err != nil {
		b.Fatal(err)
	}
	for name, from := range map[string]fetch.Source{"direct": {URL: "http://" + l.Addr().String()}, "relayed": viaRelays} {
		b.Run("challenge/"+name, func(b *testing.B) {
			for b.Loop() {
				if _, outcome, _ := reader.Challenge(b.Context(), from, id, size, 0, 1024); outcome != mesh.Pass {
					b.Fatal(outcome)
				}
			}
		})
		b.Run("download/"+name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				if _, err := reader.Read(b.Context(), io.Discard, from, id, size, 0, size); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
