package providercmd

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filledFolder returns a store with one item.
func filledFolder(t *testing.T) *folderstore.Folder {
	folder, err := folderstore.Open(t.TempDir())
	noError(t, err)
	noError(t, storage.Put(t.Context(), folder, content.ID([]byte("a")), 1, bytes.NewReader([]byte("a"))))
	return folder
}

// serveOnce starts a daemon with some flags, and stops it after its first health check.
func serveOnce(t *testing.T, flags ...string) *providerServeFlags {
	f := new(providerServeFlags)
	cmd := f.command()
	ended, end := context.WithCancel(t.Context())
	end()
	cmd.SetContext(ended)
	cmd.SetErr(io.Discard)
	f.config.Log, f.config.Fetch = slog.New(slog.DiscardHandler), new(fetch.Config)
	noError(t, cmd.ParseFlags(flags))
	noError(t, f.openStore(t.Context()))
	noError(t, f.authorize(cmd))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	noError(t, err)
	server := provider.NewServer(f.config)
	defer server.Close()
	noError(t, server.Serve(ended, listener, nil))
	return f
}

func TestAFolderRecordsAMeshOfTheSameNameAndADaemonWithNoKey(t *testing.T) {
	key, genesis, dir := meshtest.Key("provider"), meshtest.New(4).Genesis, t.TempDir()
	own := []folderstore.User{folderstore.KeyUser(key.Public().Sign), folderstore.MeshUser(genesis.Name), folderstore.ArchiveUser(genesis.Charter.Archive)}
	noError(t, key.Save(filepath.Join(dir, "key")))
	noError(t, os.WriteFile(filepath.Join(dir, "genesis"), genesis.Encode(), 0o600))
	t.Setenv("XDG_STATE_HOME", dir)
	folder := filledFolder(t)
	serveOnce(t, "--dir", folder.String(), "--key", filepath.Join(dir, "key"), "--genesis", filepath.Join(dir, "genesis"))
	noError(t, folder.OnlyFor(own...))
	if folder.OnlyFor(own[0], own[1], folderstore.ArchiveUser(meshtest.Key("another archive").Public().Sign)) == nil {
		t.Error("another archive's mesh of the same name may prune the folder")
	}
	if serveOnce(t, "--dir", folder.String()); folder.OnlyFor(own...) == nil {
		t.Error("a daemon with no key has left no record")
	}
}

func TestADaemonWithAKeyStartsOnlyIfItsFolderRecordsIt(t *testing.T) {
	dir := t.TempDir()
	noError(t, meshtest.Key("provider").Save(filepath.Join(dir, "key")))
	noError(t, os.WriteFile(filepath.Join(dir, "genesis"), meshtest.New(4).Genesis.Encode(), 0o600))
	for _, recorded := range []bool{false, true} {
		folder := filledFolder(t)
		flags := []string{"--dir", folder.String(), "--key", filepath.Join(dir, "key"), "--genesis", filepath.Join(dir, "genesis"), "--state", t.TempDir()}
		authorize := func() ([]folderstore.User, error) {
			f := new(providerServeFlags)
			cmd := f.command()
			ended, end := context.WithCancel(t.Context())
			end()
			cmd.SetContext(ended)
			cmd.SetErr(io.Discard)
			f.config.Log, f.config.Fetch = slog.New(slog.DiscardHandler), new(fetch.Config)
			noError(t, cmd.ParseFlags(flags))
			noError(t, f.openStore(t.Context()))
			err := f.authorize(cmd)
			return f.config.Users, err
		}
		if recorded {
			users, err := authorize()
			noError(t, err)
			for _, user := range users {
				noError(t, folder.Note(user))
			}
		}
		// Not even root can write through a link that leads nowhere.
		ostest.NeedUnix(t, "a link in the place of a folder")
		noError(t, os.RemoveAll(folder.StateDir()))
		noError(t, os.Symlink(filepath.Join(dir, "no", "where"), folder.StateDir()))
		if _, err := authorize(); (err == nil) != recorded {
			t.Errorf("recorded before %v: %v", recorded, err)
		}
	}
}

func TestAUserIsAlsoRecordedWhereEarlierReleasesLook(t *testing.T) {
	folder := filledFolder(t)
	noError(t, folder.Note(folderstore.Keyless))
	for _, name := range []string{"v1/state/users/keyless", "v1/items/user-keyless"} {
		path := filepath.Join(folder.String(), name)
		if err := folder.OnlyFor(); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("the refusal does not name %s: %v", name, err)
		}
		noError(t, os.Remove(path))
	}
	noError(t, folder.OnlyFor())
}
