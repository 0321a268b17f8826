package format

import "encoding/binary"

// The required fields of a provider's record in the catalog.
const (
	convictionField    = 50
	downloadLimitField = 51
)

var inspectionKinds = []string{"", "keeping", "serving", "whole"}

// Penalty is what the archive's inspections hold against a provider. Its record in the catalog has it, and its row repeats it.
type Penalty struct {
	Failed       string `json:"failed"` // the kind of inspection that it is convicted of failing
	LastPassed   int    `json:"last_passed"`
	LimitedSince int    `json:"limited_since"`
	CutPercent   int    `json:"cut_percent"`
}

// Inspection is the part of a provider's row that the archive decides.
type Inspection struct {
	Penalty
	Forfeit int `json:"forfeit"`
	Cut     int `json:"cut"`
}

// Shown is how a row with an inspection stands in the verdict. The row in Table.Providers is that of the auditors' reports alone.
type Shown struct {
	Provider
	Bytes int
}

// Published returns a provider's row as the verdict has it.
func (t *Table) Published(id int) Provider {
	if shown, inspected := t.Inspected[id]; inspected {
		return shown.Provider
	}
	return t.Providers[id]
}

// inspection reads the end of a row into shown, and returns the row without the inspection.
func (r *reader) inspection(shown *Shown) (audited Provider, bytes int) {
	audited, i := shown.Provider, &shown.Inspection
	i.Failed, i.LastPassed, i.Forfeit = inspectionKinds[r.upTo(3)], r.int(), r.int()
	i.LimitedSince, i.CutPercent, i.Cut = r.int(), r.upTo(100), r.int()
	audited.Standing, audited.Disputed, audited.Unverified = Standings[r.upTo(5)], r.upTo(1) == 1, r.upTo(1) == 1
	audited.Share += i.Forfeit + i.Cut
	return audited, r.size()
}

// addPenalties enters those of the providers' records in a change, which come before its typed records.
func addPenalties(to map[int]Penalty, change []byte) {
	from, end := changeHeaderSize+int(binary.BigEndian.Uint64(change[24:])), itemsAt(change)
	if from < changeHeaderSize || from > end {
		return
	}
	for r := (&reader{data: change[from:end]}); ; {
		key, value := r.hash(), &reader{data: r.bytes()}
		if r.err != nil || key[0] >= 16 {
			return
		}
		to[int(key[0])<<16|int(key[1])<<8|int(key[2])] = value.penalty()
	}
}

// penalty reads a provider's record.
func (r *reader) penalty() (p Penalty) {
	_, _, _, _, _ = r.text(), r.text(), r.text(), r.uint(), r.hash()
	if r.skip(3); r.left() == 0 {
		return p
	}
	all := r.anyFields()
	if data, has := all[requiredTag(convictionField)]; has {
		field := &reader{data: data}
		p.Failed, p.LastPassed = inspectionKinds[field.upTo(3)], field.int()
	}
	if data, has := all[requiredTag(downloadLimitField)]; has {
		field := &reader{data: data}
		field.skip(1)
		p.CutPercent, p.LimitedSince = 100-field.upTo(99), field.int()
	}
	return p
}
