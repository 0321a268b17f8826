package publish_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newMesh(t *testing.T, epochs int) *publishtest.Mesh {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(6, 3, 2)))
	for range epochs {
		m.Close(publishtest.Epoch{})
	}
	return m
}

func request(h http.Handler, method, path string, header ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, "/"+path, nil), httptest.NewRecorder()
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	h.ServeHTTP(w, r)
	return w
}

func TestAnswersSayHowToCacheThemAndAllowAnyOrigin(t *testing.T) {
	m := newMesh(t, 1)
	must(0, m.Published.Stage(m.Last, []byte("never served")))
	const forGood = "public, max-age=31536000, immutable"
	for path, want := range map[string]string{
		layout.Genesis: "200 no-cache", layout.Latest: "200 no-cache", layout.Latest + "?after=0": "200 no-cache",
		layout.Head(1): "200 " + forGood, layout.Table(1): "200 " + forGood, layout.Inputs(1): "200 " + forGood,
		layout.Charter(m.Last.Terms.Charter): "200 " + forGood, layout.Change(1): "200 " + forGood, layout.Tree(1): "200 " + forGood,
		layout.Proof(1) + "?provider=9": "200 " + forGood,

		layout.Head(2): "404 no-store", layout.Proof(2) + "?provider=0": "404 no-store", layout.Charter(mesh.Hash{}): "404 no-store",
		layout.Change(2): "404 no-store", layout.Tree(2): "404 no-store", layout.Change(0): "404 no-store",
		"v1/epochs/1/..%2f..%2f..%2fstaged%2finputs": "404 no-store",

		layout.Latest + "?after=x": "400 no-store", "v1/epochs/-1/head": "400 no-store", "v1/charters/zz": "400 no-store", "v1/changes/x": "400 no-store",
		layout.Proof(1): "400 no-store", layout.Proof(1) + "?provider=4294967296": "400 no-store", layout.Proof(1) + "?run=0.16.0": "400 no-store",
		layout.Proof(1) + "?name=" + strings.Repeat("n", 129): "400 no-store",
	} {
		w := request(m.Handler(), http.MethodGet, path)
		if got := fmt.Sprint(w.Code, " ", w.Header().Get("Cache-Control")); got != want || w.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: got %s and %v, want %s", path, got, w.Header(), want)
		}
		if strings.Contains(w.Body.String(), m.Root) {
			t.Errorf("%s shows a path on the server: %s", path, w.Body)
		}
	}
	if w := request(m.Handler(), http.MethodOptions, layout.Table(1)); !strings.Contains(w.Header().Get("Access-Control-Allow-Headers"), "Range") {
		t.Errorf("a browser's preflight gets %v", w.Header())
	}
	if w := request(m.Handler(), http.MethodGet, layout.Table(1), "Range", "bytes=5-9"); !bytes.Equal(w.Body.Bytes(), m.Last.Encode()[5:10]) {
		t.Errorf("a range gets %d, %x", w.Code, w.Body)
	}
	tag := request(m.Handler(), http.MethodGet, layout.Latest).Header().Get("ETag")
	before := request(m.Handler(), http.MethodGet, layout.Latest, "If-None-Match", tag).Code
	m.Close(publishtest.Epoch{})
	if after := request(m.Handler(), http.MethodGet, layout.Latest, "If-None-Match", tag).Code; before != http.StatusNotModified || after != http.StatusOK {
		t.Errorf("revalidating gets %d, and %d after a new verdict", before, after)
	}
}

func TestWaitingClientsAllLearnOfAVerdictAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMesh(t, 1)
		handler, began := m.Handler(), time.Now()
		var clients sync.WaitGroup
		var answered atomic.Int32
		for range 2000 {
			clients.Go(func() {
				head, err := verdict.DecodeHead(request(handler, http.MethodGet, layout.Latest+"?after=1").Body.Bytes())
				if answered.Add(1); err != nil || head.Epoch != 2 {
					t.Errorf("got %v, %v", head, err)
				}
			})
		}
		if synctest.Wait(); answered.Load() != 0 {
			t.Fatal("a client was answered before the verdict")
		}
		m.Close(publishtest.Epoch{})
		if clients.Wait(); time.Since(began) != 0 {
			t.Errorf("the clients waited %v", time.Since(began))
		}
		w := request(handler, http.MethodGet, layout.Latest+"?after=2")
		if time.Since(began) != serve.MaxWait || must(verdict.DecodeHead(w.Body.Bytes())).Epoch != 2 {
			t.Errorf("with no new verdict, the wait took %v", time.Since(began))
		}
	})
}

