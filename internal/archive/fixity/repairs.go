package fixity

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Repairs counts the copies of an item, and of the shards of its stripes, that were made to replace others.
// The catalog does not say why a copy was made, so a move counts too.
type Repairs struct {
	Count int `json:"repairs"`
	// LastChange is the change that listed the last of them.
	LastChange uint64 `json:"last_repair_change,omitempty"`
}

func (r *Repairs) add(other Repairs) {
	r.Count, r.LastChange = r.Count+other.Count, max(r.LastChange, other.LastChange)
}

// A trail follows the holders of one item or shard through the chain of changes.
type trail struct {
	holders []mesh.ProviderID
	// made counts the copies that have been listed. The first so many are the wanted ones, and no repairs.
	made, wanted int
	Repairs
}

func (t *trail) follow(seq uint64, it catalog.Item) {
	now := archive.HolderIDs(it)
	if t.made == 0 { // an inventory may list any number
		t.wanted = max(t.wanted, len(now))
	}
	for _, p := range now {
		if slices.Contains(t.holders, p) {
			continue
		}
		if t.made++; t.made > t.wanted {
			t.add(Repairs{1, seq})
		}
	}
	t.holders = now
}

// countRepairs reads every change once.
func (s *survey) countRepairs(ctx context.Context, stored map[mesh.ItemID]Storage) (map[mesh.ItemID]Repairs, error) {
	policy := s.storage.Judge.Policy
	policy.Coding = nil // the copies from before a conversion were wanted then
	trails := map[mesh.ItemID]*trail{}
	for id, storage := range stored {
		if len(storage.Copies) > 0 {
			trails[id] = &trail{wanted: policy.Wanted(catalog.Item{ID: id})}
		}
	}
	for _, state := range s.stripes {
		for _, shard := range state.record.Shards {
			trails[shard] = &trail{wanted: 1}
		}
	}
	store := s.archive.Store
	for seq := uint64(1); seq <= s.archive.Version.Ref().Seq; seq++ {
		err := store.Replay(seq, catalog.Visitor{}, func(it catalog.Item, dropped bool) {
			if t := trails[it.ID]; t != nil && !dropped { // an item that is listed again with its holders has had no repair
				t.follow(seq, it)
			}
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	all := map[mesh.ItemID]Repairs{}
	for id, storage := range stored {
		var sum Repairs
		if len(storage.Copies) > 0 {
			sum = trails[id].Repairs
		}
		for _, stripe := range storage.Stripes {
			for _, shard := range s.stripes[stripe].record.Shards {
				sum.add(trails[shard].Repairs)
			}
		}
		all[id] = sum
	}
	return all, nil
}
