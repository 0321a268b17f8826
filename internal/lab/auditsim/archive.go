package auditsim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

const (
	providerCount = 6
	itemsEach     = 20
	// changes follow the genesis in each archive, and each can seat one newcomer.
	changes = 3
	// variants is how many archives there are for each size of roster.
	variants = 24
)

var (
	rosterSizes  = []int{4, 4, 4, 5, 5, 6, 7, 7, 7, 8, 10, 13}
	epochLengths = []time.Duration{50 * time.Second, 50 * time.Second, time.Minute, time.Minute, 100 * time.Second}
)

// Archives builds the catalogs that runs share, since that takes a disk. It is
// safe for concurrent use.
type Archives struct {
	// Dir is a folder to build them in.
	Dir   string
	built sync.Map
}

// archive is a genesis and the changes that may be adopted after it, in order.
type archive struct {
	*catalogtest.Mesh
	versions []*catalog.Version // from the genesis's
	items    []catalog.Item
	story    string
}

func (a *Archives) pick(r *rand.Rand, options Options) (*archive, error) {
	n, variant := cmp.Or(options.Auditors, rosterSizes[r.IntN(len(rosterSizes))]), r.IntN(variants)
	scale := 1
	if options.Lines {
		scale = lineScale
	}
	name := fmt.Sprint(n, "-", variant, "-", scale)
	once, _ := a.built.LoadOrStore(name, sync.OnceValues(func() (*archive, error) {
		return buildArchive(filepath.Join(a.Dir, name), n, scale, rand.New(rand.NewPCG(uint64(n), uint64(variant))))
	}))
	return once.(func() (*archive, error))()
}

// buildArchive multiplies the number of runs by scale.
func buildArchive(dir string, n, scale int, r *rand.Rand) (*archive, error) {
	keys := meshtest.New(n)
	keys.Genesis.Schedule = mesh.NewSchedule(time.Unix(1_800_000_000, 0), epochLengths[r.IntN(len(epochLengths))])
	keys.Genesis.Charter.Params.MinRuns = uint64(scale * n * (1 + r.IntN(3)))
	a := &archive{items: catalogtest.Items(providerCount*itemsEach, providerCount, 1)}
	var err error
	if a.Mesh, err = catalogtest.Build(dir, keys, catalogtest.Providers(providerCount), slices.Values(a.items)); err != nil {
		return nil, err
	}
	a.versions = []*catalog.Version{a.Version}
	moved := 0
	for k := range changes {
		charter := *a.versions[k].Charter()
		draft := catalog.Draft{Charter: &charter}
		switch r.IntN(4) {
		case 0:
			newcomer, _ := meshtest.Auditor(mesh.AuditorID(n + k))
			if charter.Roster = append(slices.Clone(charter.Roster), newcomer); r.IntN(2) == 0 {
				charter.Roster = charter.Roster[1:]
			}
			a.story += fmt.Sprintf("a roster of %d with auditor %d; ", len(charter.Roster), newcomer.ID)
		case 1:
			charter.Params.MinRuns = uint64(scale * n * (1 + r.IntN(4)))
			a.story += fmt.Sprintf("min_runs %d; ", charter.Params.MinRuns)
		default:
			draft.Items = slices.Values(a.move(mesh.ProviderID(moved)))
			a.story += fmt.Sprintf("most copies of provider %d move; ", moved)
			moved++
		}
		version, err := a.Store.Commit(a.Archive, draft)
		if err != nil {
			return nil, err
		}
		a.versions = append(a.versions, version)
	}
	return a, nil
}

// move returns nine in ten of a provider's items, held by the last provider instead.
func (a *archive) move(from mesh.ProviderID) (moved []catalog.Item) {
	for i, item := range a.items {
		if item.Holders[0].Provider == from && i/providerCount%10 != 0 {
			item.Holders = []catalog.Holder{{Provider: providerCount - 1}}
			moved = append(moved, item)
		}
	}
	return moved
}

func (a *archive) version(seq uint64) *catalog.Version { return a.versions[seq-a.Genesis.Catalog.Seq] }
