package deliver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/original"
)

// foundingFile names a mesh that has not been given the founding word yet. A copy of the
// file does not count, since the folder that it was copied from may have given the word since.
const foundingFile = "founding-word"

// NoteFounding lets the folder give the founding word for a new mesh, once.
func NoteFounding(a *archive.Archive, g *mesh.Genesis) error {
	id := g.ID()
	return original.Write(a.Path(foundingFile), id[:])
}

// OwesFoundingWord reports whether the founding word is still to be given.
func OwesFoundingWord(a *archive.Archive) bool {
	noted, copied := readFounding(a)
	return noted && !copied
}

// readFounding reports whether foundingFile names the folder's mesh, and whether it is a copy.
func readFounding(a *archive.Archive) (noted, copied bool) {
	owed, state, err := original.Read(a.Path(foundingFile))
	if err != nil || a.Genesis == nil {
		return false, false
	}
	id := a.Genesis.ID()
	noted = bytes.Equal(owed, id[:])
	return noted, noted && state == original.Copy
}

// checkMayStart keeps a copied folder from starting the mesh. The original would
// not learn of it, and would later give its founding word to emptied founders.
func (r *round) checkMayStart() error {
	if _, copied := readFounding(r.archive); copied && !r.begun() {
		return fmt.Errorf("%s is a copy of a folder that has yet to start the mesh; run the first 'archive submit' in the original, "+
			"or delete the file %s there and then here", r.archive.Dir, foundingFile)
	}
	return nil
}

// foundersHaveCatalog reports whether more founders than can be lying say that a delivery has reached them.
func foundersHaveCatalog(ctx context.Context, a *archive.Archive) bool {
	founders := a.Genesis.Charter.Roster
	s := &survey{rosters: []mesh.Roster{founders}, targets: founders}
	var holders atomic.Int32
	s.ask(ctx, func() time.Duration { return stragglerWait }, func(ctx context.Context, url string) error {
		has, err := NewCourier(a, url).Has(ctx, a.Genesis.Catalog.Seq)
		if has {
			holders.Add(1)
		}
		return err
	})
	return int(holders.Load()) > founders.Faulty()
}

// checkMayDeliver is checkMayStart for the first delivery, which starts auditors that are in time.
func checkMayDeliver(ctx context.Context, a *archive.Archive) error {
	if _, copied := readFounding(a); !copied || foundersHaveCatalog(ctx, a) {
		return nil
	}
	r, err := newRound(ctx, a, 0, nil)
	if err != nil {
		return err
	}
	return r.checkMayStart()
}

// reviewFoundingWord spends the founding word if the mesh has begun without it, or may yet. No word follows
// a partial delivery. But auditors that started in time need none, and pass the catalog on.
func reviewFoundingWord(ctx context.Context, a *archive.Archive, partial bool) error {
	if !OwesFoundingWord(a) {
		return nil
	}
	r, err := newRound(ctx, a, 0, nil)
	if err == nil && (r.begun() || partial && !r.AllWait()) {
		return spendFoundingWord(a)
	}
	return err
}

// begun reports whether the mesh is known to have a verdict: by proof, or by more claims than can be lies.
func (r *round) begun() bool {
	g := r.archive.Genesis
	return r.Proved >= g.Schedule.First || r.Ahead(g.Charter.Roster) > g.Charter.Roster.Faulty()
}

// spendFoundingWord must come before any word leaves the folder, so that a crash cannot leave it owed.
func spendFoundingWord(a *archive.Archive) error {
	if !OwesFoundingWord(a) {
		return nil
	}
	if err := os.Remove(a.Path(foundingFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(a.Dir)
}
