// History records what a mesh and its clients do under faults, and checks the
// record against the promises. It shares no code with the product.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/history/check"
	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/history/rig"
)

const usage = `usage: history COMMAND [flags]

  local     play a scenario on this machine, and check it
  lab       record a meshlab scenario, which has liars, and check it
  watch     record a meshlab scenario that runs on other machines
  found     make the setup for separate machines
  machine   play one machine's part, until it is stopped
  wait      return at a moment of the run, to time a fault from outside
  check     check the records under a folder

"history COMMAND -h" lists the flags. The exit code is 1 if a promise broke.`

func main() {
	commands := map[string]func(context.Context) error{
		"local": local, "lab": lab, "watch": watch, "found": found, "machine": machine, "wait": wait, "check": checkOnly,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "history:", err)
		os.Exit(1)
	}
}

var flags = flag.NewFlagSet("history", flag.ExitOnError)

// path declares a flag that holds an absolute path. It is required unless it has a default.
func path(name, fallback, help string) *string {
	value := new(string)
	flags.Func(name, help, func(s string) (err error) {
		*value, err = filepath.Abs(s)
		return err
	})
	if *value = fallback; fallback == "" {
		required[name] = value
	}
	return value
}

var required = map[string]*string{}

// program declares the flag for a program, which by default is beside this one.
func program(name string) *string {
	self, _ := os.Executable() // without it, the flag has no use either
	return path(name, filepath.Join(filepath.Dir(self), name), "the "+name+" `program` (default: beside this one)")
}

func parse() {
	_ = flags.Parse(os.Args[2:]) // exits on an error
	for name, value := range required {
		if *value == "" {
			fmt.Fprintf(os.Stderr, "history: --%s is required\n", name)
			os.Exit(2)
		}
	}
}

func local(ctx context.Context) error {
	file, out, product := path("scenario", "", "scenario `file`"), path("out", "", "new `folder` for the record"), program("auditmesh")
	seed := flags.Uint64("seed", 0, "replace the scenario's faults with random ones")
	slow := flags.Int("slow", 1, "stretch the scenario's time by this `factor`, for a machine with few cores")
	if parse(); *slow < 1 || *slow > 100 {
		return fmt.Errorf("--slow is %d; it must be from 1 to 100", *slow)
	}
	scenario, err := rig.LoadScenario(*file)
	if err != nil {
		return err
	}
	if *seed != 0 {
		scenario.Shuffle(*seed)
	}
	scenario.SlowDown(*slow)
	if os.Getpid() == 1 {
		return rig.Local(ctx, scenario, *product, *out)
	}
	sandbox := exec.CommandContext(ctx, rig.Sandbox[0], slices.Concat(rig.Sandbox[1:], os.Args)...)
	if sandbox.Stderr = os.Stderr; sandbox.Run() != nil {
		return errors.New("the run failed; it needs unshare, ip and user namespaces")
	}
	return judge(*out, -1)
}

func lab(ctx context.Context) error {
	file, out := path("scenario", "", "meshlab's scenario `file`"), path("out", "", "new `folder` for the record")
	product, meshlab := program("auditmesh"), program("meshlab")
	liars := flags.Int("liars", 0, "how many auditors lie or attack in the scenario")
	parse()
	if err := errors.Join(os.MkdirAll(filepath.Dir(*out), 0o755), os.Mkdir(*out, 0o755)); err != nil {
		return err
	}
	if err := rig.Lab(ctx, *meshlab, *file, *product, *out, *liars); err != nil {
		return err
	}
	return judge(*out, -1)
}

func watch(ctx context.Context) error {
	file, genesis := path("scenario", "", "meshlab's scenario `file`"), flags.String("genesis", "genesis.json", "the mesh's genesis: a `file`, or an auditor's URL for it")
	data, out := path("data", "", "`folder` for the clients' state"), path("out", "", "`folder` for the record")
	product := program("auditmesh")
	catalog := flags.String("catalog", "", "a `folder` that has the catalog (default: download it from the auditors)")
	allow := flags.String("allow", "10.0.0.0/8", "the private `network` that the mesh is in")
	liars := flags.Int("liars", 0, "how many auditors lie or attack in the scenario")
	parse()
	outsider, err := rig.NewOutsider(*file, *product, *data, *out, *liars)
	if err != nil {
		return err
	}
	outsider.Allow, outsider.Catalog = *allow, *catalog
	return outsider.WatchFromAfar(ctx, *genesis)
}

func found(context.Context) error {
	file, dir, product := path("scenario", "", "scenario `file`"), path("setup", "", "new `folder`, to copy to every machine"), program("auditmesh")
	hosts := flags.String("hosts", "", "the auditors' machines and then two for providers, with commas between")
	allow := flags.String("allow", "10.0.0.0/8", "the private `network` that they are in")
	warmup := flags.Duration("start", time.Minute, "time until the first epoch")
	parse()
	scenario, err := rig.LoadScenario(*file)
	if err != nil {
		return err
	}
	setup := &rig.Setup{Scenario: scenario, Hosts: strings.Split(*hosts, ","), Allow: *allow}
	return setup.Found(*product, *dir, *warmup)
}

func machine(ctx context.Context) error {
	dir, product := path("setup", "", "the setup `folder`"), program("auditmesh")
	data, out := path("data", "", "`folder` for the product's state"), path("out", "", "`folder` for the record")
	index := flags.Int("index", -1, "this machine's place among the hosts, from 0")
	parse()
	setup, err := rig.OpenSetup(*dir)
	if err != nil {
		return err
	}
	return (&rig.Machine{Setup: setup, Index: *index, Product: *product, Data: *data, Out: *out}).Play(ctx)
}

func wait(ctx context.Context) error {
	dir := path("setup", "", "the setup `folder`")
	until := flags.String("until", "", "a `moment` such as \"cutoff 3 - 20ms\"")
	parse()
	var moment rig.Moment
	setup, err := rig.OpenSetup(*dir)
	if err = errors.Join(err, moment.UnmarshalText([]byte(*until))); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(moment.In(setup.Genesis()))):
	}
	return ctx.Err()
}

func checkOnly(context.Context) error {
	dir := path("record", "", "`folder` with the records of all machines, and the logs of meshlab's farms if there are any")
	provider := flags.Int("provider", -1, "also print, for each epoch, the conduct and the row of the provider with this `ID`")
	parse()
	return judge(*dir, *provider)
}

// judge prints the report, with the details of one provider unless that is -1.
func judge(dir string, provider int) error {
	events, err := record.Load(dir)
	if err != nil {
		return err
	}
	if events, err = record.AddFarms(events, dir); err != nil {
		return err
	}
	history, err := check.Decode(events)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	history.PrintEpochs(os.Stdout)
	if history.PrintLoad(os.Stdout); provider >= 0 {
		history.PrintProvider(os.Stdout, provider)
	}
	report := history.Judge()
	if report.Print(os.Stdout); report.Broken() {
		return fmt.Errorf("a promise broke; the record is in %s", dir)
	}
	return nil
}
