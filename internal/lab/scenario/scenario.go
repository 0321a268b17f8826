// Package scenario reads the files that say what a laboratory run contains and
// what goes wrong in it.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Scenario describes one run. Everything random follows from Seed.
type Scenario struct {
	// Real runs the shipped program in every part: auditors, providers, clients and the archive. Machine i
	// has auditor i and some clients. Two more have the even and the odd providers, and the first of those the archive.
	// Otherwise providers and clients are simulated, and auditors can lie.
	Real bool `yaml:"real"`

	Seed      uint64 `yaml:"seed"`
	Auditors  int    `yaml:"auditors"`
	Providers int    `yaml:"providers"`
	Items     int    `yaml:"items"`
	Copies    int    `yaml:"copies"`
	// The last of the auditors and of the providers of a real run may be spare: they run, and wait for an act to add them.
	SpareAuditors  int `yaml:"spare_auditors"`
	SpareProviders int `yaml:"spare_providers"`
	// LargePercent is the share of items that have about 160 MB. Clients leave those alone.
	LargePercent float64 `yaml:"large_percent"`

	Epochs int               `yaml:"epochs"`
	Epoch  time.Duration     `yaml:"epoch"`
	Grace  time.Duration     `yaml:"grace"`
	Slots  int               `yaml:"slots"`
	Params map[string]uint64 `yaml:"params"`
	// SkipFirstEpoch starts the run near the end of epoch 1, whose outcomes are generated during
	// the warm-up. Hourly epochs then have a verdict within seconds, and no challenges to make up.
	SkipFirstEpoch bool `yaml:"skip_first_epoch"`
	// End, if set, keeps the run going after its last verdict.
	End Moment `yaml:"end"`
	// Warmup is the time for processes to start and connect before the first epoch that is not skipped.
	Warmup time.Duration `yaml:"warmup"`
	// Patience is how long after the last cutoff or fault a verdict may take.
	Patience time.Duration `yaml:"patience"`
	// Keep is how long auditors serve history. Zero is the product's default.
	Keep time.Duration `yaml:"keep"`

	// Generated replaces challenges with the outcomes that they would have had.
	Generated bool `yaml:"outcomes_generated"`
	// RealPercent of the providers are challenged even so. A short epoch can then have an hourly one's load.
	RealPercent int `yaml:"real_percent"`
	// Farms is the number of processes that host providers, on each of their machines.
	Farms   int     `yaml:"farms"`
	Clients Clients `yaml:"clients"`
	Network Network `yaml:"network"`
	// Stripes is the number of full stripes in the catalog, beside Items, which have whole copies.
	Stripes int      `yaml:"stripes"`
	Daemons Daemons  `yaml:"daemons"`
	Changes []Change `yaml:"changes"`
	// Ingest has the archive list so many new stripes in a change, again and again. They have no bytes, and are never due.
	Ingest struct {
		Every   time.Duration `yaml:"every"`
		Stripes int           `yaml:"stripes"`
	} `yaml:"ingest"`

	// Profiled is how many honest auditors write profiles around each cutoff.
	Profiled int `yaml:"profiled"`

	// Groups give a name to so many auditors or providers, drawn at random.
	// No two share a member.
	AuditorGroups  map[string]int `yaml:"auditor_groups"`
	ProviderGroups map[string]int `yaml:"provider_groups"`
	// Largest names a group of providers that is made of the largest instead.
	Largest string `yaml:"largest"`
	Acts    []Act  `yaml:"acts"`

	// Slowdown is how many times SlowDown has stretched time.
	Slowdown int `yaml:"-"`
}

// Clients describes the load. Every client follows the verdict, and looks up a
// row under each new one. The rates are for all clients together.
type Clients struct {
	Count int `yaml:"count"`
	// Processes is the number on each of their machines.
	Processes int `yaml:"processes"`
	// Think is the mean pause between two commands, which are a real run's only load.
	Think            time.Duration `yaml:"think"`
	LookupsPerSecond float64       `yaml:"lookups_per_second"`
	ReadsPerSecond   float64       `yaml:"reads_per_second"`
	JobsPerEpoch     int           `yaml:"jobs_per_epoch"`
	// NewPerSecond is the rate of reads by new clients. Each has an empty state folder, and reads once.
	NewPerSecond float64 `yaml:"new_per_second"`
	// JobSurge, if it is set, changes the rate of jobs from a moment on.
	JobSurge struct {
		From  Moment  `yaml:"from"`
		Times float64 `yaml:"times"`
	} `yaml:"job_surge"`
}

