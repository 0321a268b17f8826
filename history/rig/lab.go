package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// Outsider is a machine that has no part in a meshlab run, and uses its mesh as any client could.
type Outsider struct {
	Machine
	plan labPlan
}

// labPlan is what the recorder reads of a meshlab scenario.
type labPlan struct {
	Auditors, Providers, Epochs int
	Patience                    time.Duration  // how long the auditors run after the last cutoff
	Generated                   bool           `yaml:"outcomes_generated"`
	Groups                      map[string]int `yaml:"auditor_groups"`
	Acts                        []labAct
}

type labAct struct {
	Do, Auditors string
	From, Until  Moment
}

// troubled counts, for each epoch, the auditors that an act may keep from reporting.
func (p labPlan) troubled(g *format.Genesis) map[int]int {
	counts := map[int]int{}
	for epoch := 1; epoch <= p.Epochs; epoch++ {
		counts[epoch] = 0
		for _, a := range p.Acts {
			if slices.Contains([]string{"kill", "pause", "partition", "full_disk", "skew"}, a.Do) &&
				a.From.In(g).Before(g.Cutoff(epoch).Add(record.Settle)) &&
				(a.Until.Epoch == 0 || a.Until.In(g).Add(record.Settle).After(g.Start(epoch))) {
				counts[epoch] += cmp.Or(p.Groups[a.Auditors], p.Auditors)
			}
		}
	}
	return counts
}

// NewOutsider prepares to record a meshlab scenario.
func NewOutsider(scenario, product, data, out string, liars int) (*Outsider, error) {
	plan := labPlan{Patience: time.Minute}
	file, err := os.ReadFile(scenario)
	if err = errors.Join(err, yaml.Unmarshal(file, &plan)); err != nil {
		return nil, err
	}
	setup := &Setup{
		Scenario: &Scenario{Auditors: plan.Auditors, Providers: plan.Providers, Clients: 3, Think: 100 * time.Millisecond},
		Run:      record.Run{Version: record.Version, Epochs: plan.Epochs, Liars: liars, Generated: plan.Generated},
		Allow:    "127.0.0.0/8", dir: data,
	}
	setup.Run.OnlyFloods = plan.Acts != nil && !slices.ContainsFunc(plan.Acts, func(a labAct) bool { return a.Do != "flood" })
	return &Outsider{Machine{Setup: setup, Index: plan.Auditors, Product: product, Data: data, Out: out}, plan}, nil
}

// Lab runs a meshlab scenario on this machine, and records all that its auditors serve.
func Lab(ctx context.Context, meshlab, scenario, product, out string, liars int) error {
	o, err := NewOutsider(scenario, product, filepath.Join(out, "data"), filepath.Join(out, "outsider"), liars)
	if err != nil {
		return err
	}
	dir := filepath.Join(out, "meshlab")
	lab := exec.CommandContext(ctx, meshlab, "run", scenario, "--out", dir)
	lab.Stdout, lab.Stderr = os.Stderr, os.Stderr
	if err := lab.Start(); err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		if err := lab.Wait(); err != nil {
			fmt.Fprintln(os.Stderr, "meshlab:", err) // its opinion is no part of the record
		}
		stop()
	}()
	if err := o.begin(running, filepath.Join(dir, "genesis.json")); err != nil {
		return err
	}
	for _, w := range o.watchers() {
		go func() { _ = w.run(running, o.Run.Epochs, func() error { return nil }) }() // fails only if done does
	}
	go o.gaugeLab(running, lab.Process.Pid, dir)
	var tasks errgroup.Group
	tasks.Go(func() error { return o.recompute(running) })
	for range o.Scenario.Clients {
		tasks.Go(func() error { return o.useMesh(running) })
	}
	return tasks.Wait()
}

// begin waits for the genesis, which is a file or a URL, and for an auditor that names some items, and starts the record.
func (o *Outsider) begin(ctx context.Context, genesis string) (err error) {
	for o.genesis == nil {
		if !sleep(ctx, record.Tick) {
			return fmt.Errorf("%s never became a genesis", genesis)
		}
		if strings.HasPrefix(genesis, "http://") {
			_, o.Run.Genesis = get(ctx, genesis)
		} else {
			o.Run.Genesis, _ = os.ReadFile(genesis)
		}
		o.genesis, _ = format.ParseGenesis(o.Run.Genesis) // nil until it is whole
	}
	if err := errors.Join(os.MkdirAll(o.path("archive"), 0o755), os.WriteFile(o.path("archive/genesis.json"), o.Run.Genesis, 0o644)); err != nil {
		return err
	}
	for len(o.Run.Items) == 0 {
		if !sleep(ctx, record.Tick) {
			return errors.New("no auditor served the catalog")
		}
		o.Run.Items = o.sampleItems(ctx)
	}
	if !o.Run.Afar { // separate machines may have faults that the scenario does not list
		o.Run.Troubled = o.plan.troubled(o.genesis)
	}
	if o.log, err = record.Create(o.Out); err == nil {
		o.write(record.Event{Run: &o.Run})
	}
	return err
}

// sampleItems reads the first few hundred items of the catalog. IDs are hashes, so that is a fair sample.
func (o *Outsider) sampleItems(ctx context.Context) map[string]record.Item {
	url := o.genesis.Charter.Roster[rand.N(o.genesis.Charter.N())].URL + "/v1/changes/1"
	_, header := getRange(ctx, url, 0, format.ChangeHeaderSize)
	if len(header) != format.ChangeHeaderSize {
		return nil
	}
	_, records := getRange(ctx, url, format.ItemsAt(header), 32<<10)
	items := map[string]record.Item{}
	for id, item := range format.Items(records) {
		holders := slices.Sorted(maps.Keys(item.Due))
		if !slices.ContainsFunc(holders, func(holder int) bool { return item.Due[holder] > 0 }) {
			items[id] = record.Item{Holders: holders}
		}
	}
	return items
}

func (o *Outsider) watchers() (watchers []*watcher) {
	for _, a := range o.genesis.Charter.Roster {
		watchers = append(watchers, &watcher{log: o.log, genesis: o.genesis, seat: a.ID, url: a.URL})
	}
	return watchers
}
