package archive

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// An inventory carries stripes in rows that name no provider, so that an archive which starts again from one finds its coded items.
// Their last cell is one of these words, and then a stripe or a layout in base64. A stripe's row has its first shard.
const stripeCell, layoutCell = "stripe:", "layout:"

// maxLayoutRow is the most extents in a layout's row, which keeps it well under inventory.MaxLine. A longer layout has
// a row for each of its records, as do those of dropped items. The row with itemCell then lists the item itself.
const (
	maxLayoutRow = 512
	itemCell     = "item:"
)

func exportStripes(out *inventory.Writer, v *catalog.Version) error {
	return stripe.Each(v, func(_ stripe.ID, s stripe.Stripe) error {
		return out.WriteRow(inventory.Row{ID: s.Shards[0], Size: s.ShardSize(), Stripes: stripeCell + base64.RawURLEncoding.EncodeToString(s.Encode())})
	})
}

func exportLayouts(out *inventory.Writer, v *catalog.Version, it catalog.Item) error {
	layouts, err := stripe.Layouts(v, it.ID, it.Size)
	for _, l := range layouts {
		if len(l) <= maxLayoutRow {
			err = cmp.Or(err, out.WriteRow(inventory.Row{ID: it.ID, Size: it.Size, Stripes: layoutCell + base64.RawURLEncoding.EncodeToString(l.Encode())}))
			continue
		}
		var d catalog.Draft
		stripe.PutLayout(&d, it.ID, l)
		for _, key := range slices.SortedFunc(maps.Keys(d.Records), func(x, y catalog.RecordKey) int { return bytes.Compare(x.ID[:], y.ID[:]) }) {
			err = cmp.Or(err, out.WriteRow(recordRow{key: key, value: d.Records[key]}.row()))
		}
		err = cmp.Or(err, out.WriteRow(inventory.Row{ID: it.ID, Size: it.Size, Stripes: itemCell}))
	}
	return err
}

// exportDropped writes the layouts of the items that are not listed. Only by those does an archive know which stripes still have their bytes.
func exportDropped(out *inventory.Writer, v *catalog.Version) error {
	var prefix []byte
	var listed bool
	return v.Records(catalog.LayoutKind, nil, func(id catalog.RecordID, value []byte) error {
		key := catalog.RecordKey{Kind: catalog.LayoutKind, ID: id}
		if next := stripe.ItemPrefix(key); !bytes.Equal(next, prefix) {
			prefix, listed = next, false
			if err := v.ItemsWithPrefix(prefix, func(catalog.Item) error { listed = true; return nil }); err != nil {
				return err
			}
		}
		if listed {
			return nil
		}
		return out.WriteRow(recordRow{key: key, value: value}.row())
	})
}

// readStripesRow adds a row's stripe or layout to a draft, and its items to the sorter. Any other record goes to records.
func readStripesRow(row inventory.Row, d *catalog.Draft, sorter *inventory.Sorter, records *[]recordRow) error {
	word, text, _ := strings.Cut(row.Stripes, ":")
	data, err := base64.RawURLEncoding.DecodeString(text)
	switch {
	case err != nil || row.Provider != "":
	case word+":" == stripeCell:
		s, err := stripe.Decode(data)
		if err != nil || s.Shards[0] != row.ID || s.ShardSize() != row.Size {
			break
		}
		stripe.Put(d, s)
		for _, row.ID = range s.Shards {
			if err := sorter.AddUnheld(row); err != nil {
				return err
			}
		}
		return nil
	case row.Stripes == itemCell:
		return sorter.AddUnheld(row)
	case word+":" == recordCell:
		r, sound := decodeRecordRow(row, data)
		if !sound {
			break
		} else if r.key.Kind == catalog.LayoutKind {
			d.SetRecord(r.key, r.value)
		} else {
			*records = append(*records, r)
		}
		return nil
	case word+":" == layoutCell:
		l, err := stripe.DecodeLayout(data)
		if err != nil || l.Length() != stripe.StoredSize(row.Size) {
			break
		}
		stripe.PutLayout(d, row.ID, l)
		return sorter.AddUnheld(row)
	}
	return fmt.Errorf("%.40q is not a stripe or a layout, or another record, as 'archive export' writes them", row.Stripes)
}

// leaveOutListed takes from a draft the records that a version has already.
func leaveOutListed(d *catalog.Draft, v *catalog.Version) error {
	for key, value := range d.Records {
		if old, err := v.Record(key); err != nil {
			return err
		} else if bytes.Equal(old, value) {
			delete(d.Records, key)
		}
	}
	return nil
}
