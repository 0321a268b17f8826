package inspect

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
)

// Warn has a daemon show its operator a warning for some time, which is at most inspection.Life.
func (t *Tester) Warn(ctx context.Context, at fetch.Source, w inspection.Warning, lasts time.Duration) error {
	order := newOrder(inspection.Warn, Copy{}, 0, 0, min(lasts, inspection.Life))
	order.Warning = w
	order.Sign(t.Secret, t.Mesh, at.Key)
	client := t.client()
	defer client.close()
	_, err := client.post(ctx, at, order)
	return err
}
