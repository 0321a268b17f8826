package provider

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// meanwhile is an empty reader that calls a function.
type meanwhile func()

func (m meanwhile) Read([]byte) (int, error) {
	m()
	return 0, io.EOF
}

func TestARestoreDuringATransferGetsNoStubConfirmed(t *testing.T) {
	ostest.NeedUnix(t, "replacing a file that is open")
	const size, sent, backedUp = 3 << 20, 2 << 20, 1 << 20
	data := randomBytes(1, size)
	id := content.ID(data)
	transfers := map[string]func(*daemon, io.Reader) error{
		"an upload": func(d *daemon, in io.Reader) error { return storage.Put(t.Context(), d.folder, id, size, in) },
		"a fetch": func(d *daemon, in io.Reader) error {
			draft, err := assignedStore{d.Server}.Begin(t.Context(), assignmentOf(data), "name")
			check(t, err)
			defer draft.Close()
			return draft.Finish(t.Context(), in)
		},
	}
	for name, transfer := range transfers {
		for _, unlinks := range []bool{true, false} { // as tar does, and as cp does not
			d, restored := start(t, nil), 0
			d.add(data)
			restore := meanwhile(func() {
				paths, _ := filepath.Glob(filepath.Join(d.folder.Scratch(), "*"))
				for _, path := range paths {
					if info, err := os.Stat(path); err == nil && info.Size() == sent {
						if restored++; unlinks {
							check(t, os.Remove(path))
						}
						check(t, os.WriteFile(path, data[:backedUp], 0o600))
					}
				}
			})
			err := transfer(d, io.MultiReader(bytes.NewReader(data[:sent]), restore, bytes.NewReader(data[sent:])))
			stored, _ := os.ReadFile(d.inStore(content.ItemPath(id)))
			if restored != 1 || !bytes.Equal(stored, data) || (err == nil) != unlinks {
				t.Errorf("%s, unlinking %v: %d drafts were restored, the copy is right: %v, and the result is %v", name, unlinks, restored, bytes.Equal(stored, data), err)
			}
		}
	}
}

func TestTwoDaemonsNeverShareADraft(t *testing.T) {
	stopping, a := start(t, nil), assignmentOf(randomBytes(1, 100))
	first, err := assignedStore{stopping.Server}.Begin(t.Context(), a, "name")
	check(t, err)
	next := assignedStore{serveAt(t, stopping.folder.String(), "").Server}
	if _, err := next.Begin(t.Context(), a, "name"); !errors.Is(err, upload.ErrBusy) {
		t.Errorf("while the first has it: %v", err)
	}
	first.Close()
	second, err := next.Begin(t.Context(), a, "name")
	check(t, err)
	second.Close()
}

func TestAnOrderForAStoredCopyVerifiesAllOfItAndNeedsNoRoom(t *testing.T) {
	filler := start(t, nil)
	d := start(t, func(c *Config) { takingAssignments(c); c.Store, c.MinFree = filler.folder, 1<<62 })
	for _, size := range []int{10, 100_000, proofBytes + 100} {
		data := randomBytes(1, size)
		id, a := filler.add(data).ID, assignmentOf(data)
		a.Basis = upload.Basis{Seq: 9}
		for _, path := range []string{content.ItemPath(id), content.TreePath(id)} {
			_ = os.Chtimes(filler.inStore(path), time.Time{}, time.Unix(1e9, 0)) // a small item has no tree file
		}
		if got := d.assign(a); got.State != assign.Done || got.Bytes != a.Size {
			t.Errorf("%d bytes, intact: %+v", size, got)
		}
		if basis, _ := filler.folder.Basis(id); basis != a.Basis || filler.written(data).Unix() == 1e9 {
			t.Errorf("%d bytes: pruning would go by %v and %v", size, basis, filler.written(data))
		}
		check(t, os.RemoveAll(filler.inStore(content.TreePath(id))))
		if got := d.assign(a); got.State != assign.Done || d.serves(data) != mesh.Pass {
			t.Errorf("%d bytes, with no tree file: %+v", size, got)
		}
		filler.overwrite(content.ItemPath(id), int64(size-len("damage")))
		if got := d.assign(a); got.State != assign.Failed || d.lost(data) != "lost" {
			t.Errorf("%d bytes, damaged: %+v, and the copy is %s", size, got, d.lost(data))
		}
	}
}

