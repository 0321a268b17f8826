package provider

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// AppendChunkProof appends the proof of one chunk of an item to dst, if memory
// has all that it takes. Otherwise it returns dst and content.ErrWouldBlock,
// and the caller should turn to AwaitChunkProof.
//
// A proof that does not verify is left to AwaitChunkProof too.
func (s *Server) AppendChunkProof(dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error) {
	proof, size, ok := s.proveFromMemory(dst, id, chunk)
	if !ok {
		return dst, content.ErrWouldBlock
	}
	if _, err := content.VerifyChunkProof(proof[len(dst):], id, size, chunk); err != nil {
		return dst, content.ErrWouldBlock
	}
	s.metrics.countChunk(len(proof) - len(dst))
	return proof, nil
}

// proveFromMemory returns an unverified proof and the item's size. It does not say why it
// fails, since telling one trouble from another can take the disk too.
func (s *Server) proveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, ok bool) {
	err := content.ErrWouldBlock
	switch store := s.config.Store.(type) {
	case *Folder:
		proof, size, err = store.proveFromMemory(dst, id, chunk)
	case Lent:
		proof, size, err = store.proveFromMemory(dst, id, chunk)
	}
	return proof, size, err == nil
}

func (f *Folder) proveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, err error) {
	if f.mustWait.Load() || !f.fromMemory.TryLock() {
		return dst, 0, content.ErrWouldBlock
	}
	defer f.fromMemory.Unlock()
	files := closedItem
	defer files.close()
	if err = files.openData(f.path(content.ItemPath(id)), true); err == nil {
		proof, err = f.proveOpen(dst, &files, id, chunk)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		f.mustWait.Store(true)
	}
	return proof, files.size, err
}

// proveOpen proves a chunk of an item whose data is open. It opens the tree file if it must.
func (f *Folder) proveOpen(dst []byte, files *itemFiles, id mesh.ItemID, chunk uint64) ([]byte, error) {
	item := content.Item{Size: files.size, Data: files.data, Top: f.trees.tops.get(id), Page: f.trees.pages.get(pageOver(id, chunk))}
	if !files.needsTree() || item.Page != nil && item.Top != nil && item.Top.Size() == item.Size {
		return item.AppendChunkProof(dst, chunk)
	}
	if err := files.openTree(f.path(content.TreePath(id)), id, f.trees); err != nil {
		return dst, err
	}
	item.Tree, item.Top, item.Page = files.tree, files.top, nil
	proof, err := item.AppendChunkProof(dst, chunk)
	if err == nil {
		err = f.trees.keepPage(item, id, chunk)
	}
	return proof, err
}

// AwaitChunkProof is AppendChunkProof that waits for the store, and verifies
// the proof. A missing item is fs.ErrNotExist. A damaged one, or a chunk past its end, is
// content.ErrMismatch. Any other error says nothing about the item.
func (s *Server) AwaitChunkProof(ctx context.Context, dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error) {
	proof, r := dst, content.Range{Offset: min(chunk, content.MaxSize/content.ChunkSize) * content.ChunkSize, Length: 1}
	item, release, err := s.config.Store.open(ctx, id, r)
	if err == nil {
		defer release()
		if content.ChunkProofSize(item.Size, chunk) == 0 { // the asker's mistake, for all we know
			if err := s.confirmSize(ctx, id, item.Size); err != nil {
				s.failed(ctx, chunkKind, err, "item", id)
				return dst, err
			}
			s.metrics.requests.WithLabelValues(chunkKind, "refused").Inc()
			return dst, fmt.Errorf("%w: the item has %d bytes", content.ErrMismatch, item.Size)
		}
		if proof, err = item.AppendChunkProof(dst, chunk); err == nil {
			_, err = content.VerifyChunkProof(proof[len(dst):], id, item.Size, chunk)
		}
	}
	if err = s.noteTrouble(ctx, id, r, err); err != nil {
		s.failed(ctx, chunkKind, err, "item", id)
		return dst, err
	}
	s.metrics.countChunk(len(proof) - len(dst))
	return proof, nil
}
