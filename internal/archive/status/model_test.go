package status

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var histories = flag.Uint64("histories", 3, "random histories of an archive to check against the model")

// A model is an archive with real daemons, and the files whose originals were deleted once place had succeeded.
// At most one holder dies between two repairs, which both three copies and 2-of-4 must survive for ever.
type model struct {
	*packertest.World
	random *rand.Rand
	log    []string

	// dead has the providers that have lost everything, and failed the epochs for which the verdict has known that.
	dead   [providers]atomic.Bool
	failed [providers]uint32
	deaths int
	// unrepaired means that a holder has died since the last repair.
	unrepaired bool

	imported, confirmed []mesh.ItemID
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{World: packertest.New(t, providers), random: rand.New(rand.NewPCG(seed, 41))}
	m.How.Random = rand.NewPCG(seed, 42)
	m.How.Busy = time.Millisecond // an empty daemon that is falsely listed takes its disk to be missing, and stays busy
	m.How.Verdict = func() *health.Health { return archivetest.NewHealth(m.failed[:]...) }
	m.Intercept(func(p mesh.ProviderID, answer http.ResponseWriter, _ *http.Request) bool {
		if m.dead[p].Load() {
			answer.WriteHeader(http.StatusNotFound)
		}
		return m.dead[p].Load()
	})
	m.Check(place.SetCopies(m.Archive, 3))
	m.importInto("whole")
	m.importInto("coded")
	m.Check(names.SetFolderCode(t.Context(), m.Archive, m.DataPath("coded"), *packertest.Coded().Coding))
	m.Check(m.Close())
	m.place()
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(m.log, "; "))
		}
	})
	return m
}

func (m *model) note(format string, args ...any) { m.log = append(m.log, fmt.Sprintf(format, args...)) }

// importInto imports one new file by itself, so that no deleted original is marked.
func (m *model) importInto(folder string) mesh.ItemID {
	number := len(m.Paths)
	name, data := fmt.Sprintf("%s/%d/file", folder, number), stripetest.Bytes(uint64(number), 20_000+m.random.IntN(50_000))
	id := m.Write(name, data)
	m.Bytes[id], m.Paths[id], m.imported = data, m.DataPath(name), append(m.imported, id)
	_, err := files.ImportFolder(m.T.Context(), m.Archive, filepath.Dir(m.Paths[id]))
	m.Check(errors.Join(err, m.Close()))
	m.note("import %s", name)
	return id
}

// importWithFalseHolders has another key list holders that lack the new file.
func (m *model) importWithFalseHolders(folder string) {
	it := m.Item(m.importInto(folder))
	for _, p := range m.random.Perm(providers)[:3] {
		it.Holders = append(it.Holders, catalog.Holder{Provider: mesh.ProviderID(p)})
	}
	m.Check(errors.Join(m.Begin(), m.Commit(catalog.Draft{Items: catalog.Sorted(it)}), m.Close()))
	m.note("false holders %v", archive.HolderIDs(it))
}

// place deletes the originals if the command succeeds.
func (m *model) place() {
	got, err := m.Packer().Place(m.T.Context(), 3, packer.Request{})
	m.Check(errors.Join(err, m.Close()))
	if m.note("place: %v", got.Failed); got.Failed.Count == 0 {
		m.RemoveFiles()
		m.confirmed, m.imported = append(m.confirmed, m.imported...), nil
	}
}

// interruptPlace ends the command at one of its first looks at the clock.
func (m *model) interruptPlace() {
	ctx, cancel := context.WithCancel(m.T.Context())
	defer cancel()
	var left atomic.Int64
	left.Store(1 + m.random.Int64N(12))
	m.note("place for %d steps", left.Load())
	m.Now = func() time.Time {
		if left.Add(-1) == 0 {
			cancel()
		}
		return time.Now()
	}
	_, _ = m.Packer().Place(ctx, 3, packer.Request{})
	m.Now = time.Now
	m.Check(m.Close())
}

func (m *model) drop() {
	i := m.random.IntN(len(m.confirmed))
	_, err := names.Drop(m.T.Context(), m.Archive, m.Paths[m.confirmed[i]])
	m.Check(errors.Join(err, m.Close()))
	m.note("drop %s", m.Paths[m.confirmed[i]])
	m.confirmed = slices.Delete(m.confirmed, i, i+1)
}

// kill takes the provider that holds most. No verdict knows of that yet.
func (m *model) kill() {
	var busiest mesh.ProviderID
	var most uint64
	for _, p := range m.random.Perm(providers) {
		held, err := m.Version.Holdings(mesh.ProviderID(p), catalog.Eventually)
		if m.Check(err); !m.dead[p].Load() && held.Placements >= most {
			busiest, most = mesh.ProviderID(p), held.Placements
		}
	}
	m.dead[busiest].Store(true)
	m.deaths, m.unrepaired = m.deaths+1, true
	m.note("kill %d", busiest)
}

