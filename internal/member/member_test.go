package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A study is an archive with the group "trial", whose verdicts a server gives.
type study struct {
	*archivetest.Fixture
	verdicts *publishtest.Mesh
	handler  atomic.Pointer[http.Handler]
	now      atomic.Pointer[time.Time]
	url      string
	// state is that of the member's machine, and warnings are those of the last reader.
	state    string
	warnings []error
}

var ada = meshtest.Key("ada")

func newStudy(t *testing.T) *study {
	s := &study{Fixture: archivetest.NewFixture(t, 2), state: t.TempDir()}
	s.Fetcher = s.How.Fetcher
	archivetest.FoundMesh(t, s.Archive)
	must(0, s.CreateGroup(must(group.New("trial")), group.NewMember("ada", ada)))
	s.verdicts = publishtest.New(t, &catalogtest.Mesh{Mesh: &meshtest.Mesh{Genesis: s.Genesis}})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*s.handler.Load()).ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *study) tryImport(folder string, how files.Importing) (*files.Imported, error) {
	how.Private, how.Member = "trial", ada
	return files.Import(s.T.Context(), s.Archive, s.DataPath(folder), how)
}

func (s *study) place() { must(place.PlaceWithNames(s.T.Context(), s.Archive, 2, s.How)) }

// deposit gives a folder's file "x" a text, and imports and places the folder.
func (s *study) deposit(folder, text string) {
	s.Write(folder+"/x", []byte(text))
	must(s.tryImport(folder, files.Importing{}))
	s.place()
}

func (s *study) opener() *names.Opener {
	return names.NewOpener(s.T.Context(), s.Archive, func() ([]group.Keys, error) { return s.GroupKeys(ada) })
}

func (s *study) publish(folder, as string, o *names.Opener) error {
	_, err := names.PublishWith(s.T.Context(), s.Archive, publication.Request{Folder: s.DataPath(folder), Name: as}, o)
	s.place()
	return err
}

func (s *study) closeEpoch() {
	must(0, s.Reload())
	s.verdicts.Store, s.verdicts.Version = s.Store, s.Version
	s.now.Store(new(s.Genesis.Schedule.Cutoff(s.verdicts.Close(publishtest.Epoch{}).Epoch).Add(time.Second)))
	s.handler.Store(new(s.verdicts.Handler()))
}

// reader closes an epoch, and returns a new reader of the member's.
func (s *study) reader() *Reader {
	s.closeEpoch()
	c := must(client.New(s.Genesis, client.Options{
		StateDir: s.state, Servers: []string{s.url}, OnlyServers: true, Allow: fetch.Loopback, Now: func() time.Time { return *s.now.Load() },
	}))
	s.T.Cleanup(c.Close)
	r := NewReader(c, ada)
	s.warnings, r.Warn = nil, func(why error) { s.warnings = append(s.warnings, why) }
	return r
}

// read returns the text of a private file, "absent", or the error.
func read(ctx context.Context, r *Reader, path string) string {
	name, err := r.Lookup(ctx, path)
	var text bytes.Buffer
	if errors.Is(err, client.ErrNotFound) {
		return "absent"
	} else if err != nil {
		return err.Error()
	}
	must(must(r.client.Decrypt(ctx, *name)).GetRange(ctx, 0, client.ToEnd, &text))
	return text.String()
}

func (s *study) want(texts map[string]string) {
	s.T.Helper()
	r := s.reader()
	for path, want := range texts {
		if got := read(s.T.Context(), r, path); !strings.Contains(got, want) {
			s.T.Errorf("%s gives %q, want %q", path, got, want)
		}
	}
}

func (s *study) indexOf(folder string, number int) mesh.ItemID {
	return s.entry(fmt.Sprintf("%s/encrypted-index-%010d", folder, number))
}

func (s *study) entry(name string) (id mesh.ItemID) {
	must(0, names.Under(s.Archive, s.DataPath(name), func(f names.File) error { id = f.ID; return nil }))
	return id
}

func TestAnEditionsNumberIsNeverUsedTwice(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.deposit("disk1/ward", "first")
	must(names.DropFolders(t.Context(), s.Archive, s.DataPath("disk1/ward")))
	s.deposit("disk2/ward", "moved")
	s.want(map[string]string{"trial/ward@1/x": "absent", "trial/ward@2/x": "moved"})
	s.deposit("disk2/ward", "wrong")
	must(names.Drop(t.Context(), s.Archive, s.indexOf("disk2/ward", 3).String()))
	s.deposit("disk2/ward", "corrected")
	s.want(map[string]string{"trial/ward@2/x": "moved", "trial/ward@3/x": "absent", "trial/ward/x": "corrected"})
}

