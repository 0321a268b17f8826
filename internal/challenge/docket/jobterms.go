package docket

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// JobTerms is the part of a State that is in verdict.JobTermsSection. It is empty before rules 6.
type JobTerms struct {
	// heard is the result of Heard, or nil if neither of the two verdicts before was thin.
	heard     *heardEpochs
	Former    FormerClients
	Revocable []JobShares // oldest first
	Bars      map[mesh.ProviderID]Bar
}

// Bar is what verdicts remember of a provider's bars from jobs, from rules 7 on.
type Bar struct {
	Count uint64     // at least 1
	Until mesh.Epoch // the last epoch of the latest
}

type heardEpochs = [Lifetime - 2]mesh.Epoch

// Heard returns the epochs of the last two verdicts before this state's that were not thin.
func (s *State) Heard() [Lifetime - 2]mesh.Epoch {
	if s.heard != nil {
		return *s.heard
	}
	own := s.Paid.last()
	return heardEpochs{max(own, 2) - 2, max(own, 1) - 1}
}

// SetHeard sets the result of Heard. Paid must be set before.
func (s *State) SetHeard(epochs [Lifetime - 2]mesh.Epoch) {
	if s.heard = nil; epochs != s.Heard() {
		s.heard = &epochs
	}
}

// ClaimsFrom returns the first epoch whose jobs can still be claimed. A thin verdict
// does not move it on, since auditors may have been unable to hear each other.
func (s *State) ClaimsFrom() mesh.Epoch { return s.Heard()[0] }

// FormerClients has, for each key that has lately been removed from the charter, the last epoch in which it could submit jobs.
type FormerClients map[keys.SignKey]mesh.Epoch

// Then returns the former clients after an epoch, given its charter and the next one's.
func (f FormerClients) Then(epoch mesh.Epoch, charter, next *mesh.Charter) FormerClients {
	after, staying := FormerClients{}, job.ClientsOf(next)
	maps.Copy(after, f)
	for tag, key := range job.ClientsOf(charter) {
		if staying[tag] != key {
			after[key] = epoch
		}
	}
	return after.In(epoch, charter)
}

// In returns those whose records can still count in an epoch, which has the given charter.
func (f FormerClients) In(epoch mesh.Epoch, charter *mesh.Charter) (left FormerClients) {
	var grace mesh.Epoch = job.CountedWithin
	if charter.Rules().EndsFormerClients {
		grace = job.LateEpochs
	}
	for key, last := range f {
		if epoch > last+grace {
			continue
		}
		if left == nil {
			left = FormerClients{}
		}
		left[key] = last
	}
	return left
}

// ClientsFor returns the keys that may vouch for a record: the present ones, or else the
// one that its client had when the record was due.
func (f FormerClients) ClientsFor(rec *job.Record, present job.Clients) job.Clients {
	if _, known := present[rec.Client]; known {
		return present
	}
	former := job.Clients{}
	for key, last := range f {
		// If keys share a tag, the greatest wins, so that the map's order has no say.
		if best := former[rec.Client]; rec.Due <= last && job.Tag(key) == rec.Client && compareKeys(key, best) > 0 {
			former[rec.Client] = key
		}
	}
	return former
}

// CarriersAfterRemoval returns how many auditors must carry a former client's record in one epoch under rules 6, since its key
// can still sign any date. That is more than f, where a record has so many witnesses. Elsewhere liars could
// match any number, and it allows for one witness that is gone. See journal/limits/backdated-records.md.
func CarriersAfterRemoval(auditors int) int {
	if f := mesh.Faulty(auditors); f < job.Witnesses {
		return f + 1
	}
	return job.Witnesses - 1
}

// Carriers has the auditors that carry each of some jobs in one epoch.
type Carriers map[mesh.Hash][]mesh.AuditorID

// Add notes a carrier of a former client's job, and reports whether that now has enough, on a roster of so many.
func (c Carriers) Add(id mesh.Hash, carrier mesh.AuditorID, auditors int) bool {
	needed := CarriersAfterRemoval(auditors)
	if len(c[id]) < needed && !slices.Contains(c[id], carrier) {
		c[id] = append(c[id], carrier)
	}
	return len(c[id]) == needed
}

