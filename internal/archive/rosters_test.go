package archive_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func listItem(f *archivetest.Fixture, n uint64) {
	check(f.T, f.Begin())
	check(f.T, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{1, byte(n)}, Size: 1})}))
}

// A roster may come back, and a charter may leave the roster as it is.
func TestRosterSpansFollowTheChainAndDoNotReadItAgain(t *testing.T) {
	t.Parallel()
	f, random := archivetest.NewFixture(t, 0), rand.New(rand.NewPCG(1, 2))
	want := []archive.RosterSpan{{First: 1, Last: 1}}
	for seq := uint64(2); seq < 90; seq++ {
		before, charter := f.Version.Charter().Roster, *f.Version.Charter()
		charter.Roster = slices.Clone(before)
		switch random.IntN(6) {
		case 0:
			charter.Roster[0].URL = fmt.Sprintf("http://seat-%d.invalid", random.IntN(2))
			fallthrough
		case 1:
			charter.Clients = []mesh.Client{{Name: fmt.Sprint("client", seq)}}
			charter.Clients[0].Key = f.Secret.Public().Sign
			check(t, f.Begin())
			check(t, f.Sign(catalog.Draft{Charter: &charter}))
		default:
			listItem(f, seq)
		}
		if !slices.Equal(before, charter.Roster) {
			want = slices.Insert(want, 0, archive.RosterSpan{First: seq})
		}
		want[0].Last = seq
		if got := must(f.RosterSpans()); !slices.Equal(got, want) {
			t.Fatalf("after change %d: got %v, want %v", seq, got, want)
		}
	}
	for seq := want[len(want)-2].First; seq < 30; seq++ {
		check(t, os.Remove(must(f.Store.ChangeFile(seq))))
	}
	if got, err := f.RosterSpans(); err != nil || !slices.Equal(got, want) {
		t.Errorf("without the early changes: %v, %v", got, err)
	}
}

func TestTheCharterIsFoundWithoutReadingTheChangesSince(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	for n := range uint64(5) {
		listItem(f, n)
	}
	check(t, os.Remove(must(f.Store.ChangeFile(3))))
	for _, seq := range []uint64{4, f.Store.Head().Seq} {
		if _, since, err := f.Store.Charter(seq); err != nil || since != 1 {
			t.Errorf("the charter after change %d: %d, %v", seq, since, err)
		}
	}
}