// Daemons describes the providers that follow verdicts and check their copies, by the daemon's own code.
type Daemons struct {
	// Count is the least number. All providers that have the act Unserved are among them.
	Count int `yaml:"count"`
	// Hold is the time after each cutoff in which they begin no look for a verdict. A daemon waits
	// for a part of a slot by itself, so with short epochs it would meet the close, as no real one does.
	Hold time.Duration `yaml:"hold"`
}

// Change lists new stripes, which have no bytes and are never due.
type Change struct {
	// At is when the archive's uploads begin.
	At      Moment `yaml:"at"`
	Stripes int    `yaml:"stripes"`
	// Kbit caps each upload, each second. Zero is no cap.
	Kbit int `yaml:"kbit"`
	// Early is how many uploads begin some seconds sooner, so that only a part of the auditors has the change at At.
	Early int `yaml:"early"`
}

// Network spreads auditors over sites in turn, and slows the links between sites.
type Network struct {
	Sites     int           `yaml:"sites"`
	RoundTrip time.Duration `yaml:"round_trip"`
	// Mbit caps each link between sites, each way, in Mbit/s. Zero is no cap.
	Mbit float64 `yaml:"mbit"`
}

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse decodes and checks a scenario.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{
		Seed: 1, Copies: 3, Epochs: 2, Slots: mesh.StandardSlots, Farms: 2, Slowdown: 1,
		Warmup: 5 * time.Second, Patience: time.Minute,
		Clients: Clients{Count: 10, Processes: 1},
		Network: Network{Sites: 1},
	}
	dec := yaml.NewDecoder(bytes.NewReader(data))
	dec.KnownFields(true)
	if err := dec.Decode(s); err != nil {
		return nil, err
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	s.unroll()
	return s, nil
}

// Limits of a real run.
const (
	// ProviderMachines is how many machines its providers have.
	ProviderMachines = 2
	maxMachines      = 250
	minFounders      = 4
)

// Machines returns how many numbers an act's lists of auditors can name. In a real run, the last stand for the providers' machines.
func (s *Scenario) Machines() int {
	if s.Real {
		return s.Auditors + ProviderMachines
	}
	return s.Auditors
}

// checkReal checks the fields that only one kind of run has.
func (s *Scenario) checkReal() error {
	c := s.Clients
	if !s.Real {
		if s.SpareAuditors != 0 || s.SpareProviders != 0 || c.Think != 0 {
			return errors.New("spare_auditors, spare_providers and clients.think need real: true")
		}
		return nil
	}
	if s.Generated || s.SkipFirstEpoch || s.End.Set() || s.LargePercent != 0 || s.Keep != 0 || s.Daemons.Count != 0 || s.Network.Sites != 1 || c.LookupsPerSecond+c.ReadsPerSecond+c.NewPerSecond != 0 || c.JobsPerEpoch != 0 || c.Think <= 0 {
		return errors.New("a real run needs clients.think, and has no outcomes_generated, skip_first_epoch, end, large_percent, keep, daemons, network or rates of clients")
	}
	return errors.Join(
		within("the number of machines", s.Machines(), 0, maxMachines),
		within("spare_auditors", s.SpareAuditors, 0, s.Auditors-minFounders),
		within("spare_providers", s.SpareProviders, 0, s.Providers-max(minFounders, s.Copies)),
		within("items", s.Items, s.Providers, 1<<16),
	)
}

// unroll replaces each act that comes and goes with one for each of its spells.
func (s *Scenario) unroll() {
	schedule := s.Schedule(time.Unix(0, 0))
	var acts []Act
	for _, a := range s.Acts {
		if a.On == 0 {
			acts = append(acts, a)
			continue
		}
		for spell := a; spell.From.Time(schedule).Add(a.On).Before(a.Until.Time(schedule)); spell.From.Offset += a.On + a.Off {
			spell.Until = spell.From
			spell.Until.Offset += a.On
			spell.On, spell.Off = 0, 0
			acts = append(acts, spell)
		}
	}
	s.Acts = acts
}

