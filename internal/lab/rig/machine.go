package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/history/watch"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Task is work that lasts until it is done, or its context ends.
type Task = func(context.Context) error

// Machine is one machine's part of a run, apart from its daemons.
type Machine struct {
	*Setup
	Index int
	Data  string // the product's state, which a power cut may damage
	Logs  string // which it must not

	log      *record.Writer
	machines []*net.UDPAddr
	watcher  *watch.Watcher
	think    time.Duration
}

// Join starts a life of one of a real run's machines, from the setup folder that Found made.
func Join(w *world.World, plan world.Plan, index int, logs string, log *record.Writer) (*Machine, error) {
	s := &Setup{World: w, product: plan.Product, dir: plan.Setup}
	file, err := os.ReadFile(s.path(setupFile))
	if err := cmp.Or(err, json.Unmarshal(file, &s.Run)); err != nil {
		return nil, err
	}
	if s.genesis, err = format.ParseGenesis(s.Run.Genesis); err != nil {
		return nil, err
	}
	m := &Machine{Setup: s, Index: index, Data: plan.DataDir(""), Logs: logs, log: log, think: s.Clients.Think}
	m.watcher = &watch.Watcher{Log: log, Genesis: s.genesis, Seat: index, Changes: true, URL: fmt.Sprint("http://127.0.0.1:", clientPort)}
	for i := range s.Machines() {
		address, err := net.ResolveUDPAddr("udp4", fmt.Sprint(s.Machine(i), ":", pulsePort))
		if err != nil {
			return nil, err
		}
		m.machines = append(m.machines, address)
	}
	m.write(record.Event{Run: &m.Run})
	return m, os.MkdirAll(m.Data, 0o755)
}

func (m *Machine) write(e record.Event) {
	e.Machine = m.Index
	m.log.Write(e)
}

// DoneFile returns the file that appears among the logs once a machine has seen the last epoch.
func DoneFile(logs string, machine int) string {
	return filepath.Join(logs, fmt.Sprint("done-", machine))
}

func (m *Machine) done() error { return os.WriteFile(DoneFile(m.Logs, m.Index), nil, 0o644) }

// Env returns the environment of the machine's auditmesh processes.
func (m *Machine) Env() []string {
	allow := strings.Join(strings.Fields(strings.Trim(fmt.Sprint(m.Hosts.Allow), "[]")), ",")
	return append(os.Environ(), "XDG_STATE_HOME="+m.Data, m.configEnv(), "AUDITMESH_GENESIS="+m.path(genesisFile), "AUDITMESH_ALLOW="+allow)
}

func (m *Machine) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, m.product, args...)
	cmd.Env, cmd.SysProcAttr = m.Env(), Mortal()
	return cmd
}

func (m *Machine) reach(ctx context.Context, moment scenario.Moment) bool {
	return wait.For(ctx, moment.Time(m.Schedule).Sub(m.log.Now()))
}

func serve(ctx context.Context, address string, handler http.Handler) error {
	server := &http.Server{Addr: address, Handler: handler}
	context.AfterFunc(ctx, func() { server.Close() })
	return server.ListenAndServe()
}

// nap is how finely a machine's stalls are timed.
const nap = 10 * time.Millisecond

// pulse sends datagrams to every machine, and records each tick whose arrived.
func (m *Machine) pulse(ctx context.Context, fill func(*record.Pulse)) error {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: pulsePort})
	if err != nil {
		return err
	}
	defer conn.Close()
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
	var stall time.Duration
	go func() {
		for woke := time.Now(); wait.For(ctx, nap); {
			mu.Lock()
			now := time.Now()
			stall, woke = max(stall, now.Sub(woke)), now
			mu.Unlock()
		}
	}()
	for beat := 1; wait.For(ctx, record.Tick/2); beat++ {
		for _, to := range m.machines {
			_, _ = conn.WriteToUDP([]byte{byte(m.Index)}, to) // losses are what it measures
		}
		if beat%2 == 0 {
			mu.Lock()
			p := &record.Pulse{Heard: slices.Compact(slices.Sorted(slices.Values(heard))), Skew: time.Since(m.log.Now()).Truncate(record.Tick)}
			p.Stall, heard, stall = stall, nil, 0
			mu.Unlock()
			fill(p)
			m.write(record.Event{Pulse: p})
		}
	}
	return nil
}
