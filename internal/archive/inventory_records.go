package archive

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// An export has a row for each record that still means something to an archive which starts again.
// That archive has other keys, and other numbers for its providers and changes, so not every record can be copied.

// A fate says what becomes of one kind of record when an archive starts again.
type fate int

const (
	// left records are not exported.
	left fate = iota + 1
	// copied records are the same in the new archive.
	copied
	// byProvider records have a provider's number for their ID. Their rows have its name.
	byProvider
	// special records have code of their own, here or in inventory_stripes.go.
	special
)

const unprovedKind = 80

// fates has every kind of record. A test fails for one that it lacks.
var fates = map[uint8]fate{
	16: left,       // the number of copies, which the first place states; until then the items show it
	17: left,       // unfinished moves, whose copies repair keeps or releases anyway
	18: left,       // members' invitations and requests, which were for the old mesh
	19: left,       // networks, which are encrypted under the old key and are looked up again
	20: left,       // invitations, which name the old genesis
	21: left,       // the policy, which names a reception that has the old key
	22: left,       // suggested relays, which are set with the policy
	23: left,       // items that the old chain's next change owed
	24: left,       // parameters that it owed
	25: left,       // which of the old changes were inventories
	26: byProvider, // the rate of trials that the archive set
	27: byProvider, // the rate that the provider asked for
	28: left,       // which of the old changes brought a provider back
	48: copied,     // the time until an absent copy is given up
	54: copied,     // stray shards, which holders still have
	55: copied,     // the archive's code
	64: left,       // the names' head, snapshots, packs and their carriers, which come from the folder's cache
	65: left,
	66: left,
	67: left,

	catalog.StripeKind:    special,
	catalog.LayoutKind:    special,
	unprovedKind:          special,    // the holders get their new numbers
	104:                   left,       // the published names, which come from the cache too
	105:                   byProvider, // the grounds for a penalty
	catalog.WithdrawnKind: left,       // these follow from the notices
	catalog.NoticeKind:    special,    // they are numbered anew
	catalog.GroupKind:     left,       // groups and grants are sealed to the old root; 'group create --from' carries them over
	catalog.GrantKind:     left,
	122:                   left, // the pointers to private folders, which follow from the names
}

// A recordRow is a record, or the penalties of a provider, with the names of the providers that it speaks of.
type recordRow struct {
	key       catalog.RecordKey // of kind 0 for a provider's penalties
	value     []byte
	providers []string
}

// The last cell of its row is this word, and then the record in base64. The row's hash is one of the cell, and names no item.
const recordCell = "record:"

func (r recordRow) row() inventory.Row {
	w := wire.Writer{Buf: append([]byte{r.key.Kind}, r.key.ID[:]...)}
	w.Bytes(r.value)
	wire.WriteList(&w, r.providers, func(name string, w *wire.Writer) { w.Text(name) })
	return inventory.Row{ID: mesh.ItemID(mesh.Sum("inventory/record", w.Buf)), Size: uint64(len(w.Buf)), Stripes: recordCell + base64.RawURLEncoding.EncodeToString(w.Buf)}
}

// decodeRecordRow reports false if the row has been damaged.
func decodeRecordRow(row inventory.Row, data []byte) (rec recordRow, sound bool) {
	r := wire.NewReader("record", data)
	var kind [1]byte
	r.Fixed(kind[:])
	r.Fixed(rec.key.ID[:])
	rec.key.Kind, rec.value = kind[0], r.Bytes(catalog.MaxRecordBytes)
	rec.providers = wire.ReadList(r, catalog.MaxHolders, func(r *wire.Reader) string { return r.Text(r.Left()) })
	return rec, r.Close() == nil && len(rec.value) > 0 && rec.row().ID == row.ID
}

