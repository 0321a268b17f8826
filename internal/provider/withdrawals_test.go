package provider

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

func fakeShard(seed byte) []byte {
	data := randomBytes(seed, stripe.HeaderSize+stripe.CellSize)
	copy(data, "\x01amshard")
	return data
}

// show gives the daemon a verdict that places some items. Any takedown in it names none of the daemon's.
func (d *daemon) show(adopted, audited uint64, takedown bool, placed ...[]byte) {
	var draft catalog.Draft
	if takedown {
		withdrawal.Put(&draft, 0, withdrawal.Notice{Time: time.Now().Add(time.Hour), Reason: "why", Items: []mesh.ItemID{{1}}})
	}
	records, here := catalog.RecordList{}, map[mesh.ItemID]bool{}
	for key, value := range draft.Records {
		records.Add(key, value)
	}
	for _, data := range placed {
		here[content.ID(data)] = true
	}
	check(d.t, d.FollowWithdrawals(d.t.Context(), withdrawn.Verdict{
		Adopted: adopted, InForce: audited, Audited: audited, Now: time.Now().Add(time.Minute), Records: records,
		Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) { return here, nil },
	}))
}

// An archive that has started again cannot name the shards of the stripes that the old one had retired.
func TestATakedownClosesTheShardsThatOnlyAnEarlierMeshHasPlaced(t *testing.T) {
	notes, retired, kept, plain := t.TempDir(), fakeShard(1), fakeShard(2), randomBytes(3, stripe.HeaderSize+stripe.CellSize)
	old := start(t, func(c *Config) { c.Notes = notes })
	for _, data := range [][]byte{retired, kept, plain} {
		old.add(data)
	}
	old.show(20, 20, false, retired, kept, plain)
	old.show(30, 30, false, kept, plain)

	genesis := *old.Genesis
	genesis.Name = "again"
	again := func(c *Config) { c.Notes, c.Store, c.Authority = notes, old.folder, NewAuthority(&genesis) }
	d := start(t, again)
	want := func(when string, ofRetired bool) {
		t.Helper()
		if a, b, c := d.serves(retired), d.serves(kept), d.serves(plain); (a == mesh.Pass) != ofRetired || b != mesh.Pass || c != mesh.Pass {
			t.Errorf("%s, the retired shard gives %v, the placed one %v, and a file %v", when, a, b, c)
		}
	}
	d.show(3, 2, false, kept)
	want("with no takedown", true)
	d = start(t, again)
	d.show(4, 2, true, kept)
	want("while an audited catalog may place it", true)
	d.show(4, 3, true, kept)
	want("after the takedown", false)
	d.show(5, 4, true, kept, retired)
	want("once it is placed", true)
}

func TestNoJobReadsAShardThatATakedownHasClosed(t *testing.T) {
	d := start(t, nil)
	item := d.add(fakeShard(1))
	check(t, d.countWords(item))
	d.show(4, 2, true)
	wantError(t, d.countWords(item), "withdrawn")
}
