// Package withdrawal has the records of takedowns, which only the archive's root key can write.
//
// The notices are numbered from 1 with no gap, so a daemon follows them with one proof an epoch. Each withdrawn item also
// has a record under its own ID. That proves the takedown to anyone, and makes the catalog refuse the item for good.
package withdrawal

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// MaxReason is the most bytes in a reason.
	MaxReason = 500
	// maxIDs fit one record beside the longest reason.
	maxIDs = 45
	// maxTime is the end of the year 9999.
	maxTime = 253_402_300_799
)

// A Notice is one record of a takedown. A large takedown has several, with the same time and reason.
type Notice struct {
	Time   time.Time `json:"time"` // by the archive's clock, in whole seconds
	Reason string    `json:"reason"`
	// Items are never to be served or listed again.
	Items []mesh.ItemID `json:"items,omitempty"`
	// Shards are those of the stripes that have had bytes of withdrawn items. A holder serves one only while the catalog places it there.
	Shards []mesh.ItemID `json:"shards,omitempty"`
	Fields wire.Fields   `json:"fields,omitzero"`
}

var (
	noticeFields = wire.NewSchema("notice of a withdrawal")
	noticeKind   = catalog.NewRecordKind(catalog.NoticeKind, "notice of a withdrawal", Notice.write, readNotice)
	// An item's record has the number of its notice.
	itemKind = catalog.NewRecordKind(catalog.WithdrawnKind, "withdrawn item", wire.WriteUint[uint64], wire.ReadNonzero)
)

func (n Notice) write(w *wire.Writer) {
	w.Uint(uint64(min(max(n.Time.Unix(), 0), maxTime)))
	w.Text(n.Reason)
	for _, ids := range [][]mesh.ItemID{n.Items, n.Shards} {
		wire.WriteList(w, ids, func(id mesh.ItemID, w *wire.Writer) { w.Fixed(id[:]) })
	}
	n.Fields.Write(w)
}

func readNotice(r *wire.Reader) (n Notice) {
	readIDs := func() []mesh.ItemID {
		return wire.ReadList(r, catalog.MaxRecordBytes/len(mesh.ItemID{}), func(r *wire.Reader) (id mesh.ItemID) { r.Fixed(id[:]); return id })
	}
	n.Time = time.Unix(int64(r.UintUpTo(maxTime)), 0).UTC()
	n.Reason = r.Text(MaxReason)
	n.Items = readIDs()
	n.Shards = readIDs()
	n.Fields = noticeFields.Read(r)
	return n
}

// CheckReason refuses one that is empty, too long, or would act on a terminal.
func CheckReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > MaxReason || !utf8.ValidString(reason) || strings.ContainsFunc(reason, unicode.IsControl) {
		return fmt.Errorf("a reason must be 1 to %d bytes of UTF-8, on one line", MaxReason)
	}
	return nil
}

// Put makes a draft record a takedown of any size, after the last notice that the catalog has. The same change must drop the items.
// It returns the number of the last notice then.
func Put(d *catalog.Draft, last uint64, whole Notice) uint64 {
	for len(whole.Items)+len(whole.Shards) > 0 {
		n := whole
		n.Items = whole.Items[:min(len(whole.Items), maxIDs)]
		n.Shards = whole.Shards[:min(len(whole.Shards), maxIDs-len(n.Items))]
		whole.Items, whole.Shards = whole.Items[len(n.Items):], whole.Shards[len(n.Shards):]
		last++
		noticeKind.Put(d, catalog.NumberID(last), n)
		for _, id := range n.Items {
			itemKind.Put(d, catalog.HashID(id), last)
		}
	}
	return last
}

// Decode returns the notice in the value of a record.
func Decode(value []byte) (Notice, error) { return noticeKind.Decode(value) }

// Get returns the notice with a number, and whether there is one.
func Get(from catalog.RecordReader, number uint64) (Notice, bool, error) {
	return noticeKind.Get(from, catalog.NumberID(number))
}

// Each calls visit for each notice, oldest first, until it returns an error.
func Each(from catalog.RecordReader, visit func(number uint64, n Notice) error) error {
	return noticeKind.Each(from, func(id catalog.RecordID, n Notice) error { return visit(id.Number(), n) })
}

// Has reports whether an item has been withdrawn.
func Has(from catalog.RecordReader, item mesh.ItemID) (bool, error) {
	_, found, err := itemKind.Get(from, catalog.HashID(item))
	return found, err
}

// ErrWithdrawn is wrapped by the error of Check.
var ErrWithdrawn = errors.New("withdrawn")

// Check returns an error with the date and the reason if an item has been withdrawn.
func Check(from catalog.RecordReader, item mesh.ItemID) error {
	number, found, err := itemKind.Get(from, catalog.HashID(item))
	if !found {
		return err
	}
	n, _, err := Get(from, number)
	if err != nil {
		return err
	}
	return fmt.Errorf("item %s was %w on %s: %q", item, ErrWithdrawn, n.Time.Format(time.DateOnly), n.Reason)
}

// A Log sums up all notices.
type Log struct {
	// Last is the number of the last, or 0.
	Last          uint64
	Items, Shards map[mesh.ItemID]bool
}

// ReadLog reads every notice.
func ReadLog(from catalog.RecordReader) (Log, error) {
	l := Log{Items: map[mesh.ItemID]bool{}, Shards: map[mesh.ItemID]bool{}}
	err := Each(from, func(number uint64, n Notice) error {
		l.Last = number
		for _, id := range n.Items {
			l.Items[id] = true
		}
		for _, id := range n.Shards {
			l.Shards[id] = true
		}
		return nil
	})
	return l, err
}

// Add makes a draft record what the log lacks of a takedown, and takes that in. It returns the items that were new.
func (l *Log) Add(d *catalog.Draft, n Notice) []mesh.ItemID {
	n.Items, n.Shards = takeIn(l.Items, n.Items), takeIn(l.Shards, n.Shards)
	l.Last = Put(d, l.Last, n)
	return n.Items
}

// takeIn adds some IDs to a set, and returns those that it lacked.
func takeIn(set map[mesh.ItemID]bool, ids []mesh.ItemID) (added []mesh.ItemID) {
	for _, id := range ids {
		if !set[id] {
			set[id], added = true, append(added, id)
		}
	}
	return added
}
