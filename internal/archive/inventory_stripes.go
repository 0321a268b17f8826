package archive

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// An inventory carries stripes in rows that name no provider, so that an archive which starts again from one finds its coded items.
// Their last cell is one of these words, and then a stripe or a layout in base64. A stripe's row has its first shard.
const stripeCell, layoutCell = "stripe:", "layout:"

func exportStripes(out *inventory.Writer, v *catalog.Version) error {
	return stripe.Each(v, func(_ stripe.ID, s stripe.Stripe) error {
		return out.WriteRow(inventory.Row{ID: s.Shards[0], Size: s.ShardSize(), Stripes: stripeCell + base64.RawURLEncoding.EncodeToString(s.Encode())})
	})
}

func exportLayouts(out *inventory.Writer, v *catalog.Version, it catalog.Item) error {
	layouts, err := stripe.Layouts(v, it.ID, it.Size)
	for _, l := range layouts {
		if err == nil {
			err = out.WriteRow(inventory.Row{ID: it.ID, Size: it.Size, Stripes: layoutCell + base64.RawURLEncoding.EncodeToString(l.Encode())})
		}
	}
	return err
}

// readStripesRow adds a row's stripe or layout to a draft, and its items to the sorter.
func readStripesRow(row inventory.Row, d *catalog.Draft, sorter *inventory.Sorter) error {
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
	case word+":" == layoutCell:
		l, err := stripe.DecodeLayout(data)
		if err != nil || l.Length() != stripe.StoredSize(row.Size) {
			break
		}
		stripe.PutLayout(d, row.ID, l)
		return sorter.AddUnheld(row)
	}
	return fmt.Errorf("%.40q is not a stripe or a layout as 'archive export' writes them", row.Stripes)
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
