// Command standin measures one real auditor of a full-scale mesh on one machine.
//
// The auditor has a core to itself, and makes every challenge of one-minute epochs
// against a farm. A chorus plays its 299 peers over real connections. Run it on four
// cores or more:
//
//	go run ./internal/lab/standin -day bad -dir /tmp/standin -core 0
//
// For ten times the scale, add -hourly -epoch 2m -providers 400000 -items 6700000.
// With -items 120000000 it needs -warm-up 4m, 25 GB of disk and 15 GB of memory.
//
// With -lookups 10000 it also gets its share of that many look-ups a second.
//
// It leaves out rounds of agreement after the first, re-runs of jobs, and
// what a network costs the kernel beyond loopback.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/lab/farm"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// copiesPerProvider is the proportion in a real catalog.
const copiesPerProvider = 900

// calmScenario makes up for a smaller catalog with fewer copies to a run, as far as the parameter's range allows.
func calmScenario() string {
	n := *providers
	perRun := max(100, int(mesh.DefaultParams().PlacementsPerRun)**items**copies/(copiesPerProvider*n))
	return fmt.Sprintf(`
auditors: 300
providers: %d
items: %d
copies: %d
large_percent: %v
epochs: 1
epoch: %v
farms: 1
params: {placements_per_run: %d, batch_providers: %d}
provider_groups: {shy: %d, holed: %d, dead: %d, flaky: %d, giant: 1}
largest: giant
`, n, *items, *copies, *large, *length, perRun, n, n*5/100, n*2/100, n*3/100, n/5)
}

const badActs = `acts:
  - {do: drop, providers: shy}
  - {do: lose, providers: holed, percent: 10, how: silence}
  - {do: drop, providers: dead}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: giant}
`

var days = map[string]day.Day{
	"calm":   {Jobs: 21_000},
	"bad":    {Bad: true, Jobs: 63_000, Losses: 20_000},
	"limits": {Bad: true, Worst: true, Jobs: 63_000, Losses: 20_000},
}

var (
	dayName   = flag.String("day", "bad", "calm, bad, or limits, on which liars take all the memory that they can")
	dir       = flag.String("dir", "out/standin", "folder for the catalog, which later runs reuse, and for logs and profiles")
	core      = flag.String("core", "0", "the auditor's core, which this process should not use")
	port      = flag.Int("port", 10000, "lowest of the 1,000 ports to use")
	epochs    = flag.Int("epochs", 3, "epochs to run")
	profile   = flag.String("profile", "", "profile the auditor: close, epoch or heap")
	providers = flag.Int("providers", 40_000, "providers in the catalog")
	items     = flag.Int("items", 1_620_000, "items in the catalog")
	copies    = flag.Int("copies", 3, "holders of each item; a shard has one")
	large     = flag.Float64("large", 0.05, "percent of the items that are large, and so have long proofs")
	jobs      = flag.Int("jobs", 0, "new jobs in each epoch, if not as many as the day has")
	warmUp    = flag.Duration("warm-up", 12*time.Second, "time for the chorus to connect, and for the farm to number its items: a million take a core up to 3.5 s")
	length    = flag.Duration("epoch", time.Minute, "length of an epoch")
	hourly    = flag.Bool("hourly", false, "make real challenges at the rate of hourly epochs, and generate passes for the rest")
	lookups   = flag.Float64("lookups", 0, "reads that clients begin each second, over the whole mesh")
	searching = flag.Float64("searching", 0, "share of those that also ask every auditor for its latest verdict")
	part      = flag.String("role", "", "for the processes that this one starts")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	run := supervise
	if *part != "" {
		run = play
	}
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "standin:", err)
		os.Exit(1)
	}
}

// supervise runs the chorus, and starts the farm and the auditor.
func supervise(ctx context.Context) error {
	d, known := days[*dayName]
	if !known {
		return fmt.Errorf("no day is named %q", *dayName)
	}
	d.Jobs = cmp.Or(*jobs, d.Jobs)
	w, founding, err := found(d)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g, err := w.Genesis(founding.Ref().Root)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(runDir(), world.GenesisFile), g.Encode(), 0o644); err != nil {
		return err
	}
	if *lookups > 0 {
		if err := saveBulletin(w, g); err != nil {
			return err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	farmer := exec.CommandContext(ctx, self, append(os.Args[1:], "-role=farm")...)
	subject := exec.CommandContext(ctx, "taskset", append([]string{"-c", *core, self, "-role=auditor"}, os.Args[1:]...)...)
	subject.Stdout, subject.Stderr, farmer.Stderr = os.Stdout, os.Stderr, os.Stderr
	clients := exec.CommandContext(ctx, self, append(os.Args[1:], "-role=crowd")...)
	clients.Stdout, clients.Stderr = os.Stdout, os.Stderr
	if err := errors.Join(farmer.Start(), subject.Start(), clients.Start()); err != nil {
		return err
	}
	go func() {
		if err := runChorus(ctx, w, g, founding, d); err != nil {
			fmt.Fprintln(os.Stderr, "chorus:", err)
			stop()
		}
	}()
	err = subject.Wait()
	stop()
	_ = errors.Join(farmer.Wait(), clients.Wait()) // they were killed
	return err
}

func runDir() string { return filepath.Join(*dir, "run") }

// found prepares the run's folder, with the catalog in the auditor's.
func found(d day.Day) (*world.World, *catalog.Version, error) {
	text := calmScenario()
	if d.Bad {
		text += badActs
	}
	s, err := scenario.Parse([]byte(text))
	if err := errors.Join(err, os.RemoveAll(runDir()), os.MkdirAll(runDir(), 0o755)); err != nil {
		return nil, nil, err
	}
	local := []string{"127.0.0.1"}
	plan := world.Plan{Hosts: world.Hosts{Auditors: local, Providers: local, Clients: local, Port: *port, Allow: fetch.Loopback}, Slow: 1}
	w := world.New(s, plan.Hosts, time.Now())
	kept := filepath.Join(*dir, "catalog-"+w.CatalogKey())
	store, err := catalog.Open(kept)
	if err != nil {
		return nil, nil, err
	}
	founding, err := store.Latest()
	if err != nil {
		if founding, err = w.Found(store); err != nil {
			return nil, nil, err
		}
	}
	if err := world.LinkTree(kept, filepath.Join(runDir(), "data", auditor.CatalogDir)); err != nil {
		return nil, nil, err
	}
	plan.Start = time.Now().Add(*warmUp)
	return world.New(s, plan.Hosts, plan.Start), founding, plan.Save(runDir(), []byte(text))
}

// play is the process of the farm, the clients or the auditor.
func play(ctx context.Context) error {
	w, _, worldErr := world.Load(runDir())
	g, genesisErr := mesh.LoadGenesis(filepath.Join(runDir(), world.GenesisFile))
	if err := errors.Join(worldErr, genesisErr); err != nil {
		return err
	}
	switch {
	case *part == "auditor":
		return runSubject(ctx, w, g)
	case *part == "crowd" && *lookups > 0:
		return runCrowd(ctx, w, g)
	case *part == "crowd":
		return nil
	}
	log, err := record.Open(runDir(), "farm")
	if err != nil {
		return err
	}
	return farm.Run(ctx, w, g, 0, "", log)
}
