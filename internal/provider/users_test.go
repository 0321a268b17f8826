package provider

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func TestADaemonThatCannotBeRecordedServesOnlyAFolderThatNobodyPrunes(t *testing.T) {
	ostest.NeedUnix(t, "a link in the place of a folder")
	folder, err := folderstore.Open(t.TempDir())
	check(t, err)
	check(t, storage.Put(t.Context(), folder, content.ID([]byte("a")), 1, bytes.NewReader([]byte("a"))))
	// Not even root can write through a link that leads nowhere.
	check(t, errors.Join(os.RemoveAll(folder.StateDir()), os.Symlink(filepath.Join(t.TempDir(), "no", "where"), folder.StateDir())))
	record := func(u folderstore.User) {
		check(t, os.WriteFile(filepath.Join(folder.String(), storage.ItemsDir, "user-"+string(u)), nil, 0o600))
	}
	check(t, folder.EnterIfPruned(folderstore.Keyless))

	record(folderstore.KeyUser(own.Public().Sign))
	if folder.EnterIfPruned(folderstore.Keyless) == nil {
		t.Fatal("a folder that another provider can prune is served with no record")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	s := NewServer(Config{Store: folder, Users: []folderstore.User{folderstore.Keyless}, Log: slog.New(slog.DiscardHandler)})
	defer s.Close()
	s.own.id.Store(new("another")) // so that its health check, as root, leaves no record beside the identity
	if err := s.Serve(t.Context(), listener, nil); err == nil || !strings.Contains(err.Error(), "v1/state/users/keyless") {
		t.Errorf("the daemon ends with %v", err)
	}

	record(folderstore.Keyless)
	check(t, folder.EnterIfPruned(folderstore.Keyless))
}
