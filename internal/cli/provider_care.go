package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/prune"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// careStopLimit is how long a daemon that stops waits for pruning, which may be stuck on a hung disk.
const careStopLimit = 5 * time.Second

// careFlags say how a daemon that follows a mesh looks after itself.
type careFlags struct {
	prune bool
	keep  time.Duration
}

func (f *careFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.prune, "prune", true, "delete the copies that the archive has released from a folder")
	addKeepFlag(cmd, &f.keep, prune.DefaultKeep, "keep released copies for this time; the environment and --config can only lengthen it")
	cobra.CheckErr(cmd.Flags().SetAnnotation("keep", leastSetting, nil))
}

// startCare starts what careFlags ask for, and returns the function that ends it.
func (f *providerServeFlags) startCare(cmd *cobra.Command, server *provider.Server) (stop func(), err error) {
	if err := checkKeep(cmd, f.verdicts.client.Genesis()); err != nil {
		return nil, err
	}
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(cmd.Context())
	keeper := f.newKeeper(server)
	if keeper != nil {
		tasks.Go(func() { f.keepPruning(ctx, keeper) })
	}
	return func() {
		cancel()
		waiting, ended := context.WithTimeout(context.Background(), careStopLimit)
		go func() { tasks.Wait(); ended() }()
		<-waiting.Done()
	}, nil
}

// newKeeper returns nil if the daemon does not prune.
func (f *providerServeFlags) newKeeper(server *provider.Server) *prune.Keeper {
	folder, prunable := f.config.Store.(*provider.Folder)
	if !prunable || !f.care.prune {
		return nil
	}
	return prune.NewKeeper(prune.KeeperConfig{
		Config: prune.Config{Client: f.verdicts.client, Store: folder, Fetcher: server.NewFetcher()},
		Key:    f.config.Secret.Public().Sign, Keep: f.care.keep, Identify: server.Identify, Notes: f.config.Notes, Log: f.config.Log,
	})
}

// keepPruning shows the keeper each new verdict, until ctx ends.
func (f *providerServeFlags) keepPruning(ctx context.Context, keeper *prune.Keeper) {
	pause := min(f.verdicts.client.Genesis().Schedule.SlotLength(), time.Minute)
	complain := rate.Sometimes{Interval: time.Hour}
	var shown *ownVerdict
	for wait.For(ctx, pause) {
		v, listing := f.verdicts.newest.Load(), f.verdicts.listing.Load()
		switch {
		case v == shown:
			continue
		case v.row == nil:
			listing = nil
		case listing == nil || listing.Provider != v.row.ID:
			continue // it is being fetched
		}
		shown = v
		if err := keeper.Look(ctx, v.Verdict, listing); err != nil && ctx.Err() == nil {
			complain.Do(func() { f.config.Log.Warn("cannot prune now; released copies stay", "error", err) })
		}
	}
}
