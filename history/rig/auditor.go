package rig

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
)

// auditor is the real daemon on a machine, and the faults that are done to it.
type auditor struct {
	*Machine
	watcher                *watcher
	running, full, starved atomic.Bool

	process *exec.Cmd
	gone    chan struct{}
}

func (m *Machine) startAuditor(start func(func(context.Context) error)) {
	a := &auditor{Machine: m, watcher: &watcher{log: m.log, genesis: m.genesis, seat: m.Index, changes: true, url: fmt.Sprint("http://127.0.0.1:", clientPort)}}
	start(a.live)
	start(func(ctx context.Context) error {
		return m.pulse(ctx, func(p *record.Pulse) {
			p.Running, p.Full, p.Starved = a.running.Load(), a.full.Load(), a.starved.Load()
			p.Choked = slices.ContainsFunc(m.Scenario.Acts, func(act Act) bool {
				return act.Do == "throttle" && slices.Contains(act.Machines, m.Index) && act.covers(m.log.Now(), m.genesis)
			})
		})
	})
	start(func(ctx context.Context) error { return a.watcher.run(ctx, m.Run.Epochs, m.done) })
	start(func(ctx context.Context) error {
		return serve(ctx, fmt.Sprint("127.0.0.1:", hostilePort), hostile{a})
	})
	for range m.Scenario.Clients {
		start(m.useMesh)
	}
}

func (a *auditor) folder() string { return filepath.Join(a.Data, "auditor") }

// live runs the daemon through this machine's acts, which must be listed in order.
func (a *auditor) live(ctx context.Context) error {
	if err := os.RemoveAll(a.filler()); err != nil {
		return err
	}
	if err := a.launch(ctx, false); err != nil {
		return err
	}
	faults := map[string]func(context.Context, Act) error{"kill": a.kill, "pause": a.pause, "starve": a.starve, "full_disk": a.fillDisk}
	began := a.log.Now()
	for _, act := range a.Scenario.Acts {
		fault := faults[act.Do]
		if fault == nil || !slices.Contains(act.Machines, a.Index) || act.From.In(a.genesis).Before(began) {
			continue
		}
		if act.Disk == "old" {
			if err := a.backUp(ctx, act); err != nil {
				return err
			}
		}
		if !a.reach(ctx, act.From) {
			return nil
		}
		a.write(record.Event{Fault: &record.Fault{Do: act.Do, Note: act.Disk}})
		if err := fault(ctx, act); err != nil {
			return fmt.Errorf("%s: %w", act.Do, err)
		}
		a.write(record.Event{Fault: &record.Fault{Do: act.Do, Note: act.Disk, Ended: true}})
	}
	return nil
}

func (a *auditor) launch(ctx context.Context, lostDisk bool) error {
	logFile, err := os.OpenFile(filepath.Join(a.Out, "auditor.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	name := auditorName(a.Index)
	keys := []string{"--key", a.path("%s.key", name)}
	if a.Scenario.rekeys(a.Index) {
		keys = []string{"--key", a.path("%s.key", name+newKey), "--former-key", a.path("%s.key", name)}
	}
	cmd := a.command(ctx, append([]string{"auditor", "--data-dir", a.folder(), "--log-level", "debug"}, keys...)...)
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	a.write(record.Event{Launch: &record.Launch{LostDisk: lostDisk}})
	a.watcher.restarts.Add(1)
	a.running.Store(true)
	if err := cmd.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	go func() {
		for sleep(ctx, gaugePace) && a.gauge(a.Index, cmd.Process.Pid, a.folder()) {
			continue
		}
	}()
	a.process, a.gone = cmd, gone
	go func() {
		defer close(gone)
		defer logFile.Close()
		last := a.listen(bufio.NewScanner(stderr), logFile)
		_ = cmd.Wait() // the state tells more
		if a.running.Store(false); cmd.ProcessState.Exited() && ctx.Err() == nil {
			a.write(record.Event{Launch: &record.Launch{Died: fmt.Sprint(cmd.ProcessState, ": ", last)}})
		}
	}()
	return nil
}

// listen copies the daemon's log, records what it says it signed, and returns its last line.
func (a *auditor) listen(lines *bufio.Scanner, logFile *os.File) (last string) {
	for lines.Scan() {
		last = lines.Text()
		fmt.Fprintln(logFile, last)
		var said record.Said
		if json.Unmarshal(lines.Bytes(), &said) == nil && slices.Contains([]string{"signed", "decided", "verdict is final", "fork proved"}, said.Msg) {
			a.write(record.Event{Said: &said})
		}
	}
	return last
}

// signal ignores a daemon that has died, since launch records that.
func (a *auditor) signal(s syscall.Signal) { _ = a.process.Process.Signal(s) }

func (a *auditor) kill(ctx context.Context, act Act) error {
	a.signal(syscall.SIGKILL)
	<-a.gone
	if err := a.spoil(act.Disk); err != nil || !a.reach(ctx, act.Until) {
		return err
	}
	return a.launch(ctx, act.Disk != "")
}

func (a *auditor) pause(ctx context.Context, act Act) error {
	a.signal(syscall.SIGSTOP)
	was := a.running.Swap(false)
	a.reach(ctx, act.Until)
	a.running.Store(was)
	a.signal(syscall.SIGCONT)
	return nil
}

// starve lets the daemon run for a hundredth of the time, in stops too short to pass for a pause.
func (a *auditor) starve(ctx context.Context, act Act) error {
	a.starved.Store(true)
	defer a.starved.Store(false)
	stop := a.genesis.Charter.AnswerTime() / 8
	for a.log.Now().Before(act.Until.In(a.genesis)) && sleep(ctx, stop/100) {
		a.signal(syscall.SIGSTOP)
		time.Sleep(stop)
		a.signal(syscall.SIGCONT)
	}
	return nil
}
