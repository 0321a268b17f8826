package scenario

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Act is one thing that a group does, or suffers, for a time.
type Act struct {
	Do Verb `yaml:"do"`
	// Auditors and Providers name groups. One is the actor, as the verb's role
	// says, and the other is the target.
	Auditors  string `yaml:"auditors"`
	Providers string `yaml:"providers"`
	// Others is a second group of auditors: the far side of a partition, or the
	// victims of an attack. By default it is everyone else.
	Others string `yaml:"others"`

	From  Moment `yaml:"from"`
	Until Moment `yaml:"until"`

	// Percent is the share of requests, items or targets affected. Zero is all.
	Percent float64       `yaml:"percent"`
	By      time.Duration `yaml:"by"`
	How     string        `yaml:"how"`
	Tail    bool          `yaml:"tail"`    // lose only the second half of each item
	OneWay  bool          `yaml:"one_way"` // lose only what Auditors send
}

// Verb names a behaviour or a fault. scenarios/README.md describes each.
type Verb string

// What providers do.
const (
	Drop       Verb = "drop"
	Slow       Verb = "slow"
	Lose       Verb = "lose"
	AnswerOnly Verb = "answer_only"
	ShutOut    Verb = "shut_out"
	OnOff      Verb = "on_off"
	Replay     Verb = "replay"
	WrongJobs  Verb = "wrong_jobs"
	Join       Verb = "join"
	// RefuseOrdinary drops reads that come over connections, and serves datagrams.
	RefuseOrdinary Verb = "refuse_ordinary"
	// The network does these to a provider's datagrams.
	BlockUDP    Verb = "block_udp"
	SmallMTU    Verb = "small_mtu"
	LosePackets Verb = "lose_packets"
)

// Lies that auditors tell in their reports.
const (
	Cover        Verb = "cover"
	Slander      Verb = "slander"
	SlanderItems Verb = "slander_items"
	SlanderJobs  Verb = "slander_jobs"
	Idle         Verb = "idle"
	Copy         Verb = "copy"
	Coin         Verb = "coin"
)

// Attacks on the protocol.
const (
	Equivocate Verb = "equivocate"
	Withhold   Verb = "withhold"
	Phantom    Verb = "phantom"
	Censor     Verb = "censor"
	Stall      Verb = "stall"
	Flood      Verb = "flood"
)

// Trouble that honest auditors have.
const (
	Kill      Verb = "kill"
	Pause     Verb = "pause"
	Partition Verb = "partition"
	FullDisk  Verb = "full_disk"
	Skew      Verb = "skew"
	Lossy     Verb = "lossy"
	BadMemory Verb = "bad_memory"
	Leave     Verb = "leave"
)

// Ways for a provider to refuse, and for a killed auditor's disk to come back.
const (
	Silence   = "silence"
	Reset     = "reset"
	Missing   = "missing"
	Wrong     = "wrong"
	EmptyDisk = "empty_disk"
	OldDisk   = "old_disk"
	Late      = "late" // a slanderer holds its batches back until just before cutoff
)

// Role says who performs a verb, and whether that makes them dishonest.
type Role uint8

// The roles.
const (
	ByProvider Role = iota + 1
	Lie
	Attack
	Trouble
)

var refusals = []string{Silence, Reset, Missing, Wrong}

var verbs = map[Verb]struct {
	role Role
	hows []string
}{
	Drop: {ByProvider, refusals}, Lose: {ByProvider, refusals}, AnswerOnly: {ByProvider, refusals},
	ShutOut: {ByProvider, refusals}, OnOff: {ByProvider, refusals},
	Slow: {role: ByProvider}, Replay: {role: ByProvider}, WrongJobs: {role: ByProvider}, Join: {role: ByProvider},
	RefuseOrdinary: {ByProvider, refusals}, BlockUDP: {role: ByProvider}, SmallMTU: {role: ByProvider}, LosePackets: {role: ByProvider},

	Slander: {Lie, []string{Late}}, Cover: {role: Lie}, SlanderItems: {role: Lie}, SlanderJobs: {role: Lie},
	Idle: {role: Lie}, Copy: {role: Lie}, Coin: {role: Lie},

	Equivocate: {role: Attack}, Withhold: {role: Attack}, Phantom: {role: Attack},
	Censor: {role: Attack}, Stall: {role: Attack}, Flood: {role: Attack},

	Kill: {Trouble, []string{EmptyDisk, OldDisk}}, Pause: {role: Trouble}, Partition: {role: Trouble},
	FullDisk: {role: Trouble}, Skew: {role: Trouble}, Lossy: {role: Trouble}, BadMemory: {role: Trouble}, Leave: {role: Trouble},
}

