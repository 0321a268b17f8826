// Package rig runs a mesh of real auditmesh processes, gives it load and
// faults, and records what happens. It uses only the commands and the HTTP API.
package rig

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/auditmesh/auditmesh/history/format"
)

// Scenario describes a run. Machine i runs auditor i and some
// clients. Two further machines run the providers, the even and the odd ones.
type Scenario struct {
	Auditors, Providers, Items, Epochs int
	// The last of the auditors and of the providers may be spare: they run, and wait for an act to add them.
	SpareAuditors  int `yaml:"spare_auditors"`
	SpareProviders int `yaml:"spare_providers"`
	Epoch, Grace   time.Duration
	Params         map[string]int
	Clients        int           // processes at a time on each auditor's machine
	Think          time.Duration // their mean pause between commands
	Acts           []Act
}

// Act is one fault. history/README.md lists them.
type Act struct {
	Do          string
	From, Until Moment
	Machines    []int
	Others      []int
	OneWay      bool `yaml:"one_way"`
	Disk        string
	Providers   []int
	Percent     int
	Path        string // of the reads that "drop" drops: "ordinary", "datagram" or else both
	Kbit        int
	Run         string        // the command of an "archive" act
	On, Off     time.Duration // if set, the fault comes and goes
}

// The kinds of act: those that last until a moment, and those that happen once.
var (
	lasting = []string{"kill", "pause", "starve", "full_disk", "crash", "partition", "throttle", "flood", "drop", "lose"}
	sudden  = []string{"archive", "erase", "prune"}
)

func (a Act) covers(t time.Time, g *format.Genesis) bool {
	return t.After(a.From.In(g)) && t.Before(a.Until.In(g))
}

// Moment is a time such as "cutoff 3 - 20ms" or "start 2".
type Moment struct {
	Cutoff bool
	Epoch  int
	Offset time.Duration
}

var momentPattern = regexp.MustCompile(`^(start|cutoff)(\d+)([+-].+)?$`)

// UnmarshalText reads a moment.
func (m *Moment) UnmarshalText(text []byte) (err error) {
	parts := momentPattern.FindStringSubmatch(strings.ReplaceAll(string(text), " ", ""))
	if parts == nil {
		return fmt.Errorf("%q is not a moment like \"cutoff 3 - 20ms\"", text)
	}
	m.Cutoff = parts[1] == "cutoff"
	if m.Epoch, err = strconv.Atoi(parts[2]); err == nil && parts[3] != "" {
		m.Offset, err = time.ParseDuration(parts[3])
	}
	return err
}

// MarshalText writes a moment.
func (m Moment) MarshalText() ([]byte, error) {
	mark, sign := "start", "+"
	if m.Cutoff {
		mark = "cutoff"
	}
	if m.Offset < 0 {
		sign = "-"
	}
	return fmt.Appendf(nil, "%s %d %s %v", mark, m.Epoch, sign, m.Offset.Abs()), nil
}

// In returns the moment's time in a mesh.
func (m Moment) In(g *format.Genesis) time.Time {
	if m.Cutoff {
		return g.Cutoff(m.Epoch).Add(m.Offset)
	}
	return g.Start(m.Epoch).Add(m.Offset)
}

// Machines returns the number of machines.
func (s *Scenario) Machines() int { return s.Auditors + 2 }

func (s *Scenario) machineOf(provider int) int { return s.Auditors + provider%2 }

// SlowDown stretches the scenario's time, so that a small machine can do the
// same work under the same faults. The checker's own limits stay as they are.
func (s *Scenario) SlowDown(factor int) {
	durations := []*time.Duration{&s.Epoch, &s.Grace, &s.Think}
	for i := range s.Acts {
		durations = append(durations, &s.Acts[i].From.Offset, &s.Acts[i].Until.Offset)
	}
	for _, d := range durations {
		*d *= time.Duration(factor)
	}
	if _, set := s.Params["answer_ms"]; set {
		s.Params["answer_ms"] *= factor
	}
}

// LoadScenario reads a scenario file.
func LoadScenario(path string) (*Scenario, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(Scenario)
	decoder := yaml.NewDecoder(bytes.NewReader(file))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Auditors-s.SpareAuditors < 4 || s.Machines() > 250 || s.Providers-s.SpareProviders < 4 || s.Items < s.Providers || s.Epochs < 1 || s.Think <= 0 {
		return nil, fmt.Errorf("%s needs 4 to 248 auditors, 4 providers, an item for each, an epoch and a think time", path)
	}
	for i, a := range s.Acts {
		known := slices.Contains(lasting, a.Do) && a.Until.Epoch != 0 || slices.Contains(sudden, a.Do)
		if !known || !slices.Contains([]string{"", "empty", "old", "damaged"}, a.Disk) || !slices.Contains([]string{"", "ordinary", "datagram"}, a.Path) || a.From.Epoch == 0 ||
			slices.ContainsFunc(slices.Concat(a.Machines, a.Others), func(m int) bool { return m < 0 || m >= s.Machines() }) {
			return nil, fmt.Errorf("%s: act %d has an unknown kind, disk, path or machine, or lacks from or until", path, i+1)
		}
	}
	s.unroll()
	return s, nil
}

// unroll replaces each act that comes and goes with one for each of its spells.
func (s *Scenario) unroll() {
	since := func(m Moment) time.Duration {
		if m.Cutoff {
			m.Offset += s.Epoch + s.Grace
		}
		return time.Duration(m.Epoch)*s.Epoch + m.Offset
	}
	var acts []Act
	for _, a := range s.Acts {
		if a.On <= 0 || a.Off <= 0 {
			acts = append(acts, a)
			continue
		}
		for spell := a; since(spell.From)+a.On < since(a.Until); spell.From.Offset += a.On + a.Off {
			spell.Until = spell.From
			spell.Until.Offset += a.On
			acts = append(acts, spell)
		}
	}
	s.Acts = acts
}
