package verdict

import "github.com/auditmesh/auditmesh/internal/mesh"

// LargeLossSection holds a verdict's LargeLosses as a NumberSection, from rules 5 on.
const LargeLossSection SectionName = "large losses"

// LargeLosses has the providers that have probably lost more copies than the verdict lists,
// each with the epoch in which that was found. Every copy of theirs that passes is suspect.
type LargeLosses map[mesh.ProviderID]mesh.Epoch

// LargeLossQuery returns the query for one provider's row.
func LargeLossQuery(id mesh.ProviderID) Query { return Exact(LargeLossSection, ProviderKey(id)) }

// AllLargeLosses is the query for the whole section.
var AllLargeLosses = Prefix(LargeLossSection, nil)

// FindLargeLosses returns the rows that match a query, or nil if none does.
func FindLargeLosses(r Reader, q Query) (LargeLosses, error) { return findEpochs(r, q) }

// findEpochs reads rows of a NumberSection whose numbers are epochs.
func findEpochs(r Reader, q Query) (map[mesh.ProviderID]mesh.Epoch, error) {
	rows, err := r.Find(q)
	if len(rows) == 0 {
		return nil, err
	}
	epochs := map[mesh.ProviderID]mesh.Epoch{}
	for _, row := range rows {
		id, err := decodeProviderKey(row.Key)
		if err != nil {
			return nil, err
		}
		since, err := decodeNumber(row.Value)
		if err != nil {
			return nil, err
		}
		epochs[id] = mesh.Epoch(since)
	}
	return epochs, nil
}
