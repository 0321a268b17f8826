package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/history/record"
)

// doneFile appears in a machine's output folder once it has seen the last epoch.
const doneFile = "done"

// Machine is one machine's part of a run.
type Machine struct {
	*Setup
	Index   int
	Product string // the auditmesh program
	Data    string // the product's state, which a power cut may damage
	Out     string // the record, which it must not
	Catalog string // a copy of the catalog, if there is one, to save downloading it

	log *record.Writer
}

// Play runs the machine's processes and its acts until ctx ends. After a power
// cut, call it again: it skips the acts that it has missed.
func (m *Machine) Play(ctx context.Context) (err error) {
	if m.Index < 0 || m.Index >= len(m.Hosts) {
		return fmt.Errorf("the run has no machine %d", m.Index)
	}
	if m.log, err = record.Create(m.Out); err != nil {
		return err
	}
	if err := os.MkdirAll(m.Data, 0o755); err != nil {
		return err
	}
	m.write(record.Event{Run: &m.Run})
	machines, err := m.addresses()
	if err != nil {
		return err
	}
	tasks, live := errgroup.WithContext(ctx)
	start := func(task func(context.Context) error) { tasks.Go(func() error { return task(live) }) }
	if m.Index < m.Scenario.Auditors {
		m.startAuditor(start)
	} else {
		m.startProviders(start, machines)
	}
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (m *Machine) write(e record.Event) {
	e.Machine = m.Index
	m.log.Write(e)
}

func (m *Machine) done() error { return os.WriteFile(filepath.Join(m.Out, doneFile), nil, 0o644) }

// command prepares an auditmesh process that cannot outlive the recorder.
func (m *Machine) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, m.Product, args...)
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+m.Data, "AUDITMESH_GENESIS="+m.path("archive/genesis.json"), "AUDITMESH_ALLOW="+m.Allow)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (m *Machine) reach(ctx context.Context, moment Moment) bool {
	return sleep(ctx, moment.In(m.genesis).Sub(m.log.Now()))
}

// pulse sends datagrams to every machine, and records each tick whose arrived.
func (m *Machine) pulse(ctx context.Context, fill func(*record.Pulse)) error {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: pulsePort})
	if err != nil {
		return err
	}
	defer conn.Close()
	addresses, err := m.addresses()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var heard []int
	go func() {
		for from := make([]byte, 1); ; {
			if _, err := conn.Read(from); errors.Is(err, net.ErrClosed) {
				return
			}
			mu.Lock()
			heard = append(heard, int(from[0]))
			mu.Unlock()
		}
	}()
	for beat := 1; sleep(ctx, record.Tick/2); beat++ {
		for _, to := range addresses {
			_, _ = conn.WriteToUDP([]byte{byte(m.Index)}, to) // losses are what it measures
		}
		if beat%2 == 0 {
			mu.Lock()
			p := &record.Pulse{Heard: slices.Compact(slices.Sorted(slices.Values(heard))), Skew: time.Since(m.log.Now()).Truncate(record.Tick)}
			heard = nil
			mu.Unlock()
			fill(p)
			m.write(record.Event{Pulse: p})
		}
	}
	return nil
}

func (m *Machine) addresses() (addresses []*net.UDPAddr, err error) {
	for _, host := range m.Hosts {
		address, err := net.ResolveUDPAddr("udp4", fmt.Sprint(host, ":", pulsePort))
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
