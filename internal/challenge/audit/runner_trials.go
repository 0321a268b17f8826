package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxWaitingAlarms is how many of a peer's alarms may wait for the machine before more are dropped.
const maxWaitingAlarms = 1024

// HearAlarms takes a message that a peer's Config.Alarm was given. It fails if that is malformed.
func (r *Runner) HearAlarms(from mesh.AuditorID, message []byte) error {
	alarms, err := trial.Decode(message)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alarms == nil {
		r.alarms = map[mesh.AuditorID][]trial.Alarm{}
	}
	if len(r.alarms[from]) < maxWaitingAlarms {
		r.alarms[from] = append(r.alarms[from], alarms...)
	}
	return nil
}

// LearnBulletin takes the list of the newest certified bulletin.
func (r *Runner) LearnBulletin(list bulletin.List) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.list, r.listIsNew = list, true
}

// Findings returns the records of the auditor's findings as of a moment ago. They are not known until auditing has begun.
func (r *Runner) Findings() (_ []trial.Record, known bool) {
	if records := r.records.Load(); records != nil {
		return *records, true
	}
	return nil, false
}

// beginTrials prepares those of a new Machine.
func (r *Runner) beginTrials(m *Machine) {
	if m.patrol == nil {
		return
	}
	if m.patrol.ratesIn = r.config.TrialRates; r.config.SavedFindings != nil {
		m.patrol.Recall(r.config.SavedFindings())
	}
}

// exchangeTrials hands the trials what has come in. Table is nil unless there is a new verdict.
func (r *Runner) exchangeTrials(m *Machine, table *verdict.Table) {
	if m.patrol == nil {
		return
	}
	r.mu.Lock()
	alarms, list, listIsNew := r.alarms, r.list, r.listIsNew
	r.alarms, r.listIsNew = nil, false
	r.mu.Unlock()
	m.stats.Trials = m.patrol.Stats()
	if now := r.config.Now(); now.Sub(m.patrol.recorded).Abs() >= time.Second {
		m.patrol.recorded = now
		r.records.Store(new(m.patrol.Records()))
	}

	if table != nil {
		failed, err := table.ProvenFailures()
		m.note(err)
		m.patrol.LearnVerdict(failed)
	}
	if listIsNew {
		m.patrol.LearnBulletin(list.Entries())
	}
	for from, heard := range alarms {
		m.patrol.Hear(from, heard)
	}
}

// announce passes on a step's alarms and findings.
func (r *Runner) announce(effects *Effects) {
	if len(effects.Alarms) > 0 {
		r.config.Alarm(trial.Encode(effects.Alarms))
	}
	for _, e := range effects.Findings {
		if r.found[e.Provider] = true; !e.Reason.Listed() {
			delete(r.found, e.Provider)
		}
	}
	if len(effects.Findings) > 0 {
		r.config.Found(effects.Findings)
	}
}

// withdrawFindings ends those of a Machine that has crashed.
func (r *Runner) withdrawFindings() {
	var withdrawn Effects
	for p := range r.found {
		withdrawn.Findings = append(withdrawn.Findings, bulletin.Entry{Provider: p})
	}
	r.announce(&withdrawn)
}
