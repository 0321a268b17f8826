package providercmd

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/wait"
	"github.com/auditmesh/auditmesh/internal/upkeep/page"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
	"github.com/auditmesh/auditmesh/internal/upkeep/webhook"
)

// careStopLimit is how long a daemon that stops waits for pruning, which may be stuck on a hung disk.
const careStopLimit = 5 * time.Second

// careFlags say how a daemon that follows a mesh looks after itself.
type careFlags struct {
	prune         bool
	keep          time.Duration
	page, webhook string
	pageURL       string // once the page listens
}

func (f *careFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.prune, "prune", false, "delete the copies that the archive has released (default: only after join)")
	option.AddKeepFlag(cmd, &f.keep, prune.DefaultKeep, "keep released copies for this time, which only a test mesh may shorten; the environment and --config can only lengthen it")
	cobra.CheckErr(cmd.Flags().SetAnnotation("keep", option.LeastSetting, nil))
	cmd.Flags().StringVar(&f.page, "page", "", "loopback `address` for this provider's own web page, or "+noPage+" (default: "+page.DefaultAddress+" for a provider that joins by invitation)")
	cmd.Flags().StringVar(&f.webhook, "webhook", "", "`URL` to POST to when this provider is suspended or failed, and when that ends")
}

func (f *careFlags) check(followsMesh bool) error {
	hasPage := f.page != "" && f.page != noPage
	if (hasPage || f.webhook != "") && !followsMesh {
		return errors.New("--page and --webhook need --key and --genesis")
	}
	if err := page.CheckAddress(f.page); hasPage && err != nil {
		return fmt.Errorf("--page: %w", err)
	}
	if err := webhook.CheckURL(f.webhook); f.webhook != "" && err != nil {
		return fmt.Errorf("--webhook: %w", err)
	}
	return nil
}

// startCare starts what careFlags ask for, and returns the function that ends it.
func (f *providerServeFlags) startCare(cmd *cobra.Command, server *provider.Server) (stop func(), err error) {
	if err := option.CheckKeep(cmd, f.verdicts.client.Genesis()); err != nil {
		return nil, err
	}
	forPage, err := f.listenForPage()
	if err != nil {
		return nil, err
	}
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(cmd.Context())
	tasks.Go(func() { f.keepTrialsBearable(ctx, server.Breadth) })
	tasks.Go(func() { f.keepWithdrawing(ctx, server) })
	keeper := f.newKeeper(cmd, server)
	if keeper != nil {
		tasks.Go(func() { f.keepPruning(ctx, keeper) })
	}
	if forPage != nil {
		tasks.Go(func() { f.servePage(ctx, forPage, server, keeper) })
	}
	if f.care.webhook != "" {
		tasks.Go(func() { f.keepTelling(ctx, webhook.New(f.care.webhook, f.config.Notes)) })
	}
	return func() {
		cancel()
		waiting, ended := context.WithTimeout(context.Background(), careStopLimit)
		go func() { tasks.Wait(); ended() }()
		<-waiting.Done()
	}, nil
}

// newKeeper returns nil if the daemon does not prune.
func (f *providerServeFlags) newKeeper(cmd *cobra.Command, server *provider.Server) *prune.Keeper {
	folder, prunable := f.config.Store.(*folderstore.Folder)
	if !prunable || !f.prunes(cmd) {
		return nil
	}
	return prune.NewKeeper(prune.KeeperConfig{
		Config: prune.Config{Client: f.verdicts.client, Store: folder, Fetcher: server.NewFetcher()},
		Key:    f.config.Secret.Public().Sign, Keep: f.care.keep, Identify: server.Identify, Notes: f.config.Notes, Now: time.Now, Log: f.config.Log,
		Withdrawn: server.IsWithdrawn,
	})
}

// prunes reports whether the daemon deletes released copies. A member's does, unless its operator has chosen.
func (f *providerServeFlags) prunes(cmd *cobra.Command) bool {
	return f.care.prune || f.member != nil && !cmd.Flag("prune").Changed
}

// carePause is the time between two looks for news.
func (f *providerServeFlags) carePause() time.Duration {
	return min(f.verdicts.client.Genesis().Schedule.SlotLength(), time.Minute)
}

// keepTelling gives the hook the newest verdict and bulletin, until ctx ends.
func (f *providerServeFlags) keepTelling(ctx context.Context, hook *webhook.Hook) {
	complain := rate.Sometimes{Interval: time.Hour}
	for wait.For(ctx, f.carePause()) {
		if err := f.tellHook(ctx, hook); err != nil && ctx.Err() == nil {
			complain.Do(func() { f.config.Log.Warn("the webhook failed, and will be called again", "error", err) })
		}
	}
}

func (f *providerServeFlags) tellHook(ctx context.Context, hook *webhook.Hook) error {
	v := f.verdicts.newest.Load()
	if v == nil || v.row == nil {
		return nil
	}
	news := webhook.News{Epoch: v.Epoch, Row: v.row}
	if reason, err := v.suspension(ctx); err == nil {
		news.Bulletin = &reason
	}
	return hook.Tell(ctx, news)
}

// keepPruning shows the keeper each new verdict, until ctx ends.
func (f *providerServeFlags) keepPruning(ctx context.Context, keeper *prune.Keeper) {
	complain := rate.Sometimes{Interval: time.Hour}
	var shown *ownVerdict
	for wait.For(ctx, f.carePause()) {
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
