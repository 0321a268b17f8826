package rebuild

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stripesPerChange bounds the time for which releasing holds the folder.
const stripesPerChange = 2000

// signing takes the folder, and calls edit with a judge of the newest version by the newest verdict. It signs the items that edit returns.
func (r *round) signing(edit func(*health.Stripes) ([]catalog.Item, error), then func() error) error {
	do := func() error {
		stripes, err := r.judge(r.archive, r.how.Verdict())
		if err != nil {
			return err
		}
		items, err := edit(stripes)
		if err != nil || r.how.DryRun {
			return err
		}
		if len(items) > 0 {
			if err := r.archive.Commit(catalog.Draft{Items: catalog.Sorted(items...)}); err != nil {
				return err
			}
		}
		return then()
	}
	if r.how.DryRun {
		return do()
	}
	return place.Signing(r.archive, do)
}

// tidy releases the copies that some stripes can spare.
func (r *round) tidy(ids []stripe.ID) error {
	if len(ids) == 0 {
		return nil
	}
	before, err := r.judge(r.archive, r.how.Verdict())
	if err != nil {
		return err
	}
	for some := range slices.Chunk(ids, stripesPerChange) {
		if spared, _, err := before.Spare(some); err != nil {
			return err
		} else if len(spared) == 0 { // so that the folder is not taken while they wait for audits
			continue
		}
		var released int
		err := r.signing(func(stripes *health.Stripes) (items []catalog.Item, err error) {
			if r.how.DryRun || r.archive.May(mesh.MayRelease) {
				items, released, err = stripes.Spare(some)
			}
			return items, err
		}, func() error { return nil })
		if err != nil {
			return err
		}
		r.report.Released += uint64(released)
	}
	return nil
}

func (r *round) signAndTell() error {
	before := r.archive.Store.Head()
	err := r.sign()
	if err == nil && r.how.Listed != nil && r.archive.Store.Head() != before {
		r.how.Listed()
	}
	return err
}

// sign lists the shards that the jobs have uploaded so far, and has auditors forget the losses of those that are whole again.
func (r *round) sign() error {
	defer r.free(r.done)
	done := slices.DeleteFunc(slices.Clone(r.done), func(j *job) bool { return len(j.made)+len(j.whole) == 0 })
	if r.done, r.signed = nil, r.archive.Now(); len(done) == 0 {
		return nil
	}
	var restored []archive.Restored
	listed := map[*job][]plan.ShardCopy{}
	err := r.signing(func(stripes *health.Stripes) (items []catalog.Item, err error) {
		stays, err := place.Staying(r.archive)
		if err != nil {
			return nil, err
		}
		for _, j := range done {
			now, err := stripes.Get(j.ID)
			if err != nil {
				return nil, err
			} else if now == nil { // it was repacked meanwhile
				continue
			}
			for _, c := range j.made {
				if j.isListed(c.Shard, c.Provider) {
					listed[j] = append(listed[j], c)
				} else if stays(c.Provider) && j.mayList(stripes, now, c) {
					it := &now.Items[c.Shard]
					it.Holders, now.Shards[c.Shard] = append(it.Holders, catalog.Holder{Provider: c.Provider}), append(now.Shards[c.Shard], plan.Copy{Provider: c.Provider})
					items, listed[j] = append(items, *it), append(listed[j], c)
				}
			}
			if len(listed[j]) < len(j.made) && now.Missing() != nil && j.err == nil {
				r.report.Failed.Add(archive.Problem{What: "stripe " + j.ID.String(), Why: "its new holders have left or moved meanwhile; run the command again"})
			}
			for _, c := range j.whole {
				it := now.Items[c.Shard]
				if _, holds := it.Holder(c.Provider); holds && stripes.Judge.Health.Lost[health.Placed{Item: it.ID, Provider: c.Provider}] {
					restored = append(restored, archive.Restored{Item: it.ID, Holders: []mesh.ProviderID{c.Provider}})
				}
			}
		}
		return items, nil
	}, func() error {
		if !r.archive.May(mesh.MayRelease) {
			restored = nil
		}
		return r.archive.ClearLosses(restored)
	})
	if err != nil {
		return err
	}
	r.report.Stripes, r.report.Restored = r.report.Stripes+len(listed), r.report.Restored+uint64(len(restored))
	for _, j := range done {
		for _, c := range listed[j] {
			r.report.Copies.Add(j.copyOf(c))
			r.report.Bytes += j.ID.ShardSize()
		}
	}
	return nil
}

// mayList reports whether a stripe, as it is now, still lacks an uploaded shard, and has no other in the uploader's home.
func (j *job) mayList(stripes *health.Stripes, now *health.Stripe, c plan.ShardCopy) bool {
	it := now.Items[c.Shard]
	_, holds := it.Holder(c.Provider)
	sameProvider := stripes.Version.Providers()[c.Provider].Key == j.provider(c.Provider).Key // the change that added it may have lost a race
	if holds || !sameProvider || it.Size == 0 || len(it.Holders) == catalog.MaxHolders || slices.ContainsFunc(now.Shards[c.Shard], plan.Copy.Present) {
		return false
	}
	for i, copies := range now.Shards {
		if i != c.Shard && stripes.Homes.Shares(c.Provider, plan.Holders(copies, func(plan.Copy) bool { return true })) {
			return false
		}
	}
	return true
}
