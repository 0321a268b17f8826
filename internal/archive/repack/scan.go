package repack

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// each visits by rising ID every item that some layout speaks of, whether it is listed or not. Unless only is nil,
// it passes over those that lie in none of some stripes.
func (s *survey) each(only map[stripe.ID]bool, visit func(coded) error) error {
	if only == nil {
		return s.eachWithPrefix(nil, visit)
	}
	prefixes, err := s.prefixesIn(only)
	for i := 0; i < len(prefixes) && err == nil; i++ {
		err = s.eachWithPrefix([]byte(prefixes[i]), visit)
	}
	return err
}

// prefixesIn returns in order the prefixes of the items that layouts put in some stripes. Nothing leads from a stripe
// to its items but a scan of all layouts. So it scans the parts side by side, and only for stripes that it has not looked for.
func (s *survey) prefixesIn(stripes map[stripe.ID]bool) (prefixes []string, err error) {
	sought := map[stripe.ID]bool{}
	for id := range stripes {
		if _, known := s.itemsIn[id]; !known {
			sought[id] = true
		}
	}
	var found [catalog.Parts][]record
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for part := 0; part < catalog.Parts && len(sought) > 0; part++ {
		scans.Go(func() (err error) {
			for first := part * 256 / catalog.Parts; first < (part+1)*256/catalog.Parts && err == nil; first++ {
				err = stripe.EachExtentOf(s.version, []byte{byte(first)}, func(key catalog.RecordKey, e stripe.Extent) error {
					if sought[e.Stripe] {
						found[part] = append(found[part], record{key, e})
					}
					return nil
				})
			}
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	itemsIn := map[stripe.ID][]string{}
	for _, r := range slices.Concat(found[:]...) {
		itemsIn[r.Stripe] = append(itemsIn[r.Stripe], string(stripe.ItemPrefix(r.key)))
	}
	for id := range stripes {
		if !sought[id] {
			itemsIn[id] = s.itemsIn[id]
		} else if s.partial { // any other survey may be asked about all stripes in turn
			s.itemsIn[id] = itemsIn[id]
		}
		prefixes = append(prefixes, itemsIn[id]...)
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes), nil
}

// eachWithPrefix is each for the items whose IDs begin with some bytes.
func (s *survey) eachWithPrefix(start []byte, visit func(coded) error) error {
	var prefix []byte
	var records []record
	flush := func() error {
		if records == nil {
			return nil
		}
		// Made-up IDs can share the prefix with a true one. The records go with the first visit.
		err := s.eachLaidOut(prefix, func(it catalog.Item, layouts []stripe.Layout) error {
			c := coded{prefix, records, it, layouts}
			records = nil
			return visit(c)
		})
		if err != nil || records == nil {
			return err
		}
		return visit(coded{prefix: prefix, records: records})
	}
	err := stripe.EachExtentOf(s.version, start, func(key catalog.RecordKey, e stripe.Extent) error {
		if next := stripe.ItemPrefix(key); !bytes.Equal(next, prefix) {
			if err := flush(); err != nil {
				return err
			}
			prefix, records = next, nil
		}
		records = append(records, record{key, e})
		return nil
	})
	if err != nil {
		return err
	}
	return flush()
}

// eachLaidOut is eachListed for the survey's version. It gives only the layouts whose stripes are all listed.
func (s *survey) eachLaidOut(prefix []byte, visit func(catalog.Item, []stripe.Layout) error) error {
	return eachListed(s.version, prefix, func(it catalog.Item, layouts []stripe.Layout) (err error) {
		unlisted := func(e stripe.Extent) bool {
			u, errUse := s.useOf(e.Stripe)
			err = cmp.Or(err, errUse)
			return u == nil
		}
		if layouts = slices.DeleteFunc(layouts, func(l stripe.Layout) bool { return slices.ContainsFunc(l, unlisted) }); err != nil {
			return err
		}
		return visit(it, layouts)
	})
}

// eachListed visits the items whose IDs have a prefix, and that have layouts.
func eachListed(v *catalog.Version, prefix []byte, visit func(catalog.Item, []stripe.Layout) error) error {
	return v.ItemsWithPrefix(prefix, func(it catalog.Item) error {
		layouts, err := stripe.Layouts(v, it.ID, it.Size)
		if len(layouts) == 0 || err != nil {
			return err
		}
		it.Holders = slices.Clone(it.Holders)
		return visit(it, layouts)
	})
}
