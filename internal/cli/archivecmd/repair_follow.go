package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/port"
)

// follow runs the service. It returns an error only if that cannot start.
func (f *repairFlags) follow(cmd *cobra.Command) error {
	listener, err := f.listenForMetrics()
	if err != nil {
		return err
	} else if listener != nil {
		defer listener.Close()
	}
	forPage, err := f.care.listen()
	if err != nil {
		return err
	} else if forPage != nil {
		defer forPage.Close()
	}
	log, flush := streams.StartTextLog(cmd)
	defer flush()
	a, unopened := f.archive.open(cmd)
	if unopened != nil {
		if a, err = f.rebuildFolder(cmd, log, unopened); err != nil {
			return err
		}
	}
	s, err := f.newService(cmd, a, log)
	if err != nil {
		return err
	}
	if unopened != nil {
		s.StandBy()
	}
	if listener != nil {
		server := &http.Server{Handler: s.Metrics(), ReadHeaderTimeout: time.Minute}
		defer server.Close()
		go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	}
	log.Info("following", "mesh", a.Genesis.Name)
	var caring sync.WaitGroup
	defer caring.Wait()
	caring.Go(func() { (&carer{careFlags: f.care, service: s, folder: a}).run(cmd.Context(), forPage) })
	s.Run(cmd.Context())
	return nil
}

func (f *repairFlags) newService(cmd *cobra.Command, a *archive.Archive, log *slog.Logger) (_ *service.Service, err error) {
	watch := f.watch(cmd, a)
	if watch.client, err = f.copies.mesh.Client(cmd, a); err != nil {
		return nil, err
	}
	if err := f.copies.prepare(cmd, a); err != nil {
		return nil, err
	}
	f.copies.ReportDamage = watch.reportDamage
	inspections, err := f.inspections(a, watch.client)
	if err != nil {
		return nil, err
	}
	return service.New(cmd.Context(), service.Config{
		Inspections: inspections, RereadEvery: time.Duration(f.rereadEvery),
		Open: func() (*archive.Archive, error) {
			a, err := f.archive.open(cmd)
			if err == nil {
				a.Progress, a.Warn, a.GivesWay = func(_, _ uint64) {}, func(text string) { log.Warn(text) }, true
				a.Phrase = func() (keys.Phrase, error) { return keys.Phrase{}, archive.ErrNeedsRoot }
			}
			return a, err
		},
		DialBack: fetch.New(fetch.Config{Allow: watch.client.Allowed(), OnlyIPv4: true}).HTTPClient(),
		Verdicts: &sharedWatch{watch: watch},
		Workers:  f.workers,
		Asked:    f.policy, How: f.copies.Copying, Offline: f.archive.noSubmit, Servers: f.copies.mesh.Options.Servers, Log: log,
	})
}

// inspections returns nil if there are to be none. Outside a test mesh the pace is bounded,
// since quicker tests would fall into one outage, and cost volunteers more than they were told.
func (f *repairFlags) inspections(a *archive.Archive, c *client.Client) (*service.Inspections, error) {
	if f.noInspections || a.Genesis == nil {
		return nil, nil
	}
	least := inspector.DefaultGap(a.Genesis.Schedule, a.Version.Charter().Params) / 2
	if a.Genesis.Test {
		least = 100 * time.Millisecond
	}
	if f.inspectEvery != 0 && (f.inspectEvery < least || f.inspectEvery > 7*24*time.Hour) {
		return nil, exit.UsageError(fmt.Errorf("--inspect-every must be from %v to a week in this mesh", least))
	}
	return &service.Inspections{Gap: f.inspectEvery, Adopted: adoptedBy(c), Complaints: c.ComplaintsAt}, nil
}

// listenForMetrics returns nil if no metrics are asked for. A process that holds the archive's key never listens to the public.
func (f *repairFlags) listenForMetrics() (net.Listener, error) {
	if f.metrics == "" {
		return nil, nil
	}
	address, err := net.ResolveTCPAddr("tcp", f.metrics)
	if err != nil {
		return nil, exit.UsageError(fmt.Errorf("--metrics: %w", err))
	}
	if !f.copies.DryRun && mayBePublic(address) {
		return nil, exit.UsageError(errors.New("this process holds the archive's key, so --metrics needs a loopback or private address, such as 127.0.0.1:7602; one with --dry-run holds no key, and may listen anywhere"))
	}
	listener, err := port.Listen(address.String())
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	return listener, nil
}

func mayBePublic(address *net.TCPAddr) bool {
	return address.IP == nil || address.IP.IsUnspecified() || fetch.Permitted(address.AddrPort().Addr().Unmap(), nil)
}

// rebuildFolder does what 'archive recover' does, for a folder that cannot be opened. Without a genesis it returns unopened.
func (f *repairFlags) rebuildFolder(cmd *cobra.Command, log *slog.Logger, unopened error) (*archive.Archive, error) {
	reach := &f.copies.mesh
	genesis, err := mesh.LoadGenesis(cmp.Or(reach.Genesis, filepath.Join(f.archive.dir, archive.GenesisFile)))
	if err != nil && reach.Genesis == "" {
		return nil, fmt.Errorf("%w; to take over a running mesh, give --genesis", unopened)
	} else if err != nil {
		return nil, err
	}
	log.Info("fetching the catalog and the names from the mesh", "folder", f.archive.dir)
	a, err := recovery.Adopt(cmd.Context(), f.archive.dir, f.archive.key, genesis, reach.Options.Servers...)
	if err != nil {
		return nil, err
	}
	defer f.archive.connect(cmd, a).Close()
	fetcher, err := reach.Fetcher(a)
	if err != nil {
		return nil, err
	}
	got, err := recovery.Recover(cmd.Context(), a, recovery.Recovery{Servers: reach.Options.Servers, Fetcher: fetcher})
	if got == nil {
		return nil, err
	}
	if err != nil && !f.copies.DryRun { // repair needs only the catalog
		log.Error("the names are not recovered; run 'archive recover' later", "error", err)
	}
	return a, nil
}

// A sharedWatch lets the service's loops, each with its own handle on the folder, share one verdictWatch.
type sharedWatch struct {
	mu    sync.Mutex
	watch *verdictWatch
}

func (s *sharedWatch) Latest(a *archive.Archive) (*health.Health, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watch.archive = a
	return s.watch.latestIfAny()
}

func (s *sharedWatch) LatestOrLate(a *archive.Archive) *health.Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watch.archive = a
	return s.watch.latestOrLate()
}