func TestNoPathOfAMembersHasTwoMeanings(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.deposit("run", "private")
	for _, name := range []string{"clean/run@1/x", "fine/other/x", "run@1/x", "other/x"} {
		s.Write(name, []byte(name))
	}
	for _, folder := range []string{"clean", "fine"} {
		must(files.ImportFolder(t.Context(), s.Archive, s.DataPath(folder)))
	}
	s.place()
	if err := s.publish("clean", "trial", nil); err == nil {
		t.Error("a path was published that a private folder hides")
	}
	must(0, s.publish("fine", "trial", nil))
	for _, folder := range []string{"run@1", "other"} {
		if _, err := s.tryImport(folder, files.Importing{}); err == nil || !strings.Contains(err.Error(), "--as") {
			t.Errorf("the import of %s gives %v", folder, err)
		}
	}

	all, edition := &folders{}, []group.Edition{{Number: 1}}
	all.add("trial", []*opened{{index: group.Index{Folder: "/run", Number: 1, Editions: edition}}, {index: group.Index{Folder: "/run@1", Number: 1, Editions: edition}}}, false)
	if got := all.find("trial/run@1/x").index.Folder; got != "/run@1" {
		t.Errorf("an earlier release's folder /run@1 is taken for %s", got)
	}
	all = &folders{unread: map[string]error{}}
	all.add("trial", []*opened{{index: group.Index{Folder: "/a/run", Number: 1, Editions: edition}}, {index: group.Index{Folder: "/b/run", Number: 1, Editions: edition}}}, true)
	if f, err := all.of("trial/run@1/x"); err == nil {
		t.Errorf("of two folders with one name, the reader takes %+v", f)
	}
}

func TestAMemberNeverGetsAnEarlierImportInSilence(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.deposit("ward", "500 mg")
	s.Write("ward/x", []byte("5 mg"))
	must(s.tryImport("ward", files.Importing{}))
	if s.want(map[string]string{"trial/ward/x": "500 mg"}); len(s.warnings) != 1 {
		t.Errorf("before the correction is placed, the warnings are %v", s.warnings)
	}
	s.place()
	if s.want(map[string]string{"trial/ward/x": "5 mg"}); len(s.warnings) != 0 {
		t.Errorf("once it is placed, the warnings are %v", s.warnings)
	}

	index := s.Item(s.indexOf("ward", 2))
	index.Holders = nil
	must(0, s.Begin())
	must(0, s.Commit(catalog.Draft{Items: catalog.Sorted(index)}))
	s.want(map[string]string{"trial/ward/x": "has lost its holders", "trial/ward/new": "has lost its holders"})
	s.state = t.TempDir()
	if s.want(map[string]string{"trial/ward/x": "500 mg"}); len(s.warnings) != 1 {
		t.Errorf("on a new machine, the warnings are %v", s.warnings)
	}
}

func TestAFolderWhoseIndexHangsHoldsUpNoOtherPath(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.deposit("hung", "never")
	s.deposit("sound", "served")
	must(0, s.publish("sound", "", s.opener()))
	hung, release := s.indexOf("hung", 1).String(), make(chan struct{})
	defer close(release)
	for _, host := range s.Hosts {
		host.Before.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.Contains(r.URL.Path, hung) {
				<-release
			}
			return false
		}))
	}
	r := s.reader()
	r.patience = 10 * time.Millisecond
	if page := must(r.List(t.Context(), client.ListOptions{})); len(page.Names) != 2 {
		t.Errorf("the top has %v", page.Names)
	}
	for _, path := range []string{"sound/x", "trial/sound/x"} {
		if got := read(t.Context(), r, path); got != "served" {
			t.Errorf("%s gives %q", path, got)
		}
	}
	for _, p := range must(r.around(t.Context(), 0, "", nil)).groups[0].pointers {
		if p.indexes[0].String() == hung && p.latest.isDone() {
			t.Error("the reads have waited for the index that hangs")
		}
	}
}

