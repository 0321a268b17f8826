package transfer

import (
	"context"
	"io"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// UnlistedShards returns a reader of stripes that were uploaded and never listed. It signs each
// request, since after a takedown daemons serve such shards only to the archive's keys.
func (r *Reader) UnlistedShards(secret *keys.Secret) *shards.Reader {
	return r.Shards.Through(signing{r.keeping, upload.Uploader{Secret: secret}})
}

type signing struct {
	fetcher *fetch.Fetcher
	signer  upload.Uploader
}

func (s signing) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	permit := s.signer.Permit(from.Key, id, 0).Encode()
	return s.fetcher.WithHeader(upload.Header, permit).Read(ctx, w, from, id, size, offset, length)
}
