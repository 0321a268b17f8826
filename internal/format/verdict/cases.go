package verdict

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const caseVersion = 1

// PlacementRow is a copy that is lost, unavailable or suspect. Any other copy has no row,
// and passes if its provider does.
type PlacementRow struct {
	batch.Target      // the range that was not served
	Lost         bool `json:"lost"`
	// Unavailable is confirmed as Lost is, but the copy met only silence, or with no Confirmers
	// its daemon has said that it does not serve it. If neither is set the copy is suspect:
	// claimed lost, and not yet decided.
	Unavailable bool       `json:"unavailable,omitzero"`
	Since       mesh.Epoch `json:"since"` // when it was confirmed, or first claimed
	Confirmers  uint32     `json:"confirmers"`
}

// Fails reports whether the copy is neither to be read nor paid for.
func (p *PlacementRow) Fails() bool { return p.Lost || p.Unavailable }

// Skipped reports whether the copy is unavailable only by its daemon's own statement.
func (p *PlacementRow) Skipped() bool { return p.Unavailable && p.Confirmers == 0 }

// Key returns the row's key in Placements.
func (p *PlacementRow) Key() []byte { return PlacementKey(p.Item, p.Provider) }

// Encode returns the row's value, which leaves out what the key says. It has an unavailable
// copy as lost, which is what a reader must go by that does not know UnavailableSection.
func (p *PlacementRow) Encode() []byte { return p.Append(make([]byte, 0, 32)) }

// Append appends the row's value to dst.
func (p *PlacementRow) Append(dst []byte) []byte {
	w := wire.Writer{Buf: dst}
	w.Uint(caseVersion)
	w.Bool(p.Fails())
	for _, v := range [...]uint64{uint64(p.Since), uint64(p.Confirmers), p.Size, p.Offset, p.Length} {
		w.Uint(v)
	}
	return w.Buf
}

// DecodePlacementRow is the inverse of PlacementRow.Key and Encode.
func DecodePlacementRow(key, value []byte) (p PlacementRow, err error) {
	if len(key) != len(p.Item)+4 {
		return p, fmt.Errorf("%w placement row: its key has %d bytes", wire.ErrMalformed, len(key))
	}
	p.Item, p.Provider = mesh.ItemID(key), mesh.ProviderID(binary.BigEndian.Uint32(key[len(p.Item):]))
	r := wire.NewReader("placement row", value)
	r.Version(caseVersion)
	p.Lost, p.Since, p.Confirmers, p.Size = r.Bool(), mesh.Epoch(r.Uint()), r.Uint32(), r.Uint()
	p.Offset = r.UintUpTo(p.Size)
	if p.Length = r.UintUpTo(min(p.Size-p.Offset, batch.MaxChunks*batch.ChunkBytes)); p.Length == 0 {
		r.Failf("the range is empty")
	}
	return p, r.Close()
}

// UnavailableSection has an empty row, by PlacementKey, for each copy in Placements that is unavailable.
const UnavailableSection SectionName = "unavailable"

// FindingQueries returns the queries for FindFindings.
func FindingQueries(prefix []byte) []Query {
	return []Query{Prefix(Placements, prefix), Prefix(UnavailableSection, prefix)}
}

// FindFindings returns the rows of Placements whose keys have a prefix, in their order.
func FindFindings(r Reader, prefix []byte) ([]PlacementRow, error) {
	queries := FindingQueries(prefix)
	rows, err := r.Find(queries[0])
	if err != nil {
		return nil, err
	}
	unavailable, err := r.Find(queries[1])
	if err != nil {
		return nil, err
	}
	findings := make([]PlacementRow, len(rows))
	for i, row := range rows {
		p := &findings[i]
		if *p, err = DecodePlacementRow(row.Key, row.Value); err != nil {
			return nil, err
		}
		if len(unavailable) > 0 && bytes.Equal(unavailable[0].Key, row.Key) {
			p.Lost, p.Unavailable, unavailable = false, p.Lost, unavailable[1:]
		}
	}
	return findings, nil
}

// WrongJobRow is a result that more than f auditors found wrong. It stays in
// the verdict for at least as long as it bars its provider from jobs.
type WrongJobRow struct {
	Record     job.Record `json:"record"`
	Caught     mesh.Epoch `json:"caught"`
	OutUntil   mesh.Epoch `json:"out_until"` // the last epoch in which the provider gets no jobs
	Confirmers uint32     `json:"confirmers"`
}

// Key returns the row's key in WrongJobs: the provider, then the job's ID.
func (j *WrongJobRow) Key() []byte {
	id := j.Record.ID()
	return append(ProviderKey(j.Record.Provider), id[:]...)
}

// Encode returns the row's value.
func (j *WrongJobRow) Encode() []byte {
	var w wire.Writer
	for _, v := range [...]uint64{caseVersion, uint64(j.Caught), uint64(j.OutUntil), uint64(j.Confirmers)} {
		w.Uint(v)
	}
	w.Bytes(j.Record.Encode())
	return w.Buf
}

// DecodeWrongJobRow is the inverse of WrongJobRow.Encode.
func DecodeWrongJobRow(value []byte) (j WrongJobRow, err error) {
	r := wire.NewReader("wrong job row", value)
	r.Version(caseVersion)
	j.Caught, j.OutUntil, j.Confirmers = mesh.Epoch(r.Uint()), mesh.Epoch(r.Uint()), r.Uint32()
	record := r.Bytes(2 * job.MaxRecordBytes)
	if err := r.Close(); err != nil {
		return j, err
	}
	j.Record, err = job.DecodeRecord(record)
	return j, err
}
