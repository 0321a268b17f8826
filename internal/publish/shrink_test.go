package publish_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func always() bool { return true }

func TestShrinkingChangesNoAnswer(t *testing.T) {
	const epochs, kept = 72, 40
	m, r := newMesh(t, 0), rand.New(rand.NewPCG(1, 1))
	paths := func(e mesh.Epoch) []string {
		return []string{layout.Table(e), layout.Proof(e) + "?name=provider-1", layout.Statement(2, e, e)}
	}
	answers := map[string][]byte{}
	for m.Last.Epoch < epochs {
		latest := m.Close(publishtest.Epoch{}).Epoch
		for _, path := range paths(latest) {
			answers[path] = request(m.Handler(), http.MethodGet, path).Body.Bytes()
		}
		if r.IntN(5) > 0 && latest < epochs {
			continue
		}
		m.Published = must(publish.Open(m.Root, m.Genesis, kept*time.Hour))
		must(0, m.Published.Shrink(0, func() bool { return latest == epochs || r.IntN(8) > 0 }))
		for e := max(m.Published.Horizon(latest), 1); e <= latest; e++ {
			for _, path := range paths(e) {
				if w := request(m.Handler(), http.MethodGet, path); w.Code != http.StatusOK || !bytes.Equal(w.Body.Bytes(), answers[path]) {
					t.Fatalf("after epoch %d, %s has the status %d, or other bytes", latest, path, w.Code)
				}
			}
			part := request(m.Handler(), http.MethodGet, layout.Table(e), "Range", "bytes=900-999").Body.Bytes()
			if err := m.Published.CheckTable(e); err != nil || !m.Published.HasTable(e) || !bytes.Equal(part, answers[layout.Table(e)][900:1000]) {
				t.Fatalf("after epoch %d, table %d is not as it was: %v", latest, e, err)
			}
		}
	}
	for e := range mesh.Epoch(epochs + 1) {
		if whole := m.Published.Has(layout.Table(e)); whole != (e == 64 || e >= 70) {
			t.Errorf("table %d is whole: %v", e, whole)
		}
	}
}

func TestATableIsNotShrunkAgainstADamagedBaseOrBlamedForOne(t *testing.T) {
	m := newMesh(t, 7)
	d, base := m.Published, must(m.Published.Table(4))
	damage := func(name string) {
		data := must(os.ReadFile(d.Path(name)))
		clear(data[len(data)/2 : len(data)*3/4])
		must(0, os.WriteFile(d.Path(name), data, 0o644))
	}
	if must(0, d.Shrink(publish.LargeTable, always)); !d.Has(layout.Table(1)) {
		t.Fatal("a small table was shrunk")
	}
	damage(layout.Table(4))
	if err := d.Shrink(0, always); err == nil || d.Has(layout.Table(1)) || !d.Has(layout.Table(2)) || !d.Has(layout.Table(3)) {
		t.Fatalf("only table 1 has an intact base, and the files are %v: %v", files(m.Root), err)
	}
	must(0, errors.Join(d.Mend(must(d.Head(4)), base, nil), d.Shrink(0, always)))

	head := must(d.Head(4))
	for _, fault := range []func(){func() { damage(layout.Table(4)) }, func() { must(0, d.Withdraw(4, layout.Table(4))) }} {
		fault()
		if err := d.CheckTable(1); err == nil || errors.Is(err, publish.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("table 1 is intact, and cannot be read: %v", err)
		}
	}
	must(0, errors.Join(d.Mend(head, base, nil), d.CheckTable(1)))

	head, table := must(d.Head(1)), must(d.Table(1))
	if damage(layout.Table(1) + "-delta"); !errors.Is(d.CheckTable(1), publish.ErrDamaged) {
		t.Fatal("a damaged delta is not found")
	}
	if must(0, d.Withdraw(1, layout.Table(1))); d.HasTable(1) {
		t.Fatal("a damaged delta stays")
	}
	must(0, errors.Join(d.Mend(head, table, nil), d.CheckTable(1)))
}

func TestShrinkingRemovesTheDraftThatACrashLeft(t *testing.T) {
	d, draft := newMesh(t, 4).Published, layout.Epoch(1)+"/.table-delta123"
	must(0, os.WriteFile(d.Path(draft), []byte("half"), 0o644))
	if must(0, d.Shrink(0, always)); d.Has(draft) || d.CheckTable(1) != nil {
		t.Fatal("the draft stays, or the table is lost")
	}
}

func TestAStatementProvesEveryEntry(t *testing.T) {
	m := newMesh(t, 1)
	m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}})
	m.Close(publishtest.Epoch{})
	var entries [][]byte
	for e := range mesh.Epoch(3) {
		data := must(m.Published.Table(e + 1)).Encode()
		entries = append(entries, must(proof.BuildEntry(must(verdict.OpenFile(bytes.NewReader(data), int64(len(data)))), 1)))
	}
	verify := func(p mesh.ProviderID, entries ...[]byte) ([]proof.Entry, error) {
		return proof.VerifyStatement(proof.BuildStatement(entries), p, 3, m.Last.Root())
	}
	if got := must(verify(1, entries...)); got[0].Provider.Share == 0 || got[1].Seen.Unseen == 0 {
		t.Fatalf("the entries are %+v", got)
	}
	refuses := func(what string, p mesh.ProviderID, entries ...[]byte) {
		if _, err := verify(p, entries...); err == nil {
			t.Fatalf("a statement with %s passes", what)
		}
	}
	refuses("another provider", 0, entries...)
	refuses("an epoch left out", 1, entries[1:]...)
	refuses("an epoch repeated", 1, entries[0], entries[0], entries[2])
	for i := range entries[1] {
		entries[1][i] ^= 1
		refuses("a changed bit", 1, entries...)
		entries[1][i] ^= 1
	}
	for _, query := range []string{"1?from=2&to=1", "1?from=0&to=18446744073709551615", "1?from=1&to=129", "x?from=1&to=1", "1"} {
		if w := request(m.Handler(), http.MethodGet, layout.Statements+"/"+query); w.Code != http.StatusBadRequest {
			t.Errorf("%s has the status %d", query, w.Code)
		}
	}
}