// showDeaths gives a verdict that has failed the dead for longer than a reboot takes, and far less than the long patience.
func (m *model) showDeaths() {
	for p := range m.failed {
		if m.dead[p].Load() {
			m.failed[p] = health.DefaultPatience
		}
	}
}

func (m *model) repair() {
	m.showDeaths()
	ctx, p, how := m.T.Context(), m.Packer(), m.How
	how.Coded = p.Codes.Coded
	_, errCopies := place.Repair(ctx, m.Archive, how.Verdict(), health.Policy{}, how)
	var rebuilder rebuild.Rebuilder
	found, errSurvey := rebuilder.Survey(m.Archive, how.Verdict())
	_, errShards := rebuilder.Round(ctx, m.Archive, found, how, nil)
	_, errPack := p.Pack(ctx, func(visit func(catalog.Item) error) error { return m.Version.Items(visit) })
	_, errTidy := repack.Tidy(ctx, m.Archive, p, how, nil)
	m.Check(errors.Join(errCopies, errSurvey, errShards, errPack, errTidy, m.Close()))
	m.unrepaired = false
	m.note("repair")
}

// unreadable returns the confirmed files that the disks of the living, listed holders do not give.
func (m *model) unreadable() (paths []string) {
	m.Check(m.Reload())
	isHeld := func(id mesh.ItemID) bool {
		return slices.ContainsFunc(m.Item(id).Holders, func(h catalog.Holder) bool {
			_, err := os.Stat(m.CopyPath(h.Provider, id))
			return err == nil && !m.dead[h.Provider].Load()
		})
	}
	stripes := m.Stripes()
	isLost := func(e stripe.Extent) bool {
		s := stripes[e.Stripe]
		return len(s.Shards)-len(slices.DeleteFunc(slices.Clone(s.Shards), isHeld)) < packertest.Code.K
	}
	for _, id := range m.confirmed {
		if !isHeld(id) && !slices.ContainsFunc(m.Layouts(id), func(l stripe.Layout) bool { return !slices.ContainsFunc(l, isLost) }) {
			paths = append(paths, m.Paths[id])
		}
	}
	return paths
}

func (m *model) readAll() {
	reader, err := transfer.NewReader(m.Archive, m.How.Fetcher, m.How.Verdict())
	m.Check(err)
	for _, id := range m.confirmed {
		if got, err := reader.Whole(m.T.Context(), id); err != nil || !bytes.Equal(got, m.Bytes[id]) {
			m.T.Fatalf("%s cannot be read: %v", m.Paths[id], err)
		}
	}
}

// status goes by a verdict that also has the daemons' statements of the copies that they lack.
func (m *model) status() *Status {
	h := m.How.Verdict()
	h.Unavailable = map[health.Placed]mesh.Epoch{}
	m.Check(m.Version.Items(func(it catalog.Item) error {
		for _, holder := range it.Holders {
			if _, err := os.Stat(m.CopyPath(holder.Provider, it.ID)); err != nil {
				h.Unavailable[health.Placed{Item: it.ID, Provider: holder.Provider}] = h.Epoch
			}
		}
		return nil
	}))
	policy, err := place.PolicyToJudge(m.Archive, health.Policy{})
	m.Check(err)
	s, err := Take(m.Archive, h.Judge(policy), "/", time.Now())
	m.Check(err)
	return s
}

func (m *model) step() {
	folder := []string{"whole", "coded"}[m.random.IntN(2)]
	switch n := m.random.IntN(10); {
	case n < 2:
		m.importInto(folder)
	case n < 3:
		m.importWithFalseHolders(folder)
	case n < 5:
		m.place()
	case n < 6:
		m.interruptPlace()
	case n < 7 && len(m.confirmed) > 2:
		m.drop()
	case !m.unrepaired && m.deaths < providers/2:
		m.kill()
	default:
		m.repair()
	}
}

func TestWhatPlaceHasConfirmedStaysReadableAndTheStatusSaysWhenItIsNot(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range 24 {
				if m.step(); len(m.unreadable()) > 0 {
					t.Fatalf("%q cannot be read", m.unreadable())
				}
			}
			m.place()
			m.readAll()
			archivetest.FoundMesh(t, m.Archive)
			for m.deaths < providers {
				m.kill()
				m.showDeaths()
				if lost, s := m.unreadable(), m.status(); len(lost) > 0 && !strings.Contains(s.kinds(), "unreadable") {
					t.Fatalf("%q cannot be read, and the status has %+v", lost, s.Items)
				}
			}
		})
	}
}