func TestPuttingACopyBackKeepsTheBetterOfTwoFiles(t *testing.T) {
	data := randomBytes(1, 50_000)
	rotten := append([]byte("rot"), data[3:]...)
	for name, c := range map[string]struct{ aside, other, want []byte }{
		"a stub":            {data, data[:20_000], data},
		"a rotten file":     {data, rotten, data},
		"a new upload":      {rotten, data, data},
		"both have damage":  {rotten, data[:20_000], rotten},
		"the stub is aside": {data[:20_000], rotten, rotten},
	} {
		d := start(t, nil)
		id := d.add(data).ID
		d.prune(data, func() bool {
			check(t, errors.Join(os.WriteFile(d.inStore(aside.Name(id)), c.aside, 0o644), os.WriteFile(d.inStore(content.ItemPath(id)), c.other, 0o644)))
			return false
		})
		stored, _ := os.ReadFile(d.inStore(content.ItemPath(id)))
		if _, err := os.Stat(d.inStore(aside.Name(id))); !bytes.Equal(stored, c.want) || err == nil {
			t.Errorf("%s: the wrong file is in service, or one is left aside", name)
		}
	}
}

func TestATreeFileWithAnyWrongByteInItsHeaderIsBuiltAgain(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100_000)
	path := d.inStore(content.TreePath(d.add(data).ID))
	for at := range 16 {
		_, tree := content.TreeOf(data)
		tree[at] ^= 2
		check(t, os.WriteFile(path, tree, 0o644))
		if d.settle(data); d.serves(data) != mesh.Pass {
			t.Errorf("not after damage to byte %d", at)
		}
	}
}

func TestABucketConfirmsNoRepairThatAPageAnsweredFor(t *testing.T) {
	for size, listsETags := range map[int]bool{16 << 20: true, 100: false} {
		data := randomBytes(1, size)
		s3, d := startBucket(t, data)
		key, swallows := content.ItemPath(content.ID(data)), true
		s3.set(key, make([]byte, size))
		for range 2 {
			swallow := swallows
			page := pageFor("Back soon.", func(r *http.Request) bool { return swallow && r.Method == http.MethodPut && r.URL.Path == "/data/"+key })
			s3.meddle(func(w http.ResponseWriter, r *http.Request) bool {
				if listsETags || !r.URL.Query().Has("list-type") {
					return page(w, r)
				}
				listing := httptest.NewRecorder()
				s3.list(listing, r.URL.Query().Get("prefix"), "")
				_, _ = w.Write(regexp.MustCompile("<ETag>.*?</ETag>").ReplaceAll(listing.Body.Bytes(), nil))
				return true
			})
			if err := d.send(d.Archive, content.ID(data), size, bytes.NewReader(data)); (err != nil) != swallows {
				t.Errorf("%d bytes, swallowed %v: %v", size, swallows, err)
			}
			swallows = false
		}
	}
}

func TestHashingMendsADamagedUploadInABucket(t *testing.T) {
	film := randomBytes(1, 100)
	s3, d := startBucket(t, film)
	s3.set(content.ItemPath(content.ID(film)), make([]byte, 100))
	_, err := d.hashBucket("films/1")
	check(t, err)
	d.expect("hashed", film, mesh.Pass, "intact", true)
}

func TestAStoredCopyIsConfirmedOnlyOnceItIsSynced(t *testing.T) {
	d, uploaded, hashed := start(t, nil), randomBytes(1, 50_000), randomBytes(2, 50_000)
	for path, data := range map[string][]byte{d.inStore(content.ItemPath(d.add(uploaded).ID)): uploaded, d.hashBeside(hashed): hashed} {
		for _, result := range []error{io.ErrShortWrite, nil} {
			d.folder.SyncFile = func(synced string) error {
				if filepath.Base(synced) == filepath.Base(path) {
					return result
				}
				return nil
			}
			if err := (assignedStore{d.Server}).Keep(t.Context(), assignmentOf(data), func(uint64) {}); !errors.Is(err, result) {
				t.Errorf("syncing %s gives %v, and the order %v", path, result, err)
			}
		}
	}
}

// Modes do not bind root, so this shows more when another user runs it.
func TestAReadOnlyFileMayTakeThePlaceOfACopyThatIsAside(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	id := d.add(data).ID
	d.prune(data, func() bool {
		check(t, os.WriteFile(d.inStore(content.ItemPath(id)), data, 0o444))
		return false
	})
	if _, err := os.Stat(d.inStore(aside.Name(id))); err == nil {
		t.Error("the copy is still aside")
	}
	d.expect("restored", data, mesh.Pass, "intact", true)
}
