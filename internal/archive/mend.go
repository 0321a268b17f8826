package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// DamagedDir is where Adopt puts a catalog whose newest version cannot be read. Nothing deletes it.
const DamagedDir = CatalogDir + ".damaged"

// CheckVersion reads all of the newest version, if there is one.
func (a *Archive) CheckVersion() error {
	if a.Version == nil {
		return nil
	}
	err := cmp.Or(a.Version.KeepItems(), a.Version.Items(func(catalog.Item) error { return nil }))
	for _, p := range a.Version.Providers() {
		if err == nil {
			err = a.Version.HeldBy(p.ID, func(catalog.Placement) error { return nil })
		}
	}
	for kind := int(catalog.FirstRecordKind); kind <= math.MaxUint8 && err == nil; kind++ {
		err = a.Version.Records(uint8(kind), nil, func(catalog.RecordID, []byte) error { return nil })
	}
	return err
}

// SetDamagedAside begins an empty catalog in place of a damaged one, such as a
// backup has if a change was signed while it was taken.
func (a *Archive) SetDamagedAside() error {
	defer a.Close()
	err := a.Exclude()
	if err == nil {
		err = a.CheckVersion()
	}
	if !errors.Is(err, catalog.ErrDamaged) {
		return err
	}
	aside := a.Path(DamagedDir)
	if err := os.Rename(aside, aside+"-"+rand.Text()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.Rename(a.Path(CatalogDir), aside), durable.SyncDir(a.Dir)); err != nil {
		return err
	}
	a.Version = nil
	return a.Reload()
}

// SetDamagedGenesisAside renames a folder's genesis if it does not decode.
func SetDamagedGenesisAside(dir string) error {
	path := filepath.Join(dir, GenesisFile)
	if _, err := mesh.LoadGenesis(path); err == nil || errors.As(err, new(*fs.PathError)) {
		return IgnoreAbsent(err)
	}
	return os.Rename(path, path+".damaged")
}

// Salvage takes from a damaged catalog the changes that continue the chain, which
// may never have been sent. It reports whether that catalog has later ones.
func (a *Archive) Salvage(ctx context.Context) (left bool, err error) {
	open, founding := catalog.Changes(a.Path(DamagedDir)), a.Genesis.Catalog
	if a.Store.Fetch(ctx, catalog.Goal{Ref: founding, Keep: founding.Seq}, open) != nil {
		return false, ctx.Err() // the auditors have those
	}
	for ctx.Err() == nil {
		change, err := open(ctx, a.Store.Head().Seq+1)
		if err != nil {
			return catalog.NewestIn(a.Path(DamagedDir)) > a.Store.Head().Seq, IgnoreAbsent(err)
		}
		ref, err := a.Store.Import(change)
		if change.Close(); err == nil {
			err = a.Store.Prune(ref.Seq)
		}
		if errors.Is(err, catalog.ErrRefused) || errors.Is(err, catalog.ErrConflict) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, ctx.Err()
}

func IgnoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// CheckChanges reads every change, newest first, and fetches those that are not the
// chain's from the servers. A mesh that is founded anew has no other source for them.
func (a *Archive) CheckChanges(ctx context.Context, servers []remote.Server) error {
	for seq := a.Store.Head().Seq; seq > 0; seq-- {
		wrong := a.Store.CheckChange(ctx, seq)
		for i := 0; wrong != nil && i < len(servers); i++ {
			if a.Store.MendChange(ctx, seq, ChangesOf(servers[i])) == nil {
				wrong = nil
			}
		}
		if wrong != nil {
			return fmt.Errorf("change %d in %s is damaged, and 'auditmesh archive recover' must get it from an auditor or a mirror: %w", seq, a.Path(CatalogDir), wrong)
		}
	}
	return nil
}

func ChangesOf(server remote.Server) catalog.Source {
	return func(ctx context.Context, seq uint64) (io.ReadCloser, error) {
		return server.Stream(ctx, layout.Change(seq))
	}
}