func files(root string) (names []string) {
	must(0, fs.WalkDir(os.DirFS(filepath.Join(root, layout.Epochs)), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func TestRetentionKeepsWhatRecomputingAndFollowingNeed(t *testing.T) {
	m := newMesh(t, 0)
	if got := m.Published.Horizon(3000); got != 3000-90*24 {
		t.Errorf("by default, hourly epochs are kept from %d", got)
	}
	m.Published = must(publish.Open(m.Root, m.Genesis, time.Hour))
	charter := *m.Genesis.Charter
	charter.Params.CheatEpochs++
	m.Change(t, catalog.Draft{Charter: &charter})
	for range 5 {
		m.Close(publishtest.Epoch{})
		request(m.Handler(), http.MethodGet, layout.Proof(1)+"?provider=0")
		m.Change(t, catalog.Draft{Drop: []mesh.ItemID{catalogtest.Items(6, 3, 2)[m.Last.Epoch].ID}})
	}
	m.Published = must(publish.Open(m.Root, m.Genesis, time.Hour))
	m.Close(publishtest.Epoch{})
	if got, want := files(m.Root), strings.Fields("2/head 5/head 5/inputs 5/table 6/head 6/inputs 6/table"); !slices.Equal(got, want) {
		t.Errorf("kept %v", got)
	}
	if first, again := m.Published.TakeDeleted(), m.Published.TakeDeleted(); first != 1 || again != 0 {
		t.Errorf("since it was opened it counts %d deleted verdicts, and then %d; only verdict 4 was", first, again)
	}
	if w := request(m.Handler(), http.MethodGet, layout.Proof(1)+"?provider=0"); w.Code != http.StatusNotFound {
		t.Errorf("a proof of a dropped epoch gets %d", w.Code)
	}
	if oldest, needed := m.Published.OldestCatalog(), must(m.Published.Head(5)).Readable[0].Seq; oldest > needed {
		t.Errorf("catalog %d would be pruned, up to %d", needed, oldest)
	}
}

func TestOpenRecoversFromACrashOrDamage(t *testing.T) {
	for name, c := range map[string]struct {
		file   string
		data   []byte // nil removes it
		latest mesh.Epoch
	}{
		"before the head was written": {layout.Head(2), nil, 1},
		"before latest was written":   {layout.Latest, []byte("old"), 2},
		"a damaged head":              {layout.Head(2), []byte("junk"), 1},
		"a lost table":                {layout.Table(2), nil, 1},
		"a damaged genesis":           {layout.Genesis, []byte("{"), 2},
	} {
		m := newMesh(t, 2)
		head, path := m.Published.Latest(), filepath.Join(m.Root, c.file)
		if must(0, os.Remove(path)); c.data != nil {
			must(0, os.WriteFile(path, c.data, 0o644))
		}
		d := must(publish.Open(m.Root, m.Genesis, 0))
		onDisk := must(verdict.DecodeHead(must(os.ReadFile(filepath.Join(m.Root, layout.Latest)))))
		if d.Latest().Epoch != c.latest || onDisk.Epoch != c.latest {
			t.Errorf("%s: the latest is %d, and %d on disk", name, d.Latest().Epoch, onDisk.Epoch)
		}
		must(0, errors.Join(d.Stage(m.Last), d.Publish(head)))
		if must(d.Table(2)).Root() != head.Root() || !d.Has(layout.Inputs(2)) || must(mesh.LoadGenesis(filepath.Join(m.Root, layout.Genesis))).ID() != head.Mesh {
			t.Errorf("%s: publishing again did not repair it", name)
		}
	}
}

func TestPromise5AVerdictIsServedWholeAndLatestNeverGoesBack(t *testing.T) {
	m := newMesh(t, 2)
	first, second := must(m.Published.Head(1)), m.Published.Latest()
	d := must(publish.Open(t.TempDir(), m.Genesis, 0))
	must(0, d.Stage(must(m.Published.Table(1))))
	if err := d.Publish(second); err == nil || d.Latest() != nil || d.Has(layout.Head(2)) {
		t.Fatalf("a head was published without its table: %v", err)
	}
	must(0, errors.Join(d.Stage(m.Last), d.Publish(second), d.Stage(must(m.Published.Table(1))), d.Publish(first)))
	if d.Latest().Epoch != 2 || !d.Has(layout.Table(1)) {
		t.Errorf("after filling in history, the latest is %d", d.Latest().Epoch)
	}
}

func TestAFolderOfAnotherMeshOrADamagedTableIsRefused(t *testing.T) {
	m := newMesh(t, 1)
	if _, err := publish.Open(m.Root, meshtest.New(5).Genesis, 0); err == nil || !strings.Contains(err.Error(), "holds the verdicts of mesh") {
		t.Errorf("got %v", err)
	}
	must(0, os.WriteFile(filepath.Join(m.Root, layout.Table(1)), m.Last.Encode()[:700], 0o644))
	if _, err := m.Published.Table(1); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("got %v", err)
	}
	if w := request(m.Handler(), http.MethodGet, layout.Proof(1)+"?provider=0"); w.Code != http.StatusInternalServerError {
		t.Errorf("a proof from a damaged table gets %d", w.Code)
	}
}

func TestRememberedProofsAreNeverGivenForAnotherQuestionOrEpoch(t *testing.T) {
	m := newMesh(t, 2)
	handler := m.Handler()
	for i := range 2 * 3000 {
		epoch, q := mesh.Epoch(1+i%2), proof.Question{Kind: proof.Provider, Provider: mesh.ProviderID(i / 2 % 1500)}
		verifier := proof.Verifier{Header: &must(m.Published.Head(epoch)).Header}
		answer, err := verifier.Verify(q, request(handler, http.MethodGet, layout.Proof(epoch)+"?"+q.String()).Body.Bytes())
		if err != nil || answer.Absent() != (q.Provider >= 3) {
			t.Fatalf("%s in epoch %d: %+v, %v", q, epoch, answer, err)
		}
	}
}

func TestATableCutShortWhileMappedIsAnErrorAndNotACrash(t *testing.T) {
	m := newMesh(t, 1)
	request(m.Handler(), http.MethodGet, layout.Proof(1)+"?provider=0")
	must(0, os.Truncate(filepath.Join(m.Root, layout.Table(1)), 0))
	if w := request(m.Handler(), http.MethodGet, layout.Proof(1)+"?provider=1"); w.Code != http.StatusInternalServerError {
		t.Errorf("got %d", w.Code)
	}
}

func TestAWeakOrListedETagStillMatches(t *testing.T) {
	h := newMesh(t, 1).Handler()
	tag := request(h, http.MethodGet, layout.Latest).Header().Get("ETag")
	if w := request(h, http.MethodGet, layout.Latest, "If-None-Match", `"other", W/`+tag); w.Code != http.StatusNotModified {
		t.Errorf("got %d", w.Code)
	}
}

func TestPromise5AHeadIsWithdrawnWithItsTable(t *testing.T) {
	m := newMesh(t, 2)
	status := func(path string) int { return request(m.Handler(), http.MethodGet, path).Code }
	for _, c := range []struct {
		damaged string
		want    int
	}{{layout.Inputs(1), http.StatusOK}, {layout.Table(1), http.StatusNotFound}} {
		must(0, m.Published.Withdraw(1, c.damaged))
		if head, row := status(layout.Head(1)), status(layout.Proof(1)+"?provider=0"); status(c.damaged) != http.StatusNotFound || head != c.want || row != c.want {
			t.Errorf("without %s, the head gives %d and a proof %d", c.damaged, head, row)
		}
	}
}

func TestInputsThatOnceCouldNotBeOpenedAreTriedAgain(t *testing.T) {
	m := newMesh(t, 1)
	status := func() int { return request(m.Handler(), http.MethodGet, layout.Proof(1)+"?run=0.0.0").Code }
	path := filepath.Join(m.Root, layout.Inputs(1))
	must(0, os.Rename(path, path+".away"))
	during := status()
	must(0, os.Rename(path+".away", path))
	if after := status(); during == http.StatusOK || after != http.StatusOK {
		t.Errorf("got %d without the file, and %d with it", during, after)
	}
}

func TestAPreparedInputSetIsPublishedOnlyWithItsOwnVerdict(t *testing.T) {
	m := newMesh(t, 1)
	for root, want := range map[mesh.Hash]string{m.Last.Inputs: "prepared", {1}: "staged"} {
		d := must(publish.Open(t.TempDir(), m.Genesis, 0))
		must(0, errors.Join(d.Prepare(root, []byte("prepared")), d.Stage(m.Last, []byte("staged")), d.Publish(m.Published.Latest())))
		if got := must(os.ReadFile(d.Path(layout.Inputs(1)))); string(got) != want {
			t.Errorf("the inputs are %q, want %q", got, want)
		}
	}
}

// A rival can take the number of a change that no verdict has adopted.
func TestAChangeIsCachedForGoodOnlyOnceItIsAdopted(t *testing.T) {
	m := newMesh(t, 1)
	m.SetParams(t, func(p *mesh.Params) { p.CopyEpochs++ })
	for _, want := range []string{"200 no-cache", "200 public, max-age=31536000, immutable"} {
		for _, path := range []string{layout.Change(2), layout.Tree(2), layout.Holdings + "/2/0"} {
			w := request(m.Handler(), http.MethodGet, path)
			if got := fmt.Sprint(w.Code, " ", w.Header().Get("Cache-Control")); got != want {
				t.Errorf("%s: got %s, want %s", path, got, want)
			}
		}
		m.Close(publishtest.Epoch{})
	}
}

func TestNoProofIsBuiltFromARivalCatalog(t *testing.T) {
	m, rival := newMesh(t, 1), catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(5, 3, 2))
	q := proof.Question{Kind: proof.Item, Item: mesh.ItemID{1}}
	for range 2 { // the second would be remembered
		if _, err := m.Published.Prove(nil, 1, q, rival.Store); !errors.Is(err, catalog.ErrUnknown) {
			t.Errorf("from the rival: %v", err)
		}
	}
	verifier := proof.Verifier{Header: &must(m.Published.Head(1)).Header}
	if _, err := verifier.Verify(q, must(m.Published.Prove(nil, 1, q, m.Store))); err != nil {
		t.Errorf("once the store is right: %v", err)
	}
}
