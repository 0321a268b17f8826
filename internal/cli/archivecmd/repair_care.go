package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
	"github.com/auditmesh/auditmesh/internal/system/port"
	"github.com/auditmesh/auditmesh/internal/system/wait"
	"github.com/auditmesh/auditmesh/internal/upkeep/page"
	"github.com/auditmesh/auditmesh/internal/upkeep/webhook"
)

// restsPerCount is how many times as long as a count took the service waits before the next, unless a verdict comes.
const restsPerCount = 20

// careFlags say how the service tells its operator how the archive is doing.
type careFlags struct{ page, webhook string }

func (f *careFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.page, "page", "", "loopback `address` for a page that shows 'archive status', with --follow (default: off)")
	cmd.Flags().StringVar(&f.webhook, "webhook", "", "with --follow, a `URL` to POST to when a person is needed, when that ends, and when items are dropped")
}

func (f *careFlags) check(following bool) error {
	if (f.page != "" || f.webhook != "") && !following {
		return errors.New("--page and --webhook need --follow")
	}
	if err := page.CheckAddress(f.page); f.page != "" && err != nil {
		return fmt.Errorf("--page: %w", err)
	}
	if err := webhook.CheckURL(f.webhook); f.webhook != "" && err != nil {
		return fmt.Errorf("--webhook: %w", err)
	}
	return nil
}

// listen returns nil if no page is asked for.
func (f *careFlags) listen() (net.Listener, error) {
	if f.page == "" {
		return nil, nil
	}
	listener, err := port.Listen(f.page)
	if err != nil {
		return nil, fmt.Errorf("--page: %w", err)
	}
	return listener, nil
}

// A carer keeps the status of a running service.
type carer struct {
	careFlags
	service *service.Service
	folder  *archive.Archive // only for its notes

	mu      sync.Mutex
	counted *status.Status
	err     error
}

// run returns once ctx has ended. forPage may be nil.
func (c *carer) run(ctx context.Context, forPage net.Listener) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	every := min(status.ServiceWrites, c.folder.Genesis.Schedule.SlotLength())
	repeat := func(step func(context.Context)) {
		tasks.Go(func() {
			for ok := true; ok; ok = wait.For(ctx, every) {
				step(ctx)
			}
		})
	}
	if forPage != nil {
		server := &http.Server{Handler: page.OfArchive(c.latest), ReadHeaderTimeout: time.Minute}
		tasks.Go(func() { _ = httpd.Serve(ctx, server, forPage, time.Second) })
	}
	if forPage != nil || c.webhook != "" {
		repeat(c.counting())
	}
	if c.webhook != "" {
		repeat(c.telling())
	}
	if !c.service.How.DryRun {
		for ok := true; ok; ok = wait.For(ctx, every) {
			c.saveState(false)
		}
		c.saveState(true)
	}
}

func (c *carer) saveState(ended bool) {
	state := c.service.State()
	state.Ended = ended
	_ = state.Write(c.folder) // 'archive status' then says that the service has stopped
}

func (c *carer) latest() (*status.Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counted == nil {
		return nil, c.err
	}
	return c.counted.With(c.service.State(), time.Now()), c.err
}

// counting returns a step that counts again after each verdict, and otherwise as often as costs a twentieth of its time.
func (c *carer) counting() func(context.Context) {
	var epoch uint64
	var due time.Time
	return func(context.Context) {
		began := time.Now()
		if epoch == c.service.Epoch() && began.Before(due) {
			return
		}
		epoch = c.service.Epoch()
		counted, err := c.count()
		if due = time.Now(); counted != nil || err != nil {
			due = due.Add(restsPerCount * time.Since(began))
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.err = err; err == nil && counted != nil {
			c.counted = counted
		}
	}
}

// count returns nil before the mesh's first verdict, and while the service has yet to fetch a change that the newest adopts.
func (c *carer) count() (*status.Status, error) {
	a, err := c.service.Open()
	if err != nil {
		return nil, err
	}
	defer a.Close()
	h, err := c.service.Verdicts.Latest(a)
	if errors.Is(err, deliver.ErrStale) {
		return nil, nil
	} else if err != nil {
		h = c.service.Verdicts.LatestOrLate(a)
	}
	if h == nil || h.Unaudited {
		return nil, nil
	}
	policy, err := place.PolicyToJudge(a, c.service.Asked)
	if err != nil {
		return nil, err
	}
	return status.Take(a, place.WithOwnKnowledge(a, h).Judge(policy), "/", time.Now())
}

func (c *carer) telling() func(context.Context) {
	failing := false
	return func(ctx context.Context) {
		s, _ := c.latest()
		if s == nil {
			return
		}
		err := webhook.TellOfArchive(ctx, c.webhook, c.folder, s)
		if err != nil && !failing && ctx.Err() == nil {
			c.service.Log.Warn("cannot call --webhook, and will keep trying", "error", err)
		}
		failing = err != nil
	}
}
