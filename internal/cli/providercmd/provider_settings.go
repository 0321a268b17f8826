package providercmd

import (
	"context"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// settingsIn reads the settings of a verdict's catalog, in whichever form that has them.
func settingsIn(ctx context.Context, v *client.Verdict) settings.Finder {
	hasRecords, err := v.HasRecords(ctx)
	if hasRecords {
		return v.Records(ctx)
	}
	return settings.Nearest(func(id mesh.ItemID) (mesh.ItemID, error) {
		if err != nil {
			return id, err
		}
		answer, err := v.Ask(ctx, client.Question{Kind: client.AskItem, Item: id})
		if err != nil {
			return id, err
		}
		return answer.Nearest, nil
	})
}
