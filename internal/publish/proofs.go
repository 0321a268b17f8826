package publish

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"strings"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// recentProofs remembers small proofs, each in the place that its question
// hashes to, for when many clients ask about one item. It holds at most 4 MiB.
type recentProofs [1024]struct {
	// last is the hash of the last question. A proof is kept only when its
	// question comes twice, so that rare ones leave no garbage.
	last atomic.Uint64
	kept atomic.Pointer[recentProof]
}

const maxRecentBytes = 4 << 10

type recentProof struct {
	asked
	data []byte
}

type asked struct {
	files    uint64 // their serial
	question proof.Question
}

var recentSeed = maphash.MakeSeed()

// get returns a proof that is kept, or else builds it in buf.
func (r *recentProofs) get(buf []byte, key asked, files proof.Files) ([]byte, error) {
	hash := maphash.Comparable(recentSeed, key)
	place := &r[hash%uint64(len(r))]
	again := place.last.Swap(hash) == hash
	if old := place.kept.Load(); old != nil && old.asked == key {
		return old.data, nil
	}
	data, err := files.Append(buf, key.question)
	if again && err == nil && len(data) <= maxRecentBytes {
		key.question.Name = strings.Clone(key.question.Name) // or it would keep the whole request
		place.kept.Store(&recentProof{key, bytes.Clone(data)})
	}
	return data, err
}

// Prove returns a proof, which may be in buf, and must not be changed.
func (d *Dir) Prove(buf []byte, e mesh.Epoch, question proof.Question, store *catalog.Store) (data []byte, err error) {
	fault := durable.ReadMapped(func() {
		var files *epochFiles
		if files, err = d.open(e); err != nil {
			return
		}
		data, err = d.recent.get(buf, asked{files.serial, question}, files.forProofs(store))
	})
	return data, cmp.Or(fault, err)
}

// ProveWithHolders is Prove for a question about stripes. It also returns the holders that the answer names.
func (d *Dir) ProveWithHolders(buf []byte, e mesh.Epoch, question proof.Question, store *catalog.Store) (data []byte, holders []mesh.ProviderID, err error) {
	fault := durable.ReadMapped(func() {
		var files *epochFiles
		if files, err = d.open(e); err != nil {
			return
		}
		from := files.forProofs(store)
		from.Holding = func(p mesh.ProviderID) { holders = append(holders, p) }
		data, err = from.Append(buf, question)
	})
	return data, holders, cmp.Or(fault, err)
}

func (f *epochFiles) forProofs(store *catalog.Store) proof.Files {
	return proof.Files{
		Table:   f.table,
		Inputs:  f.inputs,
		Catalog: func(ref mesh.CatalogRef) (catalog.Prover, error) { return adopted(store, ref) },
	}
}

// adopted returns the version that a verdict names. Until the store has caught up, a rival may have its number.
func adopted(store *catalog.Store, ref mesh.CatalogRef) (catalog.Prover, error) {
	version, err := store.At(ref.Seq)
	if err != nil {
		return nil, err
	}
	if version.Ref() != ref {
		return nil, fmt.Errorf("%w: a rival is in the place of change %d", catalog.ErrUnknown, ref.Seq)
	}
	return version, nil
}
