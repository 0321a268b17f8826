package auditor

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// noticeEpochs is by how many verdicts a daemon may be behind for its notice to be taken.
	noticeEpochs = 2
	// A provider is asked for its statement at most fetchesPerSlot times a slot, after a burst of fetchesAtOnce.
	fetchesPerSlot, fetchesAtOnce = 2, 3
)

// statementFetches bounds the load that notices, true or replayed, put on each provider.
type statementFetches struct {
	mu     sync.Mutex
	limits map[mesh.ProviderID]*rate.Limiter
}

func (f *statementFetches) allow(p mesh.ProviderID, slot time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.limits == nil {
		f.limits = map[mesh.ProviderID]*rate.Limiter{}
	}
	if f.limits[p] == nil {
		f.limits[p] = rate.NewLimiter(rate.Every(slot/fetchesPerSlot), fetchesAtOnce)
	}
	return f.limits[p].Allow()
}

// takeNotice fetches a daemon's statement from its listed address, to carry it in a batch of the running epoch.
// It answers first, so that a daemon with a thin line can go on to the next auditor.
func (n *node) takeNotice(w http.ResponseWriter, r *http.Request) {
	data, ok := readUpload(w, r, statement.MaxNoticeBytes)
	if !ok {
		return
	}
	notice, err := statement.DecodeNotice(data)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	latest := n.latest.Load()
	newest, err := n.catalog.At(latest.table.After.Catalog.Seq)
	if err != nil {
		busy(w, err.Error())
		return
	}
	if err := n.checkNotice(notice, latest.table.Epoch, newest); err != nil {
		answer(w, http.StatusUnprocessableEntity, err.Error())
		return
	}
	if !n.fetches.allow(notice.Provider, n.schedule.SlotLength()) {
		answer(w, http.StatusTooManyRequests, "this provider's statement has just been fetched")
		return
	}
	w.WriteHeader(http.StatusNoContent)
	_ = http.NewResponseController(w).Flush() // the statement is wanted even if the sender has gone
	epoch, _, _ := n.schedule.At(n.steadyTime())
	provider := &newest.Providers()[notice.Provider]
	parts, err := n.providers.Statement(context.WithoutCancel(r.Context()), n.mesh, newest.Charter(), provider, epoch)
	if err != nil {
		n.log.Debug("the provider's address gave no statement", "provider", provider.Name, "error", err)
		return
	}
	n.tips.Stated(epoch, provider.ID, parts)
}

func (n *node) checkNotice(notice statement.Notice, latest mesh.Epoch, newest *catalog.Version) error {
	providers := newest.Providers()
	switch {
	case !newest.Charter().Rules().TakesStatements:
		return fmt.Errorf("rules %d take no statements", newest.Charter().Params.Rules)
	case int(notice.Provider) >= len(providers) || providers[notice.Provider].Retired:
		return fmt.Errorf("provider %d is not in service", notice.Provider)
	case notice.Verdict+noticeEpochs < latest || notice.Verdict > latest+noticeEpochs:
		return fmt.Errorf("the notice goes by verdict %d, and the latest is %d", notice.Verdict, latest)
	}
	return notice.Verify(providers[notice.Provider].Key, n.mesh)
}