func compareKeys(a, b keys.SignKey) int { return bytes.Compare(a[:], b[:]) }

// JobShares is the pay for one epoch's jobs that later verdicts can still take back.
type JobShares struct {
	Epoch  mesh.Epoch
	Shares []JobShare // by provider
}

// JobShare is one provider's part of verdict.Whole.
type JobShare struct {
	Provider mesh.ProviderID
	Share    uint64
}

// The first byte of a key in verdict.JobTermsSection says what its row holds.
const (
	heardRow     = iota
	formerRow    // then the client's key
	revocableRow // then the epoch, and the row's first provider
	barRow       // then the provider
)

const sharesPerRow = 1024

// usualShareBytes covers a JobShare in a row.
const usualShareBytes = 8

// rows returns those of verdict.JobTermsSection.
func (t *JobTerms) rows() *merkle.Builder {
	var section merkle.Builder
	shares := 0
	for _, pay := range t.Revocable {
		shares += len(pay.Shares)
	}
	section.Grow(shares/sharesPerRow+len(t.Revocable), usualShareBytes*shares)
	var value []byte
	var numbers []uint64
	add := func(key []byte, numbers ...uint64) {
		value = append(value[:0], rowVersion)
		for _, n := range numbers {
			value = binary.AppendUvarint(value, n)
		}
		section.Add(key, value)
	}
	if t.heard != nil {
		add([]byte{heardRow}, uint64(t.heard[0]), uint64(t.heard[1]))
	}
	for _, key := range slices.SortedFunc(maps.Keys(t.Former), compareKeys) {
		add(append([]byte{formerRow}, key[:]...), uint64(t.Former[key]))
	}
	for _, pay := range t.Revocable {
		for shares := range slices.Chunk(pay.Shares, sharesPerRow) {
			numbers = numbers[:0]
			for _, s := range shares {
				numbers = append(numbers, uint64(s.Provider), s.Share)
			}
			key := binary.BigEndian.AppendUint64([]byte{revocableRow}, uint64(pay.Epoch))
			add(binary.BigEndian.AppendUint32(key, uint32(shares[0].Provider)), numbers...)
		}
	}
	for _, p := range slices.Sorted(maps.Keys(t.Bars)) {
		add(binary.BigEndian.AppendUint32([]byte{barRow}, uint32(p)), t.Bars[p].Count, uint64(t.Bars[p].Until))
	}
	return &section
}

func (t *JobTerms) addRow(key, value []byte) error {
	r := wire.NewReader("row of job terms", value)
	r.Version(rowVersion)
	switch {
	case len(key) == 1 && key[0] == heardRow:
		t.heard = &heardEpochs{mesh.Epoch(r.Uint()), mesh.Epoch(r.Uint())}
	case len(key) == 1+len(keys.SignKey{}) && key[0] == formerRow:
		if t.Former == nil {
			t.Former = FormerClients{}
		}
		t.Former[keys.SignKey(key[1:])] = mesh.Epoch(r.Uint())
	case len(key) == 13 && key[0] == revocableRow:
		if epoch := mesh.Epoch(binary.BigEndian.Uint64(key[1:])); len(t.Revocable) == 0 || t.Revocable[len(t.Revocable)-1].Epoch != epoch {
			t.Revocable = append(t.Revocable, JobShares{Epoch: epoch})
		}
		for pay := &t.Revocable[len(t.Revocable)-1]; r.Left() > 0 && r.Err() == nil; {
			pay.Shares = append(pay.Shares, JobShare{mesh.ProviderID(r.Uint32()), r.UintUpTo(verdict.Whole)})
		}
	case len(key) == 5 && key[0] == barRow:
		if t.Bars == nil {
			t.Bars = map[mesh.ProviderID]Bar{}
		}
		t.Bars[mesh.ProviderID(binary.BigEndian.Uint32(key[1:]))] = Bar{wire.ReadNonzero(r), mesh.Epoch(r.Uint())}
	default:
		r.Failf("key %x is unknown", key)
	}
	return r.Close()
}
