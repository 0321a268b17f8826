package providercmd

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/client"
)

// locate is provider.Config.Locate. A job's client may have a newer verdict than the
// daemon, so for an item that seems to have no stripe and no passing holder it asks for the latest.
func (o *ownVerdicts) locate(ctx context.Context, id client.ItemID) (item *client.Item, _ error) {
	for _, newest := range []func(context.Context) (*client.Verdict, error){o.client.Recent, o.client.Latest} {
		v, err := newest(ctx)
		if err != nil {
			return nil, err
		}
		if item, err = v.Item(ctx, id); err != nil && !errors.Is(err, client.ErrNotFound) {
			return nil, err
		} else if err == nil && len(item.Layouts)+len(item.Passing()) > 0 {
			break
		}
	}
	return item, nil
}
