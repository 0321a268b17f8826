package place

import (
	"maps"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// WithUnadopted returns a verdict's postponements, and puts off as well the copies that later changes
// than the adopted one assign. Whatever their dates, their providers cannot have heard of them.
func WithUnadopted(a *archive.Archive, postponed verdict.Postponed, epoch mesh.Epoch, adopted uint64) (verdict.Postponed, error) {
	all := verdict.Postponed{}
	maps.Copy(all, postponed)
	for seq := a.Store.Head().Seq; seq > adopted; seq-- {
		change, err := a.Store.Header(seq)
		if err != nil {
			return nil, err
		}
		if change.ItemBytes == 0 || change.NotBefore == 0 {
			continue
		}
		charter, _, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		due := change.NotBefore + mesh.Epoch(charter.Params.CopyEpochs)
		all[due] = max(all[due], epoch+1)
	}
	return all, nil
}
