package scenario

import (
	"errors"
	"fmt"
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
	// Auditors and Providers are groups. One is the actor, as the verb's role
	// says, and the other is the target.
	Auditors  Group `yaml:"auditors"`
	Providers Group `yaml:"providers"`
	// Others is a second group of auditors: the far side of a partition, or the
	// victims of an attack. By default it is everyone else.
	Others Group `yaml:"others"`

	From  Moment `yaml:"from"`
	Until Moment `yaml:"until"`
	// On and Off make the act come and go between those moments.
	On  time.Duration `yaml:"on"`
	Off time.Duration `yaml:"off"`
	// Spread delays both moments for each provider, by a random time of up to this much.
	Spread time.Duration `yaml:"spread"`

	// Percent is the share of requests, items or targets affected. Zero is all.
	Percent  float64       `yaml:"percent"`
	By       time.Duration `yaml:"by"`
	How      string        `yaml:"how"`
	Tail     bool          `yaml:"tail"`     // lose only the second half of each item
	OneWay   bool          `yaml:"one_way"`  // lose only what Auditors send
	Kbit     int           `yaml:"kbit"`     // a throttled link's rate, each second
	Machines int           `yaml:"machines"` // how many providers share a line
	Run      string        `yaml:"run"`      // the archive's command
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
	ShareLine  Verb = "share_line"
	// Shirk is Drop, and the checker also requires that a provider that refuses 15% or more fails within two epochs.
	Shirk Verb = "shirk"
	// Unserved is Lose at a daemon that finds the loss itself, and states it to the auditors.
	Unserved Verb = "unserved"
	// LoseOne denies the first of a provider's items. Erase deletes copies from its disk, and Prune has it do so.
	LoseOne Verb = "lose_one"
	Erase   Verb = "erase"
	Prune   Verb = "prune"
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

// Attacks on alarms and bulletins.
const (
	FalseAlarms     Verb = "false_alarms"
	Vouch           Verb = "vouch"
	Accuse          Verb = "accuse"
	MuteBulletins   Verb = "mute_bulletins"
	StallBulletins  Verb = "stall_bulletins"
	ReplayBulletins Verb = "replay_bulletins"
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
	Starve    Verb = "starve"
	// These are done to whole machines.
	Crash         Verb = "crash"
	Throttle      Verb = "throttle"
	StrangerFlood Verb = "stranger_flood"
)

// Archive runs one of the archive's commands.
const Archive Verb = "archive"

// Ways for a provider to refuse, and for a killed auditor's disk to come back.
const (
	Silence     = "silence"
	Hang        = "hang" // the headers come, and the body never does
	Reset       = "reset"
	Missing     = "missing"
	Wrong       = "wrong"
	EmptyDisk   = "empty_disk"
	OldDisk     = "old_disk"
	DamagedDisk = "damaged_disk"
	Late        = "late" // a slanderer holds its batches back until just before cutoff
	Last        = "last" // the same until the last moment, and then it shows them to half of its peers
)

// Role says who performs a verb, and whether that makes them dishonest.
type Role uint8

// The roles.
const (
	ByProvider Role = iota + 1
	Lie
	Attack
	Trouble
	ByArchive
)

var refusals = []string{Silence, Hang, Reset, Missing, Wrong}

var verbs = map[Verb]struct {
	role Role
	hows []string
}{
	Drop: {ByProvider, refusals}, Lose: {ByProvider, refusals}, AnswerOnly: {ByProvider, refusals},
	ShutOut: {ByProvider, refusals}, OnOff: {ByProvider, refusals},
	Slow: {role: ByProvider}, Replay: {role: ByProvider}, WrongJobs: {role: ByProvider}, Join: {role: ByProvider},
	Shirk: {ByProvider, refusals}, ShareLine: {role: ByProvider}, Unserved: {role: ByProvider},

	Slander: {Lie, []string{Late, Last}}, Cover: {role: Lie}, SlanderItems: {role: Lie}, SlanderJobs: {role: Lie},
	Idle: {role: Lie}, Copy: {role: Lie}, Coin: {role: Lie},

	Equivocate: {role: Attack}, Withhold: {role: Attack}, Phantom: {role: Attack},
	Censor: {role: Attack}, Stall: {role: Attack}, Flood: {role: Attack},
	FalseAlarms: {role: Attack}, Vouch: {role: Attack}, Accuse: {role: Attack},
	MuteBulletins: {role: Attack}, StallBulletins: {role: Attack}, ReplayBulletins: {role: Attack},

	Kill: {Trouble, []string{EmptyDisk, OldDisk, DamagedDisk}}, Pause: {role: Trouble}, Partition: {role: Trouble},
	FullDisk: {role: Trouble}, Skew: {role: Trouble}, Lossy: {role: Trouble}, BadMemory: {role: Trouble}, Leave: {role: Trouble},
	Starve: {role: Trouble}, Crash: {role: Trouble}, Throttle: {role: Trouble}, StrangerFlood: {role: Trouble},

	LoseOne: {role: ByProvider}, Erase: {role: ByProvider}, Prune: {role: ByProvider},
	Archive: {role: ByArchive},
}

// The verbs of real runs only, and of all runs. The rest need simulated parties.
var (
	realVerbs   = []Verb{LoseOne, Erase, Prune, Crash, Throttle, StrangerFlood, Archive}
	commonVerbs = []Verb{Drop, Shirk, Kill, Pause, Starve, Partition, FullDisk}
)

// timedVerbs are those that cannot begin with the run.
var timedVerbs = []Verb{Kill, Pause, Starve, Join, Leave, Crash, Erase, Prune, Archive}

// maxSpells bounds how often one act comes and goes.
const maxSpells = 10_000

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
	singlesOut, schedule := a.Do == AnswerOnly || a.Do == ShutOut, s.Schedule(time.Unix(0, 0))
	span := a.Until.Time(schedule).Sub(a.From.Time(schedule))
	switch {
	case !known:
		return fmt.Errorf("%q is not a behaviour or a fault", a.Do)
	case a.How != "" && !slices.Contains(verb.hows, a.How):
		return fmt.Errorf("how is %q, and %s takes one of %q", a.How, a.Do, verb.hows)
	case a.Percent < 0 || a.Percent > 100:
		return fmt.Errorf("percent is %v; it must be from 0 to 100", a.Percent)
	case verb.role == ByProvider && a.Providers == "":
		return fmt.Errorf("%s needs a group of providers", a.Do)
	case (verb.role != ByProvider && verb.role != ByArchive || singlesOut) && a.Auditors == "":
		return fmt.Errorf("%s needs a group of auditors", a.Do)
	case singlesOut && a.Auditors.Numbers() != nil || a.Do == Join && a.Providers.Numbers() != nil:
		return fmt.Errorf("%s needs a group's name, not a list", a.Do)
	case slices.Contains(timedVerbs, a.Do) && !a.From.Set():
		return fmt.Errorf("%s needs a time in from", a.Do)
	case slices.Contains(realVerbs, a.Do) != s.Real && !slices.Contains(commonVerbs, a.Do):
		return fmt.Errorf("%s needs real: %v", a.Do, !s.Real)
	case s.Real && verb.role == ByProvider && a.How != "" && a.How != Silence:
		return errors.New("a real provider refuses only by silence")
	case a.Do == Throttle && a.Kbit < 1 || a.Do == Archive && a.Run == "":
		return errors.New("throttle needs kbit, and archive needs run")
	case a.Do == ShareLine && (a.Kbit < 1 || a.Machines < 1 || a.From.Set() || a.Until.Set()):
		return errors.New("share_line needs kbit and machines, and lasts the whole run")
	case a.Spread < 0 || a.Spread > 0 && (s.Real || verb.role != ByProvider || a.Do == Join):
		return errors.New("spread must be positive, and is only for the faults of simulated providers")
	case (a.On != 0 || a.Off != 0) && (a.On <= 0 || a.Off <= 0 || !a.From.Set() || !a.Until.Set() || a.On+a.Off < max(1, span/maxSpells)):
		return fmt.Errorf("an act that comes and goes needs from, until, on and off, and may do so %d times", maxSpells)
	}
	return errors.Join(a.Auditors.check(s.AuditorGroups, s.Machines()), a.Others.check(s.AuditorGroups, s.Machines()), a.Providers.check(s.ProviderGroups, s.Providers))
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
