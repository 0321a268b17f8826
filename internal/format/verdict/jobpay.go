package verdict

import (
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// JobPaySection has a JobPay for each ProviderKey whose pay for jobs is held, from rules 4 on.
const JobPaySection SectionName = "job pay"

// JobPay is a provider's pay for jobs while the input of one is not served. The shares
// are paid once a verdict has no such row for it, unless one forfeits them first.
type JobPay struct {
	// Share is what this epoch's jobs earned, of Whole. The header's Unallocated includes it.
	// Before rules 7, if the provider's row is not Verified, it also waits as Account.Held does.
	Share uint64 `json:"share"`
	// Jobs counts those that are held, of this epoch and earlier ones.
	Jobs uint32 `json:"jobs"`
	// Forfeits says that what earlier verdicts held is never paid.
	Forfeits bool `json:"forfeits"`
}

// JobPays is the rows of a JobPaySection.
type JobPays map[mesh.ProviderID]JobPay

// Section returns the rows as a JobPaySection.
func (pays JobPays) Section() *merkle.Map {
	var b merkle.Builder
	for _, id := range slices.Sorted(maps.Keys(pays)) {
		var w wire.Writer
		w.Uint(rowVersion)
		w.Uint(pays[id].Share)
		w.Uint(uint64(pays[id].Jobs))
		w.Bool(pays[id].Forfeits)
		b.Add(ProviderKey(id), w.Buf)
	}
	return b.Map()
}

// HoldsJobPay reports whether the verdict holds or forfeits any provider's pay for jobs.
func (h *Header) HoldsJobPay() bool { return h.sectionIndex(JobPaySection) >= 0 }

// JobPayQuery returns the query for a provider's JobPay.
func JobPayQuery(id mesh.ProviderID) Query { return Exact(JobPaySection, ProviderKey(id)) }

// FindJobPay returns a provider's JobPay, or nil if the verdict neither holds nor forfeits any.
func FindJobPay(r Reader, id mesh.ProviderID) (*JobPay, error) {
	return findOne(r, JobPayQuery(id), decodeJobPay)
}

func decodeJobPay(value []byte) (JobPay, error) {
	r := wire.NewReader("job pay", value)
	r.Version(rowVersion)
	pay := JobPay{Share: r.UintUpTo(Whole), Jobs: r.Uint32(), Forfeits: r.Bool()}
	return pay, r.Close()
}

// JobPays returns the pay for jobs that the verdict holds or forfeits.
func (t *Table) JobPays() (JobPays, error) {
	pays := JobPays{}
	for key, value := range t.Section(JobPaySection).All() {
		id, err := decodeProviderKey(key)
		if err != nil {
			return nil, err
		}
		if int(id) >= t.Section(Providers).Len() {
			return nil, fmt.Errorf("%w verdict: job pay is held for provider %d, which has no row", wire.ErrMalformed, id)
		}
		if pays[id], err = decodeJobPay(value); err != nil {
			return nil, err
		}
	}
	return pays, nil
}
