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
	"github.com/auditmesh/auditmesh/internal/upkeep/duty"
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
	notedKey := c.Genesis().Charter.Archive
	f.verdicts = &ownVerdicts{client: c}
	f.verdicts.Follower = duty.NewFollower(c, f.config.Secret, duty.Hooks{
		Verdict: f.onVerdict,
		Listing: f.verdicts.listing.Store,
		Charters: func(ctx context.Context, charters *mesh.Charters) {
			if charters.After.Archive != notedKey && f.noteRotation(ctx, c.Genesis(), charters.After.Archive) == nil {
				notedKey = charters.After.Archive
			}
		},
	})
	f.config.Locate = f.verdicts.locate
	f.config.Authority = provider.Follow(cmd.Context(), c.Genesis(), f.config.Log, f.verdicts.Look)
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
