package page

import (
	"context"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider"
)

// losses remembers which copies the latest verdict marks lost, since learning that downloads all providers' findings.
type losses struct {
	daemon Daemon
	epoch  client.Epoch
	first  []client.ItemID
}

// update returns the first few.
func (l *losses) update(ctx context.Context) ([]client.ItemID, error) {
	standing, err := l.daemon.Standing(ctx)
	if err != nil || standing.Row.Lost == 0 {
		return nil, err
	}
	if standing.Epoch != l.epoch {
		lost, err := l.daemon.Lost(ctx)
		if err != nil {
			return nil, err
		}
		l.epoch, l.first = standing.Epoch, append([]client.ItemID(nil), lost[:min(len(lost), provider.MostNamed)]...)
	}
	return l.first, nil
}
