package repack_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A life is a world in which items go and return. Each file is deleted as soon as place has succeeded.
type life struct {
	*world
	random *rand.Rand
	// gone has the dropped items, and withdrawn those of them whose bytes must leave the shards.
	gone      map[mesh.ItemID][]byte
	withdrawn map[mesh.ItemID]bool
	twins     map[mesh.ItemID][]string
	deposits  int
}

func (l *life) oneOf(items map[mesh.ItemID][]byte) mesh.ItemID {
	ids := slices.SortedFunc(maps.Keys(items), catalog.CompareIDs)
	return ids[l.random.IntN(len(ids))]
}

// deposit imports some bytes from a new folder, and places them.
func (l *life) deposit(data []byte) {
	l.deposits++
	folder := fmt.Sprint("deposit", l.deposits)
	id, path := l.Write(folder+"/file", data), l.DataPath(folder+"/file")
	_, err := files.Import(l.T.Context(), l.Archive, l.DataPath(folder), files.Importing{BringBack: true})
	l.Check(errors.Join(err, l.Close()))
	l.Place(packer.Request{})
	l.Check(os.Remove(path))
	if l.Bytes[id] != nil {
		l.twins[id] = append(l.twins[id], l.Paths[id])
	}
	l.Bytes[id], l.Paths[id] = data, path
	delete(l.gone, id)
	delete(l.withdrawn, id)
}

// withdraw drops an item's newest path, or takes the item down. With now it runs 'drop --now' to its end.
func (l *life) withdraw(id mesh.ItemID, byID, now bool) {
	if twins := l.twins[id]; len(twins) > 0 && !byID {
		_, err := names.Drop(l.T.Context(), l.Archive, l.Paths[id])
		l.Check(errors.Join(err, l.Close()))
		l.Paths[id], l.twins[id] = twins[0], twins[1:]
		return
	}
	l.gone[id], l.withdrawn[id], l.twins[id] = l.drop(byID, id)[0], byID || now, nil
	if !now {
		return
	}
	did, err := repack.Purge(l.T.Context(), l.Archive, l.Packer(), l.How, map[mesh.ItemID]bool{id: true})
	if l.Check(errors.Join(err, l.Close())); did.Left > did.Waiting {
		l.T.Errorf("the purge fell short: %+v", did)
	} else if did.Left == 0 {
		l.WantInNoShard(l.gone[id])
	}
}

// tidyInTheDark tidies while some providers have failed for a while.
func (l *life) tidyInTheDark() {
	var dark []mesh.ProviderID
	for _, p := range l.random.Perm(len(l.Hosts))[:1+l.random.IntN(3)] {
		dark = append(dark, mesh.ProviderID(p))
	}
	l.kill([]uint32{0, 5, 100}[l.random.IntN(3)], dark...)
	_, err := l.tryTidy(l.T.Context())
	l.Check(err)
	l.SetDown(false, dark...)
	l.How.Verdict = l.verdict
}

func TestNoHistoryOfReturnsAndTwinsLosesAnItemOrKeepsWithdrawnBytes(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &life{
				world: newWorld(t), random: rand.New(rand.NewPCG(seed, 13)),
				gone: map[mesh.ItemID][]byte{}, withdrawn: map[mesh.ItemID]bool{}, twins: map[mesh.ItemID][]string{},
			}
			l.convert(packertest.Sizes(l.random)...)
			l.RemoveFiles()
			for range 24 {
				switch act := l.random.IntN(10); {
				case act <= 2 && len(l.Bytes) > 1:
					l.withdraw(l.oneOf(l.Bytes), l.random.IntN(2) == 0, l.random.IntN(2) == 0)
				case act <= 4 && len(l.gone) > 0:
					l.deposit(l.gone[l.oneOf(l.gone)])
				case act == 5:
					l.deposit(l.Bytes[l.oneOf(l.Bytes)])
				case act == 6:
					l.audit()
					l.tidyInTheDark()
				default:
					l.audit()
					l.CrashAt(1+l.random.IntN(80), func(ctx context.Context) { _, _ = l.tryTidy(ctx) })
				}
				l.wantReadable()
			}
			l.settle()
			l.WantCoded(0)
			for id, data := range l.gone {
				if l.withdrawn[id] {
					l.WantInNoShard(data)
				}
			}
		})
	}
}
