package catalog

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// treeHead is the head node of a tree pack: all that a proof starts from.
type treeHead struct {
	Base             uint64    // the change whose packs are number 0 in this generation
	Digest           mesh.Hash // of the change's header
	Providers, Items trie.Tree
}

func (h *treeHead) root() mesh.Hash { return rootOf(h.Digest, h.Providers.Hash, h.Items.Hash) }

// indexHead is the head node of an index pack.
type indexHead struct {
	Root        mesh.Hash
	Directory   pack.Ref
	CharterSeq  uint64 // the change that carries the charter
	NextAuditor uint64 // above every auditor ID so far
	Providers   uint64
	Totals      Totals
	// The sizes of the generation's first packs, and of all the later ones.
	BaseBytes, TailBytes int64
}

// Totals sums up a catalog.
type Totals struct {
	Items      uint64 `json:"items"`
	Placements uint64 `json:"placements"`
	Bytes      uint64 `json:"bytes"` // over all placements
}

func finishPack(w *pack.Writer, head any) error {
	b, err := binary.Append(nil, binary.BigEndian, head)
	if err != nil {
		return err
	}
	return w.Finish(b)
}

func readPackHead(file io.ReaderAt, head any) error {
	b, err := pack.ReadHead(file)
	if err != nil {
		return err
	}
	if n, err := binary.Decode(b, binary.BigEndian, head); err != nil || n != len(b) {
		return fmt.Errorf("%w: a pack's head has %d bytes", ErrDamaged, len(b))
	}
	return nil
}
