package providercmd

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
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
