package providercmd

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// keepWithdrawing shows the server the takedowns of each new verdict, until ctx ends.
func (f *providerServeFlags) keepWithdrawing(ctx context.Context, server *provider.Server) {
	complain := rate.Sometimes{Interval: time.Hour}
	var shown *ownVerdict
	for wait.For(ctx, f.carePause()/4) {
		v := f.verdicts.newest.Load()
		if v == shown {
			continue
		}
		if err := v.showWithdrawals(ctx, server); err == nil {
			shown = v
		} else if wait.For(ctx, f.carePause()) {
			complain.Do(func() { f.config.Log.Warn("cannot learn what the archive has withdrawn", "error", err) })
		}
	}
}

func (v *ownVerdict) showWithdrawals(ctx context.Context, server *provider.Server) error {
	if has, err := v.HasRecords(ctx); !has {
		return err
	}
	return server.FollowWithdrawals(ctx, withdrawn.Verdict{
		Adopted: v.CatalogVersion(), InForce: v.NextVersion(), Audited: v.AuditedVersion(), Now: time.Now(), Records: v.Records(ctx),
		Placed: func(ctx context.Context, ids []client.ItemID) (map[client.ItemID]bool, error) {
			if v.row == nil {
				return nil, nil
			}
			return v.Placed(ctx, v.row.ID, ids)
		},
	})
}
