package run

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A fault begins an act, which lasts until its context ends. If the run goes on after that, end is called.
type fault func(during context.Context) (end func() error, err error)

// background starts some work, and returns the function that waits for its result.
func background(work func() error) func() error {
	result := make(chan error, 1)
	go func() { result <- work() }()
	return func() error { return <-result }
}

// timeline returns the acts that need a hand from outside a process. Simulated auditors and
// providers perform the others themselves, and on separate machines their owner stages those of the router.
func (s *supervisor) timeline() (tasks []rig.Task) {
	w := s.world
	for i := range w.Acts {
		act := &w.Acts[i]
		if act.Until.Set() && act.Until.Time(w.Schedule).Before(s.history.Now()) {
			continue
		}
		if act.Do == scenario.Partition && w.Real && s.Plan.Self == "" {
			begin := func(context.Context) (func() error, error) { return s.partition(i, act) }
			tasks = append(tasks, func(ctx context.Context) error { return s.stage(ctx, act, nil, begin) })
		}
		for _, p := range s.processes {
			if begin := s.faultOf(act, p); begin != nil && slices.Contains(w.AuditorsIn(act.Auditors), p.index) {
				tasks = append(tasks, func(ctx context.Context) error { return s.stage(ctx, act, p, begin) })
			}
		}
	}
	return tasks
}

// faultOf returns what an act does to a process of that role, or nil.
func (s *supervisor) faultOf(act *scenario.Act, p *process) fault {
	switch do, auditor, machine := act.Do, p.role == Auditor, p.role == Machine; {
	case do == scenario.Kill && auditor, do == scenario.Crash && machine:
		return func(context.Context) (func() error, error) { return p.kill(act.How) }
	case do == scenario.Pause && auditor:
		return p.pause
	case do == scenario.Starve && auditor:
		return func(during context.Context) (func() error, error) { return s.starve(during, p) }
	case do == scenario.FullDisk && auditor && s.world.Real:
		return p.fillDisk
	case do == scenario.Throttle && machine:
		return func(context.Context) (func() error, error) { return p.throttle(act.Kbit) }
	case do == scenario.StrangerFlood && machine:
		return func(during context.Context) (func() error, error) { return s.flood(during, p) }
	}
	return nil
}

// stage does a fault in its act's window, to a process or else to the network, and logs that.
func (s *supervisor) stage(ctx context.Context, act *scenario.Act, p *process, begin fault) error {
	if act.How == scenario.OldDisk {
		if err := s.backUp(ctx, p, act); err != nil {
			return err
		}
	}
	if !s.reach(ctx, act.From) {
		return nil
	}
	who, during := -1, ctx
	if p != nil {
		who = p.index
		p.afflicted.RLock()
		defer p.afflicted.RUnlock()
	}
	if act.Until.Set() {
		var stop context.CancelFunc
		during, stop = context.WithTimeout(ctx, act.Until.Time(s.world.Schedule).Sub(s.history.Now()))
		defer stop()
	}
	note := func(what string, ended bool) {
		s.log.Add(record.Entry{Kind: record.Fault, Who: who, Note: what})
		if act.Do != scenario.StrangerFlood { // a flood has an event of its own, and is judged only where there is no fault
			s.history.Write(history.Event{Machine: who, Fault: &history.Fault{Do: string(act.Do), Ended: ended, Note: string(act.Auditors)}})
		}
	}
	end, err := begin(during)
	if err != nil {
		return fmt.Errorf("%s: %w", act.Do, err)
	}
	if note(string(act.Do), false); !act.Until.Set() {
		return nil
	}
	if <-during.Done(); ctx.Err() != nil {
		return nil
	}
	if err := end(); err != nil {
		return fmt.Errorf("ending %s: %w", act.Do, err)
	}
	note("back "+act.How, true)
	return nil
}

// reach reports whether a moment came before ctx ended. One that is not set is the run's beginning.
func (s *supervisor) reach(ctx context.Context, moment scenario.Moment) bool {
	return !moment.Set() || wait.For(ctx, moment.Time(s.world.Schedule).Sub(s.history.Now()))
}

func (p *process) kill(how string) (end func() error, err error) {
	p.stop(syscall.SIGKILL)
	return func() error { return p.start(how != "") }, p.spoil(how)
}

func (p *process) pause(context.Context) (end func() error, err error) {
	p.signal(syscall.SIGSTOP)
	p.paused.Store(true)
	return func() error {
		p.paused.Store(false)
		p.signal(syscall.SIGCONT)
		return nil
	}, nil
}

// starve lets an auditor run for a hundredth of the time, in stops too short to pass for a pause.
func (s *supervisor) starve(during context.Context, p *process) (end func() error, err error) {
	params, err := s.world.MeshParams()
	stop := params.AnswerTime() / 8
	p.starved.Store(true)
	return background(func() error {
		for wait.For(during, stop/100) {
			p.signal(syscall.SIGSTOP)
			time.Sleep(stop)
			p.signal(syscall.SIGCONT)
		}
		p.starved.Store(false)
		return nil
	}), err
}
