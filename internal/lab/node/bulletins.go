package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// A liar raises falseAlarms alarms in each alarmPace, which is far more than its ration pays for.
	falseAlarms = 16
	alarmPace   = time.Second
	// accusePace is how often a liar renews its false findings, which its own trials withdraw.
	accusePace = 5 * time.Second
)

// outgoingOn applies the attacks on alarms and bulletins to one message for one peer.
func (t *traitor) outgoingOn(channel peer.Channel, to mesh.AuditorID, msg []byte) []byte {
	switch {
	case t.doing(scenario.MuteBulletins) != nil:
		return nil
	case channel == peer.Alarms:
		return t.withoutFriends(msg)
	}
	decoded, err := suspend.Decode(msg)
	if err != nil {
		return msg
	}
	if t.doing(scenario.StallBulletins) != nil && t.stalls(decoded, to) {
		return nil
	}
	if report, ok := decoded.(*suspend.Report); ok {
		t.falsify(report)
		return suspend.Encode(report)
	}
	return msg
}

// stalls reports whether a staller keeps a message from a peer. Half of the peers get its reports,
// so that their counts differ. One in ten gets its certificates, and nobody its signatures.
func (t *traitor) stalls(m suspend.Message, to mesh.AuditorID) bool {
	switch m.(type) {
	case *suspend.Report:
		return to%2 == 1
	case *suspend.Certificate:
		return (to+t.id)%10 != 0
	case *suspend.Request:
		return false
	}
	return true
}

// aims reports whether the auditor is now doing something to provider p.
func (t *traitor) aims(verb scenario.Verb, p mesh.ProviderID, now time.Time) bool {
	return slices.ContainsFunc(t.acts, func(act *scenario.Act) bool {
		return act.Do == verb && act.Active(t.Schedule, now) && t.Targets(act, p)
	})
}

// falsify makes a report say, at every stage, that friends are well and that victims are down.
func (t *traitor) falsify(report *suspend.Report) {
	var down suspend.Opinion
	for stage := suspend.Finding; stage <= suspend.Choice; stage++ {
		down = down.With(stage, bulletin.Down)
	}
	now := time.Now()
	for i, remark := range report.Remarks {
		if t.aims(scenario.Vouch, remark.Provider, now) {
			report.Remarks[i].Opinion = 0
		} else if t.aims(scenario.Accuse, remark.Provider, now) {
			report.Remarks[i].Opinion = down
		}
	}
}

// withoutFriends removes the alarms about providers that the auditor vouches for.
func (t *traitor) withoutFriends(msg []byte) []byte {
	alarms, _ := trial.Decode(msg) // the auditor itself encoded them
	alarms = slices.DeleteFunc(alarms, func(a trial.Alarm) bool { return t.aims(scenario.Vouch, a.Provider, time.Now()) })
	if len(alarms) == 0 {
		return nil
	}
	return trial.Encode(alarms)
}

func (t *traitor) keepAccusing(ctx context.Context, h auditor.Handle) {
	for wait.For(ctx, accusePace) {
		var findings []bulletin.Entry
		now := time.Now()
		for p := range mesh.ProviderID(t.Founders) {
			if t.aims(scenario.Accuse, p, now) {
				findings = append(findings, bulletin.Entry{Provider: p, Reason: bulletin.Down})
			}
		}
		h.Find(findings)
	}
}

// keepAlarming asks every peer for trials of random targets, of the cheap kind and of the costly one.
func (t *traitor) keepAlarming(ctx context.Context, h auditor.Handle) {
	reasons := []bulletin.Reason{bulletin.Down, bulletin.Flaky}
	for wait.For(ctx, alarmPace*time.Duration(t.Slowdown)) {
		var alarms []trial.Alarm
		now := time.Now()
		for try := 0; try < 100*falseAlarms && len(alarms) < falseAlarms; try++ {
			if p := mesh.ProviderID(rand.IntN(t.Founders)); t.aims(scenario.FalseAlarms, p, now) {
				alarms = append(alarms, trial.Alarm{Provider: p, Reason: reasons[rand.IntN(len(reasons))]})
			}
		}
		msg := trial.Encode(alarms)
		for to := range mesh.AuditorID(t.Auditors) {
			if len(alarms) > 0 && to != t.id {
				h.SendOn(peer.Alarms, to, msg)
			}
		}
	}
}
