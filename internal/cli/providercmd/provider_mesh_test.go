package providercmd

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// servedMesh is a published mesh with two providers, and a client of it.
type servedMesh struct {
	*publishtest.Mesh
	url    string
	client *client.Client
}

func serveMesh(t *testing.T) servedMesh {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.WithJobs(catalogtest.Providers(2)), []catalog.Item{{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}}}}))
	server := httptest.NewServer(m.Handler())
	t.Cleanup(server.Close)
	c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{server.URL}, OnlyServers: true, Now: func() time.Time {
		return m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Second)
	}})
	noError(t, err)
	t.Cleanup(c.Close)
	return servedMesh{m, server.URL, c}
}

// next closes an epoch, and returns its verdict.
func (m servedMesh) next(t *testing.T) *client.Verdict {
	m.Close(publishtest.Epoch{})
	v, err := m.client.Latest(t.Context())
	noError(t, err)
	return v
}

func TestALeaverIsNotToldToDeleteAStoreThatAnotherNeeds(t *testing.T) {
	m := serveMesh(t)
	v := m.next(t)
	leaver, err := v.Provider(t.Context(), 1)
	noError(t, err)
	for other, want := range map[folderstore.User]bool{
		folderstore.KeyUser(catalogtest.ProviderKey(0).Public().Sign):   false,
		folderstore.KeyUser(meshtest.Key("replaced key").Public().Sign): true,
		folderstore.MeshUser("another"):                                 false,
	} {
		folder := filledFolder(t)
		for _, user := range append(meshUsers(m.Genesis), folderstore.KeyUser(leaver.Key), other) {
			noError(t, folder.Note(user))
		}
		if advice, mayDelete := farewell(t.Context(), m.Genesis, v, leaver, folder.String()); mayDelete != want || (advice == maySwitchOff) != want {
			t.Errorf("with the user %s it is told %q", other, advice)
		}
	}
}

func TestADaemonWritesNothingToADiskInItsStoresPlace(t *testing.T) {
	m, files := serveMesh(t), t.TempDir()
	t.Setenv("XDG_STATE_HOME", files)
	noError(t, errors.Join(meshtest.Key("provider").Save(files+"/key"), os.WriteFile(files+"/genesis", m.Genesis.Encode(), 0o600)))
	m.next(t)
	for name, other := range map[string]string{"a bare mount point": t.TempDir(), "another store": filledFolder(t).String()} {
		dir := filledFolder(t).String()
		list := func() (paths []string) {
			noError(t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error { paths = append(paths, path); return err }))
			return paths
		}
		flags := []string{"--dir", dir, "--key", files + "/key", "--genesis", files + "/genesis", "--server", m.url, "--only"}
		serveOnce(t, flags...)
		noError(t, errors.Join(os.RemoveAll(dir), os.Rename(other, dir)))
		before := list()
		_, err := serveOnce(t, flags...).verdicts.client.Latest(t.Context()) // it has a second record outside the store
		if after := list(); err != nil || !slices.Equal(before, after) {
			t.Errorf("%s had %q, and has %q: %v", name, before, after, err)
		}
	}
}

func TestAnArchivesKeysFromBeforeItFoundedAnewAreNoOtherUsers(t *testing.T) {
	m := serveMesh(t)
	v := m.next(t)
	leaver, err := v.Provider(t.Context(), 1)
	noError(t, err)
	first, second := meshtest.Key("first").Public().Sign, meshtest.Key("second").Public().Sign
	for _, same := range []bool{true, false} {
		folder, own := filledFolder(t), append(meshUsers(m.Genesis), folderstore.KeyUser(leaver.Key))
		noError(t, errors.Join(folder.Enter(own...), folder.Enter(folderstore.ArchiveUser(first), folderstore.ArchiveUser(second))))
		if noError(t, folder.NoteRotation(second, m.Genesis.Charter.Archive)); same {
			noError(t, folder.NoteRotation(first, second))
		}
		if advice, mayDelete := farewell(t.Context(), m.Genesis, v, leaver, folder.String()); mayDelete != same || (folder.OnlyFor(own...) == nil) != same {
			t.Errorf("it is told %q, and pruning gives %v", advice, folder.OnlyFor(own...))
		}
	}
}

// See journal/bugs/keys/rotated-key-looks-foreign.md.
//
// Limit (delay): A daemon that saw no verdict between `rotate-key` and a founding anew takes the earlier key for another archive's.
// It does not prune, and its owner is told to keep the store after leaving.
// To avoid it: Remove the files that the message names.
func TestLimitARotationThatTheDaemonMissedMakesItsStoreLookShared(t *testing.T) {
	m := serveMesh(t)
	v := m.next(t)
	leaver, err := v.Provider(t.Context(), 1)
	noError(t, err)
	folder, own := filledFolder(t), append(meshUsers(m.Genesis), folderstore.KeyUser(leaver.Key))
	noError(t, folder.Enter(own...))
	if advice, mayDelete := farewell(t.Context(), m.Genesis, v, leaver, folder.String()); !mayDelete {
		t.Fatalf("with no earlier key it is told %q", advice)
	}
	noError(t, folder.Enter(folderstore.ArchiveUser(meshtest.Key("earlier").Public().Sign)))
	advice, mayDelete := farewell(t.Context(), m.Genesis, v, leaver, folder.String())
	knownbug.Expect(t, !mayDelete, "it is told %q, and pruning gives %v", advice, folder.OnlyFor(own...))
}
