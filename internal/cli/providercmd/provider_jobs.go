package providercmd

import (
	"context"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/upkeep/repeat"
)

// repeatRecords sees that verdicts count the daemon's jobs, until ctx ends.
func (f *providerServeFlags) repeatRecords(ctx context.Context, server *provider.Server) {
	if server.KeptJobs() == nil {
		return
	}
	repeater := repeat.Repeater{Client: f.verdicts.client, Kept: server.KeptJobs(), Log: f.config.Log}
	repeater.Latest = func() (*client.Verdict, *client.Provider) {
		if v := f.verdicts.newest.Load(); v != nil {
			return v.Verdict, v.row
		}
		return nil, nil
	}
	repeater.Run(ctx)
}
