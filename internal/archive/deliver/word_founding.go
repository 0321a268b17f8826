package deliver

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"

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
	owed, state, err := original.Read(a.Path(foundingFile))
	if err != nil || state == original.Copy || a.Genesis == nil {
		return false
	}
	id := a.Genesis.ID()
	return bytes.Equal(owed, id[:])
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
