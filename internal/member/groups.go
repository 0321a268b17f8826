package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
)

// Grants and pointers come from auditors, and indexes from providers, which may hang. So an index is opened only
// for a path in its group, beside the group's others, and apart from the request that needs it.
const (
	openedAtOnce = 64
	openingLimit = 2 * time.Minute
)

// grants are what one verdict gives a member.
type grants struct {
	verdict *client.Verdict
	groups  []*granted
	// takedowns means that the archive has withdrawn something.
	takedowns bool
}

// granted is one of the member's groups.
type granted struct {
	keys group.Keys

	mu       sync.Mutex
	pointers []*pointer
}

// A pointer leads to one folder.
type pointer struct {
	id      catalog.RecordID
	indexes []client.ItemID
	latest  *opened // nil until a request needs it
}

// An opened is one try at a folder's index. The fields after done are set once that is closed.
type opened struct {
	began time.Time // of the first try by its verdict
	done  chan struct{}
	ended time.Time
	index group.Index // zero if the folder has none that is placed
	err   error
	// behind is nil unless the folder has had a newer import.
	behind error
	warned sync.Once
}

func (o *opened) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// grantsBy returns what a verdict gives the member. Callers share one search.
func (r *Reader) grantsBy(ctx context.Context, v *client.Verdict) (*grants, error) {
	if known, ok := r.verdicts.Get(v.Root); ok {
		return known, nil
	}
	if err := r.granting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.granting.Release(1)
	if known, ok := r.verdicts.Get(v.Root); ok {
		return known, nil
	}
	found, err := r.findGrants(ctx, v)
	if err == nil {
		r.verdicts.Add(v.Root, found)
	}
	return found, err
}

func (r *Reader) findGrants(ctx context.Context, v *client.Verdict) (*grants, error) {
	found := &grants{verdict: v}
	if has, err := v.HasRecords(ctx); !has {
		return found, err
	}
	groups, err := group.Granted(v.Records(ctx), r.key)
	if err != nil {
		return nil, err
	}
	if _, found.takedowns, err = withdrawal.Get(v.Records(ctx), 1); err != nil {
		return nil, err
	}
	for _, keys := range groups {
		g := &granted{keys: keys}
		err := group.Pointers.EachWithPrefix(v.Records(ctx), keys.ID[:], func(id catalog.RecordID, indexes []client.ItemID) error {
			g.pointers = append(g.pointers, &pointer{id: id, indexes: indexes})
			return nil
		})
		if err != nil {
			return nil, err
		}
		found.groups = append(found.groups, g)
	}
	return found, nil
}

// open adds a group's folders to all. Once the folder of a path is open, it waits only briefly for the others.
func (r *Reader) open(ctx context.Context, all *folders, g *granted, path string) error {
	tries := r.tries(ctx, all.verdict, g)
	done := func() []*opened {
		return slices.DeleteFunc(slices.Clone(tries), func(o *opened) bool { return !o.isDone() })
	}
	for _, o := range tries {
		for !o.isDone() {
			if known := (folders{unread: map[string]error{}}); time.Since(o.began) >= r.patience {
				if known.add(g.keys.Name, done(), r.ByEdition); known.find(path) != nil {
					all.all = append(all.all, known.all...)
					return nil
				}
			}
			select {
			case <-o.done:
			case <-time.After(r.patience / 4):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	all.add(g.keys.Name, tries, r.ByEdition)
	return nil
}

// tries returns the latest try at each of a group's folders. It begins those that are due.
func (r *Reader) tries(ctx context.Context, v *client.Verdict, g *granted) (all []*opened) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pointers {
		if o := p.latest; o == nil || o.isDone() && o.err != nil && time.Since(o.ended) >= r.patience {
			o = &opened{done: make(chan struct{}), began: time.Now()}
			if p.latest != nil { // the group's other folders have waited for this one once
				o.began = p.latest.began
			}
			p.latest = o
			go r.try(context.WithoutCancel(ctx), v, g.keys, p, o)
		}
		all = append(all, p.latest)
	}
	return all
}

func (r *Reader) try(ctx context.Context, v *client.Verdict, keys group.Keys, p *pointer, o *opened) {
	defer close(o.done)
	ctx, cancel := context.WithTimeout(ctx, openingLimit)
	defer cancel()
	if o.err = r.opening.Acquire(ctx, 1); o.err == nil {
		o.err = r.openNewest(ctx, v, keys, p, o)
		r.opening.Release(1)
	}
	o.ended = time.Now()
}

// openNewest gives o the first of a pointer's indexes that the group has made and that has been placed.
//
// An index with no holders may not have been placed yet, and the one before is then the right one.
// But if this machine has read it, it has been lost, and the one before would pass for its correction.
func (r *Reader) openNewest(ctx context.Context, v *client.Verdict, keys group.Keys, p *pointer, o *opened) error {
	seen, passedOver := r.seen.get(p.id), ""
	for _, id := range p.indexes {
		x, placed, err := r.index(ctx, v, keys, id)
		switch {
		case errors.Is(err, group.ErrForeignIndex):
			passedOver = "a newer one was not made with the group's keys"
			continue
		case err != nil:
			return err
		case !placed && id == seen.Item && v.Epoch >= seen.Epoch:
			return fmt.Errorf("its import number %d, which this machine has read, has lost its holders; tell the archive", seen.Number)
		case !placed:
			passedOver = "no provider holds the names of a newer one"
			continue
		}
		name := keys.Name + "/" + x.Name()
		if o.index = x; x.Number < seen.Number && v.Epoch >= seen.Epoch {
			o.behind = fmt.Errorf("%q has gone back to its import number %d, though this machine has read number %d", name, x.Number, seen.Number)
		} else if passedOver != "" {
			o.behind = fmt.Errorf("%q is as of its import number %d, since %s", name, x.Number, passedOver)
		}
		r.seen.note(p.id, seenIndex{Item: id, Number: x.Number, Epoch: v.Epoch})
		return nil
	}
	return nil
}

// index opens an index, and reports whether it and its newest pack have been placed.
func (r *Reader) index(ctx context.Context, v *client.Verdict, keys group.Keys, id client.ItemID) (x group.Index, placed bool, err error) {
	item, known := r.indexes.Get(id)
	if !known {
		if placed, err := isPlaced(ctx, v, id); !placed {
			return x, false, err
		}
		var data bytes.Buffer
		if _, err := r.client.GetRange(ctx, id, 0, group.MaxIndexBytes, &data); err != nil {
			return x, false, err
		}
		item = data.Bytes()
	}
	if x, err = keys.Open(item); err != nil {
		return x, false, err
	}
	if r.indexes.Add(id, item); len(x.Packs) == 0 {
		return x, true, nil
	}
	placed, err = isPlaced(ctx, v, x.Packs[len(x.Packs)-1].ID)
	return x, placed, err
}

func isPlaced(ctx context.Context, v *client.Verdict, id client.ItemID) (bool, error) {
	item, err := v.Item(ctx, id)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil && len(item.Holders)+len(item.Layouts) > 0, err
}