// Schedule returns the mesh's schedule if epoch 1 begins at start.
func (s *Scenario) Schedule(start time.Time) mesh.Schedule {
	schedule := mesh.NewSchedule(start, s.Epoch)
	schedule.Slots = s.Slots
	if s.Grace != 0 {
		schedule.GraceMillis = s.Grace.Milliseconds()
	}
	return schedule
}

// MeshParams returns the default parameters with the scenario's changes.
func (s *Scenario) MeshParams() (mesh.Params, error) {
	p := mesh.DefaultParams()
	for name, value := range s.Params {
		if err := p.Set(name, value); err != nil {
			return p, err
		}
	}
	return p, nil
}

func (s *Scenario) check() error {
	schedule := s.Schedule(time.Unix(0, 0))
	if err := schedule.Check(true); err != nil {
		return err
	}
	params, err := s.MeshParams()
	if err != nil {
		return err
	}
	errs := []error{
		params.Check(schedule, true),
		within("auditors", s.Auditors, mesh.MinAuditors, mesh.MaxAuditors),
		within("providers", s.Providers, 1, 1<<20),
		within("items", s.Items, 1, 1<<29),
		within("copies", s.Copies, 1, min(s.Providers, 8)),
		s.checkStripes(),
		within("stripes", s.Stripes, 0, 1<<22),
		within("daemons.count", s.Daemons.Count, 0, s.Providers),
		within("large_percent", int(math.Floor(s.LargePercent)), 0, 90),
		within("epochs", s.Epochs, 1, 1<<20),
		within("farms", s.Farms, 1, 256),
		within("clients.count", s.Clients.Count, 1, 1<<20),
		within("clients.processes", s.Clients.Processes, 1, 256),
		within("network.sites", s.Network.Sites, 1, s.Auditors),
		s.checkReal(),
		checkGroups("auditor", s.AuditorGroups, s.Auditors),
		checkGroups("provider", s.ProviderGroups, s.Providers),
	}
	if s.Largest != "" && s.ProviderGroups[s.Largest] == 0 {
		errs = append(errs, fmt.Errorf("largest: no group of providers is named %q", s.Largest))
	}
	for i := range s.Acts {
		if err := s.Acts[i].check(s); err != nil {
			errs = append(errs, fmt.Errorf("act %d: %w", i+1, err))
		}
	}
	return errors.Join(errs...)
}

func within(name string, value, low, high int) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %d; it must be from %d to %d", name, value, low, high)
	}
	return nil
}

func checkGroups(kind string, groups map[string]int, total int) error {
	sum := 0
	for name, size := range groups {
		if name == All || name == Rest || size < 1 || size > total {
			return fmt.Errorf("%s group %q needs a name of its own and 1 to %d members", kind, name, total)
		}
		sum += size
	}
	return within("the size of all "+kind+" groups", sum, 0, total)
}

// StripeCode is the code of every stripe.
var StripeCode = stripe.Code{K: 32, N: 80}

func (s *Scenario) checkStripes() error {
	joins := slices.ContainsFunc(s.Acts, func(a Act) bool { return a.Do == Join || a.Do == Leave })
	switch {
	case (s.Stripes != 0 || s.Ingest.Stripes != 0 || len(s.Changes) > 0) && (s.Providers < StripeCode.N || s.Real || joins):
		return errors.New("stripes, changes and ingest need 80 simulated providers, and no act join or leave")
	case s.Ingest.Stripes != 0 && (s.Ingest.Stripes < 0 || s.Ingest.Every < time.Second):
		return errors.New("ingest needs a second or more between changes")
	case slices.ContainsFunc(s.Changes, func(c Change) bool { return !c.At.Set() || c.Stripes < 1 || c.Kbit < 0 }):
		return errors.New("each change needs a time in at, and a number of stripes")
	case s.Daemons.Hold < 0 || s.Daemons.Hold > s.Epoch/2:
		return errors.New("daemons.hold may be at most half an epoch")
	}
	return nil
}