// Role returns who performs v.
func (v Verb) Role() Role { return verbs[v].role }

// Share returns Percent as a fraction.
func (a *Act) Share() float64 {
	if a.Percent == 0 {
		return 1
	}
	return a.Percent / 100
}

// Active reports whether t is inside the act's window.
func (a *Act) Active(s mesh.Schedule, t time.Time) bool {
	return (!a.From.Set() || !t.Before(a.From.Time(s))) && (!a.Until.Set() || t.Before(a.Until.Time(s)))
}

func (a *Act) check(s *Scenario) error {
	verb, known := verbs[a.Do]
	switch {
	case !known:
		return fmt.Errorf("%q is not a behaviour or a fault", a.Do)
	case a.How != "" && !slices.Contains(verb.hows, a.How):
		return fmt.Errorf("how is %q, and %s takes one of %q", a.How, a.Do, verb.hows)
	case a.Percent < 0 || a.Percent > 100:
		return fmt.Errorf("percent is %v; it must be from 0 to 100", a.Percent)
	case verb.role == ByProvider && a.Providers == "":
		return fmt.Errorf("%s needs a group of providers", a.Do)
	case (verb.role != ByProvider || a.Do == AnswerOnly || a.Do == ShutOut) && a.Auditors == "":
		return fmt.Errorf("%s needs a group of auditors", a.Do)
	case (a.Do == Kill || a.Do == Pause || a.Do == Join || a.Do == Leave) && !a.From.Set():
		return fmt.Errorf("%s needs a time in from", a.Do)
	}
	for _, ref := range []struct {
		name   string
		groups map[string]int
	}{{a.Auditors, s.AuditorGroups}, {a.Others, s.AuditorGroups}, {a.Providers, s.ProviderGroups}} {
		named := slices.ContainsFunc(slices.Collect(maps.Keys(ref.groups)), func(group string) bool { return In(group, ref.name) })
		if ref.name != "" && ref.name != All && ref.name != Rest && !named {
			return fmt.Errorf("no group is named %q", ref.name)
		}
	}
	return nil
}

// Moment is a time such as "cutoff 2 - 500ms" or "start 3 + 1s".
type Moment struct {
	Epoch  mesh.Epoch
	Cutoff bool
	Offset time.Duration
}

var momentForm = regexp.MustCompile(`^(start|cutoff) +([1-9]\d{0,6}) *([+-] *\S+)?$`)

// UnmarshalText parses a moment.
func (m *Moment) UnmarshalText(text []byte) error {
	parts := momentForm.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf(`time %q must look like "cutoff 2 - 500ms" or "start 3"`, text)
	}
	epoch, err := strconv.Atoi(parts[2])
	*m = Moment{Epoch: mesh.Epoch(epoch), Cutoff: parts[1] == "cutoff"}
	if parts[3] != "" {
		m.Offset, err = time.ParseDuration(strings.ReplaceAll(parts[3], " ", ""))
	}
	return err
}

// Set reports whether the moment was given.
func (m Moment) Set() bool { return m.Epoch != 0 }

// Time returns when the moment comes under s.
func (m Moment) Time(s mesh.Schedule) time.Time {
	if m.Cutoff {
		return s.Cutoff(m.Epoch).Add(m.Offset)
	}
	return s.Start(m.Epoch).Add(m.Offset)
}