func TestEncryptingAgainKeepsEveryPathReadable(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.Write("ward/kept", []byte("kept"))
	s.Write("ward/jones/open/table", []byte("table"))
	s.deposit("ward", "first")
	s.deposit("ward", "second")
	must(0, s.publish("ward/jones/open", "", s.opener()))
	got := must(s.tryImport("ward", files.Importing{EncryptAgain: true}))
	s.place()
	for _, id := range got.Superseded {
		must(names.Drop(t.Context(), s.Archive, id.String()))
	}
	s.place()
	s.want(map[string]string{"open/table": "table", "trial/ward@1/kept": "kept", "trial/ward@1/x": "first", "trial/ward/x": "second"})
	restored := must(s.reader().Restore(t.Context(), "trial/ward@1", t.TempDir(), files.Restoring{}, noMeter))
	if restored.Files != 3 {
		t.Errorf("the first edition restores as %+v", restored)
	}

	must(names.DropFolders(t.Context(), s.Archive, s.DataPath("ward")))
	s.deposit("ward", "third")
	must(0, s.publish("ward/jones/open", "", s.opener()))
	s.want(map[string]string{"open/table": "table"})
	s.Write("ward/jones/open/table", []byte("other"))
	s.deposit("ward", "third")
	if err := s.publish("ward/jones/open", "", s.opener()); !errors.As(err, new(*publication.Refusal)) {
		t.Errorf("publishing other bytes gives %v", err)
	}
}

func TestEndingAnEmbargoRecordsNoClosedName(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.deposit("ward", "closed")
	s.Write("ward/jones/open/table", []byte("table"))
	s.deposit("ward", "closed")
	must(0, s.publish("ward/jones/open", "", s.opener()))
	folders, _, err := names.ReadersSee(s.Archive)
	seen := fmt.Sprint(must(folders, err))
	must(0, names.Snapshots(s.Archive, func(snapshot names.Snapshot) error { seen += snapshot.Command; return nil }))
	if strings.Contains(seen, "jones") || folders["open"] == "" {
		t.Errorf("a working key reads %s", seen)
	}
}

var noMeter = files.Meter{Expect: func(_, _ uint64) {}, Progress: func(_, _ uint64) {}}

func TestAListingAndARestoreGoByOneVerdictOrFail(t *testing.T) {
	t.Parallel()
	s := newStudy(t)
	s.Write("ward/y", []byte("other"))
	s.deposit("ward", "text")
	r := s.reader()
	began := must(r.around(t.Context(), 0, "trial/ward/", nil))
	began.takedowns = true
	must(r.List(t.Context(), client.ListOptions{Prefix: "trial/ward/"}))
	for _, id := range must(s.tryImport("ward", files.Importing{EncryptAgain: true})).Superseded {
		must(names.Drop(t.Context(), s.Archive, id.String()))
	}
	s.place()
	s.closeEpoch()
	must(r.client.Latest(t.Context()))
	if page := must(r.List(t.Context(), client.ListOptions{Prefix: "trial/ward/", Epoch: began.verdict.Epoch})); len(page.Names) != 2 {
		t.Errorf("by the first verdict the folder has %v", page.Names)
	}
	if got := must(r.restoreBy(t.Context(), began, "trial/ward", t.TempDir(), files.Restoring{}, noMeter)); got.Files+uint64(got.Failed.Count) != 2 {
		t.Errorf("a restore that began by it says %+v", got)
	}
}

func TestADroppedFileIsNotOfferedAndADepositOfItCanBeCorrected(t *testing.T) {
	t.Parallel()
	s, how := newStudy(t), files.Importing{As: "/deposits/smith"}
	s.Write("staging/x", []byte("wrong"))
	must(s.tryImport("staging", how))
	s.place()
	must(names.Drop(t.Context(), s.Archive, must(names.FileAt(s.Archive, s.opener(), "/deposits/smith/x")).Item().String()))
	got := must(s.reader().Restore(t.Context(), "trial/smith", t.TempDir(), files.Restoring{}, noMeter))
	if got.Dropped.Count != 1 || got.Deleted.Count != 0 {
		t.Errorf("the restore says %+v", got)
	}
	must(0, os.WriteFile(s.DataPath("staging/x"), []byte("corrected"), 0o644))
	must(s.tryImport("staging", how))
	s.place()
	s.want(map[string]string{"trial/smith/x": "corrected", "trial/smith@1/x": "absent"})
}
