//go:build e2e

package bench

import (
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var (
	monthProviders = flag.Int("providers", 2000, "in TestLongHistory")
	monthEpochs    = flag.Int("epochs", 20, "in TestLongHistory")
	shrinkFrom     = flag.Int64("shrink-from", publish.LargeTable, "`bytes` of the smallest table that TestLongHistory stores as a delta")
)

// TestLongHistory stores many made-up tables as an auditor does, and reads pay and proofs from them.
func TestLongHistory(t *testing.T) {
	d, test, epochs := newDesk(t), meshtest.New(300), mesh.Epoch(*monthEpochs)
	test.Genesis.Schedule = mesh.NewSchedule(time.Now().Add(-time.Duration(epochs)*time.Hour-time.Minute), time.Hour)
	m := publishtest.New(t, catalogtest.Found(t, test, catalogtest.Providers(1), nil))
	maker, roster := newTableMaker(d.rand, m.Genesis, *monthProviders), m.Genesis.Charter.Roster
	var shrinking time.Duration
	for range epochs {
		table := maker.next()
		must(0, m.Published.Stage(table))
		must(0, m.Published.Publish(publishtest.Certify(table.Header, roster, roster.Quorum())))
		began := time.Now()
		must(0, m.Published.Shrink(*shrinkFrom, func() bool { return true }))
		shrinking += time.Since(began)
	}
	const cycle = 64
	counted := min(epochs, cycle)
	stored := storedBytes(m.Root, counted) / float64(counted)
	row("a whole table", "%.1f MB", float64(must(os.Stat(m.Published.Path(layout.Table(epochs)))).Size())/1e6)
	row(fmt.Sprintf("the first %d tables as stored; 90 days of such", counted), "%.1f MB each; %.1f GB", stored/1e6, stored*90*24/1e9)
	row("shrinking, for each epoch", "%v", rounded(shrinking/time.Duration(epochs)))
	repeat("checking the first table", 3, func() cost {
		began := time.Now()
		must(0, m.Published.CheckTable(1))
		return cost{wall: time.Since(began)}
	})
	repeat("a provider's proof in any epoch", 2000, func() cost {
		e, q := 1+mesh.Epoch(d.rand.IntN(int(counted))), proof.Question{Kind: proof.Provider, Provider: mesh.ProviderID(d.rand.IntN(*monthProviders))}
		began := time.Now()
		data := must(m.Published.Prove(nil, e, q, m.Store))
		took := time.Since(began)
		d.expect(must(proof.Verifier{Header: &must(m.Published.Head(e)).Header}.Verify(q, data)).Provider.ID == q.Provider, "the proof of %v is wrong", q)
		return cost{wall: took}
	})
	volunteer := maker.rows[d.rand.IntN(*monthProviders)]
	d.compareRewards(m, volunteer.Name, volunteer.Payee)
}

func storedBytes(root string, epochs mesh.Epoch) (total float64) {
	for e := range epochs {
		must(0, filepath.Walk(filepath.Join(root, layout.Epoch(e+1)), func(_ string, info fs.FileInfo, err error) error {
			total += float64(info.Size())
			return err
		}))
	}
	return total
}

// countingWriter counts the bodies of answers.
type countingWriter struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.sent.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func (w countingWriter) ReadFrom(r io.Reader) (int64, error) {
	n, err := io.Copy(w.ResponseWriter, r)
	w.sent.Add(n)
	return n, err
}

func (d *desk) compareRewards(m *publishtest.Mesh, name, payee string) {
	var sent atomic.Int64
	published := m.Handler()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { published.ServeHTTP(countingWriter{w, &sent}, r) }))
	defer server.Close()
	must(0, os.WriteFile(d.path("genesis.json"), m.Genesis.Encode(), 0o600))
	d.env = append(d.env, "AUDITMESH_SERVER="+server.URL, "AUDITMESH_ONLY=true")
	type payment struct {
		Payee  string
		Amount int64 `json:",string"`
	}
	amount := func(flags ...any) int64 {
		var out struct{ Payments []payment }
		last := m.Published.Latest().Epoch
		d.run(&out, append([]any{"rewards", "--budget", 1_000_000_000_007, "--from", 1, "--to", last}, flags...)...).
			print(strings.TrimSpace(fmt.Sprintln(append([]any{"rewards for", last, "epochs"}, flags...)...)))
		row("", "%.2f MB", float64(sent.Swap(0))/1e6)
		return out.Payments[slices.IndexFunc(out.Payments, func(p payment) bool { return p.Payee == payee })].Amount
	}
	own, ofAll := amount("--provider", name), amount()
	d.expect(ofAll == own || ofAll == own+1, "the provider's own figure is %d, and the full split pays it %d", own, ofAll)
}
