package providercmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// follow makes the daemon learn from the mesh's verdicts who is authorized, and how it stands.
func (f *providerServeFlags) follow(cmd *cobra.Command) error {
	if folder, ok := f.config.Store.(*folderstore.Folder); ok && f.mesh.Options.StateDir == "" {
		f.mesh.Options.StateDir, f.mesh.Options.CheckStateDir = folder.StateDir(), folder.CheckOwn
		f.mesh.Options.SpareStateDir = spareStateDir(folder)
	}
	c, err := f.mesh.Open(cmd)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; until the mesh is founded, give --archive-key in place of --genesis", err)
	} else if err != nil {
		return err
	}
	f.config.Users = append(f.config.Users, meshUsers(c.Genesis())...)
	f.config.Fetch.Allow = c.Allowed()
	f.verdicts = &ownVerdicts{client: c, key: f.config.Secret}
	f.config.Locate = f.verdicts.locate
	own, notedKey := ownRow{key: f.config.Secret.Public().Sign}, c.Genesis().Charter.Archive
	f.config.Authority = provider.Follow(cmd.Context(), c.Genesis(), f.config.Log, func(ctx context.Context) (*mesh.Charters, provider.Standing, error) {
		v, err := c.Poll(ctx)
		if errors.Is(err, client.ErrState) {
			err = fmt.Errorf("%w: %w", provider.ErrState, err)
		}
		if err != nil {
			return nil, own.Standing, err
		}
		if v.Epoch > own.Epoch {
			if err = own.update(ctx, v.Epoch, v); err == nil {
				f.onVerdict(v, own.Row)
			}
		}
		charters, unfetched := v.Charters(ctx)
		if unfetched == nil && charters.After.Archive != notedKey && f.noteRotation(ctx, c.Genesis(), charters.After.Archive) == nil {
			notedKey = charters.After.Archive
		}
		return charters, own.Standing, errors.Join(err, unfetched)
	})
	f.config.Authority.RecallVerdict(c.RecordedEpoch())
	return nil
}

// spareStateDir returns a folder outside the store, or "" if there is no such place. With a second record there,
// the daemon follows the mesh and admits its losses while the store's disk is read-only or missing.
func spareStateDir(folder *folderstore.Folder) string {
	home, errHome := durable.StateHome()
	inStore, errStore := filepath.Abs(folder.StateDir())
	if errHome != nil || errStore != nil {
		return ""
	}
	return filepath.Join(home, "store-"+mesh.Sum("store's state", []byte(osfile.Fold(inStore))).Short())
}

// meshUsers returns what a folder records of a mesh. The name alone is not enough, since two archives may choose the same.
func meshUsers(genesis *mesh.Genesis) []folderstore.User {
	return []folderstore.User{folderstore.MeshUser(genesis.Name), folderstore.ArchiveUser(genesis.Charter.Archive)}
}

// noteRotation records in a folder that the archive now has another key than it was founded with. A hung disk delays it only briefly.
func (f *providerServeFlags) noteRotation(ctx context.Context, genesis *mesh.Genesis, to keys.SignKey) (err error) {
	if folder, ok := f.config.Store.(*folderstore.Folder); ok {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err = storage.OrGiveUp(ctx, func() (any, error) { return nil, folder.NoteRotation(genesis.Charter.Archive, to) })
	}
	return err
}

// onVerdict hears of each new verdict, with this provider's row if it has one. It must not block.
func (f *providerServeFlags) onVerdict(v *client.Verdict, row *client.Provider) {
	f.verdicts.newest.Store(&ownVerdict{v, row})
	if row != nil && row.Standing.Failed() {
		f.config.Log.Warn("this provider is failed; `auditmesh explain` says why", "name", row.Name, "epoch", v.Epoch, "standing", row.Standing)
	}
}

// ownRow finds a provider in each verdict by its key, since a daemon is not told its name.
type ownRow struct {
	provider.Standing
	key keys.SignKey
	// absentFrom is the version of the catalog that was last found to lack the key. Proving that takes all rows.
	absentFrom *uint64
}

func (o *ownRow) is(row client.Provider) bool {
	return row.Key == o.key && row.Standing != client.Retired
}

// providerRows is what ownRow needs of a verdict.
type providerRows interface {
	CatalogVersion() uint64
	Provider(context.Context, client.ProviderID) (*client.Provider, error)
	ProviderWithKey(context.Context, keys.SignKey) (*client.Provider, error)
}

func (o *ownRow) update(ctx context.Context, epoch client.Epoch, v providerRows) (err error) {
	var row *client.Provider
	if o.Row != nil {
		row, err = v.Provider(ctx, o.Row.ID)
	}
	if err == nil && (row == nil || !o.is(*row)) {
		row, err = o.search(ctx, v)
	}
	if err == nil {
		o.Standing = provider.Standing{Epoch: epoch, Row: row, Catalog: v.CatalogVersion()}
	}
	return err
}

func (o *ownRow) search(ctx context.Context, v providerRows) (*client.Provider, error) {
	if o.absentFrom != nil && *o.absentFrom == v.CatalogVersion() {
		return nil, nil
	}
	if row, err := v.ProviderWithKey(ctx, o.key); !errors.Is(err, client.ErrNotFound) {
		return row, err
	}
	o.absentFrom = new(v.CatalogVersion())
	return nil, nil
}
