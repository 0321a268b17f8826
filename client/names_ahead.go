package client

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A look-up reads the nodes on its path in turn, and the state folder seldom has the last of them. So the folder also
// notes where the recorded verdict has the names, and the next command reads them while it connects to the auditors.
// That only fills the nameCache, with verified bytes.

// maxNotedPacks keeps the notes within one file of the nameCache.
const maxNotedPacks = 12

// namesNotes say where the names are by one verdict.
type namesNotes struct {
	Head  ItemID      `json:"head"`
	Packs []notedPack `json:"packs"` // the last that were read, oldest first
}

type notedPack struct {
	ID      ItemID   `json:"id"`
	Holders []Holder `json:"holders"`
}

// notesKey is the key of a verdict's notes. No range of length 0 is cached.
func notesKey(v *Verdict) namesRange { return namesRange{id: ItemID(v.Root)} }

// namesNotes returns empty notes unless the last that were written are of this verdict.
func (c *Client) namesNotes(v *Verdict) (notes namesNotes) {
	if data, ok := c.cachedNames(notesKey(v)); !ok || json.Unmarshal(data, &notes) != nil {
		return namesNotes{}
	}
	return notes
}

func (c *Client) writeNotes(v *Verdict, notes namesNotes) {
	data, _ := json.Marshal(notes) // it is plain data
	c.cacheNames(notesKey(v), data)
}

func (c *Client) noteHead(v *Verdict, head ItemID) {
	if notes := c.namesNotes(v); notes.Head != head {
		notes.Head = head
		c.writeNotes(v, notes)
	}
}

// notePack notes the holders of an item that has just been read. Of two that write at once, one may lose its note.
func (c *Client) notePack(v *Verdict, id ItemID) {
	item, proved := c.proved.items.Peek(provedKey[ItemID]{v.Root, id})
	if notes := c.namesNotes(v); proved && notes.holders(id) == nil && len(item.Holders) > 0 {
		notes.Packs = append(notes.Packs[max(len(notes.Packs)+1-maxNotedPacks, 0):], notedPack{id, item.Holders})
		c.writeNotes(v, notes)
	}
}

func (n namesNotes) holders(pack ItemID) []Holder {
	if i := slices.IndexFunc(n.Packs, func(p notedPack) bool { return p.ID == pack }); i >= 0 {
		return n.Packs[i].Holders
	}
	return nil
}

// namesAhead is a look-up by the recorded verdict, whose answer is thrown away.
type namesAhead struct {
	verdict *Verdict
	cancel  context.CancelFunc
	done    chan struct{}

	mu      sync.Mutex
	holders []Holder // that it may have asked
}

// readNamesAhead begins such a look-up, unless the recorded verdict is out of date by the clock.
func (c *Client) readNamesAhead(ctx context.Context, path string) *namesAhead {
	a := &namesAhead{done: make(chan struct{})}
	ctx, a.cancel = context.WithCancel(ctx)
	a.verdict, _ = c.record(nil) // the search reports the error
	go func() {
		defer close(a.done)
		if a.verdict != nil && a.verdict.Epoch >= c.pool.Due() {
			c.lookUpAhead(ctx, a, path)
		}
	}()
	return a
}

func (c *Client) lookUpAhead(ctx context.Context, a *namesAhead, path string) {
	notes := c.namesNotes(a.verdict)
	encoded, _ := c.cachedNames(namesRange{notes.Head, 0, nametree.MaxPublicHead})
	head, err := nametree.DecodePublicHead(encoded)
	if err != nil {
		return
	}
	read := head.Packs.Reader(func(p nametree.Pack, into []byte, offset uint64) error {
		key := namesRange{p.ID, offset, uint64(len(into))}
		data, ok := c.cachedNames(key)
		if !ok {
			if data, err = c.readNotedNames(ctx, a, notes.holders(p.ID), p.Size, key); err != nil {
				return err
			}
			c.cacheNames(key, data)
		}
		copy(into, data)
		return nil
	})
	_, _, _ = nametree.Tree{Root: head.Root, Read: read, Cache: new(nametree.Cache)}.File(path)
}

// readNotedNames reads a range of a pack from those of its noted holders that the client has no reason to doubt.
func (c *Client) readNotedNames(ctx context.Context, a *namesAhead, noted []Holder, size uint64, key namesRange) ([]byte, error) {
	rank := ranking{failures: c.loadFailures()}
	if last := c.bulletinMark.list(c.bulletinMark.get()); last != nil {
		rank.bulletin = c.newBulletin(&last.Head, last.List.Entries())
	}
	holders := slices.DeleteFunc(rank.order(noted), func(h Holder) bool { return rank.tier(h) != download.Preferred })
	a.mu.Lock()
	a.holders = append(a.holders, holders...)
	a.mu.Unlock()
	it := download.Item{ID: key.id, Size: size}
	for _, h := range holders {
		it.Holders = append(it.Holders, rank.source(h))
	}
	var data bytes.Buffer
	shares, err := download.Range(ctx, c.company.Join(c.fetcher), it, key.offset, key.length, &data)
	for _, s := range shares {
		c.note(rank, holders[s.Holder].Provider.ID, s)
	}
	return data.Bytes(), err
}

// finish waits for the look-up, unless the auditors have told of another verdict, or suspend one of its holders.
func (a *namesAhead) finish(ctx context.Context, news routed) {
	a.mu.Lock()
	suspended := slices.ContainsFunc(a.holders, func(h Holder) bool { return news.routing.Bulletin.Reason(h.Provider.ID).Suspends() })
	a.mu.Unlock()
	if a.verdict != nil && a.verdict.Root == news.verdict.Root && !suspended {
		select {
		case <-a.done:
		case <-ctx.Done():
		}
	}
	a.stop()
}

func (a *namesAhead) stop() {
	a.cancel()
	<-a.done
}