// eachCarried visits the records that an export has, other than stripes and layouts.
func eachCarried(v *catalog.Version, visit func(recordRow) error) (err error) {
	providers := v.Providers()
	for _, p := range providers {
		conviction, convicted := p.Conviction()
		if limit, limited := p.DownloadLimit(); (convicted || limited) && !p.Retired {
			var w wire.Writer
			for _, n := range []uint64{uint64(conviction.Failed), uint64(conviction.LastPassed), limit.MonthlyBytes, uint64(limit.PayPercent), uint64(limit.Since), limit.Change} {
				w.Uint(n)
			}
			err = cmp.Or(err, visit(recordRow{value: w.Buf, providers: []string{p.Name}}))
		}
	}
	err = cmp.Or(err, settings.EachUnproved(v, func(u settings.Unproved) error {
		r := recordRow{key: catalog.RecordKey{Kind: unprovedKind}, value: u.Item[:]}
		for _, p := range u.Holders {
			if int(p) < len(providers) {
				r.providers = append(r.providers, providers[p].Name)
			}
		}
		return visit(r)
	}))
	for _, kind := range slices.Sorted(maps.Keys(fates)) {
		if fates[kind] != copied && fates[kind] != byProvider && kind != catalog.NoticeKind {
			continue
		}
		err = cmp.Or(err, v.Records(kind, nil, func(id catalog.RecordID, value []byte) error {
			r := recordRow{key: catalog.RecordKey{Kind: kind, ID: id}, value: value}
			if p := id.Number(); fates[kind] == byProvider && p < uint64(len(providers)) {
				r.providers = []string{providers[p].Name}
			}
			return visit(r)
		}))
	}
	return err
}

// carry makes a draft write an export's records. Takedowns count in any archive. The others describe the old
// archive at the time of the export, so they count only until the new one is founded.
func (a *Archive) carry(rows []recordRow, d *catalog.Draft) error {
	log, err := withdrawal.ReadLog(a.Version)
	if err != nil {
		return err
	}
	named, seq := byName(a.Version.Providers()), a.Version.Ref().Seq+1
	slices.SortStableFunc(rows, func(x, y recordRow) int { return slices.Compare(x.key.ID[:], y.key.ID[:]) }) // so that the notices keep their order
	for _, r := range rows {
		var ids []mesh.ProviderID
		for _, name := range r.providers {
			if p := named[name]; p != nil {
				ids = append(ids, p.ID)
			}
		}
		switch kind := r.key.Kind; {
		case kind == catalog.NoticeKind:
			err = a.carryNotice(r, &log, d)
		case a.Genesis != nil:
		case fates[kind] == copied:
			d.SetRecord(r.key, r.value)
		case len(ids) == 0: // the new archive lacks those providers
		case fates[kind] == byProvider:
			d.SetRecord(catalog.RecordKey{Kind: kind, ID: catalog.NumberID(ids[0])}, r.value)
		case kind == unprovedKind && len(r.value) == len(mesh.ItemID{}):
			settings.PutUnproved(d, settings.Unproved{Item: mesh.ItemID(r.value), Since: seq, Holders: slices.Sorted(slices.Values(ids))})
		case kind == 0:
			err = carryPenalties(r.value, a.Version.Providers()[ids[0]], seq, d)
		default:
			err = fmt.Errorf("this release cannot carry over a record of kind %d", kind)
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(d.Providers, func(x, y catalog.Provider) int { return cmp.Compare(x.ID, y.ID) })
	return nil
}

// carryPenalties gives a provider its conviction and its limit on downloads, unless it has either.
// Its third field, the home, is made of the old numbers, and the service works it out again.
func carryPenalties(value []byte, p catalog.Provider, seq uint64, d *catalog.Draft) error {
	r := wire.NewReader("provider's penalties", value)
	conviction := catalog.Conviction{Failed: mesh.InspectionKind(r.UintUpTo(uint64(mesh.LastInspectionKind))), LastPassed: mesh.Epoch(r.Uint()), Change: seq}
	limit := catalog.DownloadLimit{MonthlyBytes: r.Uint(), PayPercent: uint8(r.UintUpTo(99)), Since: mesh.Epoch(r.Uint()), Change: r.Uint()}
	_, convicted := p.Conviction()
	_, limited := p.DownloadLimit()
	if err := r.Close(); err != nil || convicted || limited || slices.ContainsFunc(d.Providers, func(other catalog.Provider) bool { return other.ID == p.ID }) {
		return err
	}
	if conviction.Failed != 0 {
		p.SetConviction(conviction)
	}
	if limit != (catalog.DownloadLimit{}) {
		limit.Change = seq
		p.SetDownloadLimit(limit)
	}
	d.Providers = append(d.Providers, p)
	return nil
}

// carryNotice adds to the draft and the log what the log lacks of a notice. An inventory removes nothing, so it refuses the takedown of a listed item.
func (a *Archive) carryNotice(r recordRow, log *withdrawal.Log, d *catalog.Draft) error {
	n, err := withdrawal.Decode(r.value)
	if err != nil {
		return err
	}
	for _, id := range n.Items {
		if _, listed, err := a.Version.Item(id); listed || err != nil {
			return cmp.Or(err, fmt.Errorf("it has the takedown of item %s, which this archive lists; withdraw that first", id))
		}
	}
	log.Add(d, n)
	return nil
}
