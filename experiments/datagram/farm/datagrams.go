package farm

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxWaiting is room for the datagrams that a farm's slow and silent providers hold.
const maxWaiting = 1 << 16

func (d *door) serveDatagrams(ctx context.Context, address string) error {
	socket, err := datagram.Listen(ctx, address)
	if err != nil {
		return err
	}
	stores := make([]chunkStore, d.Providers)
	for p := range mesh.ProviderID(d.Providers) {
		stores[p] = chunkStore{d, p, len(d.Conduct(p)) == 0}
	}
	server := &datagram.Server{
		MaxWaiting: maxWaiting, Patience: d.patience(), AnswerTime: d.params.AnswerTime(),
		Store: func(base []byte) datagram.Store {
			if p, rest, ok := d.provider(string(base)); ok && rest == "" {
				return &stores[p]
			}
			return nil
		},
		Lose: func(store datagram.Store, length int) bool {
			s := store.(*chunkStore)
			return !s.faultless && d.LosesDatagram(s.id, length)
		},
	}
	return server.Serve(ctx, socket)
}

// chunkStore is one provider as datagrams find it.
type chunkStore struct {
	*door
	id        mesh.ProviderID
	faultless bool
}

func (s *chunkStore) AppendChunkProof(dst []byte, item mesh.ItemID, chunk uint64) ([]byte, error) {
	if !s.faultless {
		return dst, content.ErrWouldBlock
	}
	proof, err := s.daemon.AppendChunkProof(dst, item, chunk)
	if err == nil {
		s.ledger.count(s.id, content.ChunkSize, time.Now())
	}
	return proof, err
}

func (s *chunkStore) AwaitChunkProof(ctx context.Context, dst []byte, item mesh.ItemID, chunk uint64) ([]byte, error) {
	want := content.Range{Offset: chunk * content.ChunkSize, Length: content.ChunkSize}
	refusal, twin := s.react(ctx, world.Request{Provider: s.id, Door: s.knocked, Item: item, Range: want, Datagram: true})
	switch refusal {
	case "":
		return s.daemon.AwaitChunkProof(ctx, dst, item, chunk)
	case scenario.Missing:
		return dst, fs.ErrNotExist
	case scenario.Wrong:
		return twin.AppendChunkProof(dst, chunk)
	case scenario.Silence:
		<-ctx.Done()
	}
	return dst, errors.New(refusal)
}
