package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Statement returns what the verdicts from an epoch up to a trusted one say about a provider's pay.
// They are at most proof.MaxStatementEpochs. For a static mirror it is built here, from ranges of the tables.
func (p *Pool) Statement(ctx context.Context, id mesh.ProviderID, from mesh.Epoch, last *verdict.Header) ([]proof.Entry, error) {
	epochs, root := int(last.Epoch-from)+1, last.Root()
	entries, err := Race(ctx, p, Large, func(ctx context.Context, s Server) ([]proof.Entry, error) {
		data, err := s.Get(ctx, layout.Statement(id, from, last.Epoch), proof.MaxStatementBytes)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errPage) || isPage(data) {
			data, err = s.buildStatement(ctx, id, from, epochs)
		}
		if err != nil {
			return nil, err
		}
		return proof.VerifyStatement(data, id, epochs, root)
	})
	if err != nil {
		return nil, fmt.Errorf("provider %d in verdicts %d to %d: %w", id, from, last.Epoch, err)
	}
	return entries, nil
}

func (s Server) buildStatement(ctx context.Context, id mesh.ProviderID, from mesh.Epoch, epochs int) ([]byte, error) {
	entries := make([][]byte, epochs)
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(rangesAtOnce)
	for i := range entries {
		readers.Go(func() error {
			table, err := openRanged(ctx, &mirror{Server: s}, layout.Table(from+mesh.Epoch(i)), verdict.OpenFile)
			if err == nil {
				entries[i], err = proof.BuildEntry(table, id)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return proof.BuildStatement(entries), nil
}

// SuggestProvider returns the provider that one server says has a key, or nil. Nothing proves the answer.
func (p *Pool) SuggestProvider(ctx context.Context, key keys.SignKey) *mesh.ProviderID {
	const idBytes = 4
	answer, _ := Race(ctx, p, Small, func(ctx context.Context, s Server) ([]byte, error) {
		answer, err := s.Get(ctx, fmt.Sprintf("%s/%x", layout.Keys, key[:]), idBytes)
		if errors.Is(err, fs.ErrNotExist) { // a static mirror
			return nil, nil
		}
		return answer, err
	})
	if len(answer) != idBytes {
		return nil
	}
	return new(mesh.ProviderID(binary.BigEndian.Uint32(answer)))
}
