package trialsim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Attack is what the liars do with alarms. They always cover for bad providers and slander the others.
type Attack struct {
	// False has them take turns at false alarms from FalseFrom on, far beyond their rations.
	// They call providers that drop 1% flaky, and any others down.
	False     bool
	FalseFrom time.Duration
	// Pile has all of them raise alarms about the lying providers, so that one honest alarm makes more than f.
	Pile bool
	// Partial has them report each death at once, to one auditor too few for a suspension.
	// Those are the true alarms that they mix in. A third of them keep their rations for it.
	Partial bool
	// Hound has each of them, from FalseFrom on, raise both alarms once in this time about every provider with a Room or a Machine, one liar after another.
	Hound time.Duration
	// Echoing has them say that those alarms come from trials.
	Echoing bool
}

// lies returns the liars' messages of one tick.
func (w *World) lies() (messages []message) {
	keepers := 0
	if w.Attack.Partial {
		keepers = (w.Liars + 2) / 3
		for _, p := range w.deaths[w.Now/tick-1] {
			alarm := trial.Alarm{Provider: p, Reason: bulletin.Down}
			messages = append(messages, message{mesh.AuditorID(int(p) % keepers), []trial.Alarm{alarm}, suspendAt(w.Auditors) - 1})
		}
	}
	for liar := int(w.Now / tick % 10); liar < w.Liars; liar += 10 { // each once a second
		m := message{from: mesh.AuditorID(liar), reach: len(w.honest)}
		if w.Attack.False && w.Now >= w.Attack.FalseFrom && liar >= keepers {
			m.alarms = w.falseAlarms(liar%2 == 0)
		}
		if w.Attack.Pile && (w.Now-tick)%slot < time.Second {
			m.alarms = append(m.alarms, w.pile(func(p *Provider) bool { return p.Lying })...)
		}
		if every := w.Attack.Hound; every > 0 && w.Now >= w.Attack.FalseFrom && (w.Now+every*time.Duration(liar)/time.Duration(w.Liars))%every < time.Second {
			m.alarms = append(m.alarms, w.pile(func(p *Provider) bool { return p.Room > 0 || p.Machine > 0 })...)
		}
		if len(m.alarms) > 0 {
			messages = append(messages, m)
		}
	}
	return messages
}

// falseAlarms returns a second's. They spend a saved ration within the first few.
func (w *World) falseAlarms(flaky bool) (alarms []trial.Alarm) {
	count := 1
	if w.Now < w.Attack.FalseFrom+4*time.Second {
		count = 200
	}
	for range count {
		p := mesh.ProviderID(w.rand.IntN(len(w.Providers)))
		switch target := &w.Providers[p]; {
		case target.bad() && target.faulty(w.Now):
		case !flaky:
			alarms = append(alarms, trial.Alarm{Provider: p, Reason: bulletin.Down})
		case target.Drop > 0 && !target.bad():
			alarms = append(alarms, trial.Alarm{Provider: p, Reason: bulletin.Flaky})
		}
	}
	return alarms
}

func (w *World) pile(target func(*Provider) bool) (alarms []trial.Alarm) {
	kind := trial.Notice
	if w.Attack.Echoing {
		kind = trial.Echo
	}
	for p := range mesh.ProviderID(len(w.Providers)) {
		if target(&w.Providers[p]) {
			alarms = append(alarms, trial.Alarm{Provider: p, Reason: bulletin.Down, Kind: kind}, trial.Alarm{Provider: p, Reason: bulletin.Flaky, Kind: kind})
		}
	}
	return alarms
}
