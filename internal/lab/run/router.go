package run

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
)

// On one host, each machine of a real run is a guest: a network namespace with a small
// disk in memory, and a supervisor of its own. All traffic passes a router that can discard it.

// Sandbox is the command that gives a run private networks, mounts and process
// numbers. It needs no privileges, and everything in it ends with it.
var Sandbox = []string{"unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}

func guestHosts(sc *scenario.Scenario) world.Hosts {
	var all []string
	for i := range sc.Machines() {
		all = append(all, fmt.Sprintf("10.200.%d.2", i))
	}
	return world.Hosts{Auditors: all[:sc.Auditors], Providers: all[sc.Auditors:], Allow: []netip.Prefix{netip.MustParsePrefix("10.200.0.0/16")}}
}

// Guest supervises one guest of the run in an output folder.
func Guest(ctx context.Context, index int, out string) error {
	w, plan, err := world.Load(out)
	if err != nil {
		return err
	}
	plan.Self, plan.Work = w.Machine(index), fmt.Sprint("/run/disk-", index)
	return (&supervisor{Options: Options{Out: out, Plan: plan, Progress: os.Stderr}, world: w}).supervise(ctx)
}

// castMachines builds the router, and adds the guests.
func (s *supervisor) castMachines() error {
	if os.Getpid() != 1 {
		return fmt.Errorf("run this under %s", strings.Join(Sandbox, " "))
	}
	for i := range s.world.Machines() {
		p := s.add(Machine, i)
		p.args = append([]string{"ip", "netns", "exec", fmt.Sprint("m", i)}, p.args...)
	}
	s.finished = func() bool {
		return !slices.ContainsFunc(s.processes, func(p *process) bool {
			_, err := os.Stat(rig.DoneFile(p.logs, p.index))
			return err != nil
		})
	}
	return shell(`
		mount -t tmpfs none /run
		echo 1 > /proc/sys/net/ipv4/ip_forward
		for i in $(seq 0 $1); do
			mkdir -p /run/disk-$i
			mount -t tmpfs -o size=64m none /run/disk-$i
			ip netns add m$i
			ip link add v$i type veth peer name eth0 netns m$i
			ip address add 10.200.$i.1/24 dev v$i
			ip link set v$i up
			ip -n m$i address add 10.200.$i.2/24 dev eth0
			ip -n m$i link set lo up
			ip -n m$i link set eth0 up
			ip -n m$i route add default via 10.200.$i.1
		done`, strconv.Itoa(s.world.Machines()-1))
}

func shell(script string, args ...string) error {
	if output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// partition discards packets between two sides. The number tells its rules from those of other acts.
func (s *supervisor) partition(number int, act *scenario.Act) (end func() error, err error) {
	var rules strings.Builder
	w := s.world
	cut := func(from, to int) {
		fmt.Fprintf(&rules, "rule add pref %d from %s to %s blackhole\n", 100+number, w.Machine(from), w.Machine(to))
	}
	near, far := w.AuditorsIn(act.Auditors), w.AuditorsIn(act.Others)
	for _, a := range near {
		for b := range w.Machines() {
			if slices.Contains(far, b) || act.Others == "" && !slices.Contains(near, b) {
				if cut(a, b); !act.OneWay {
					cut(b, a)
				}
			}
		}
	}
	apply := func(verb string) error {
		return shell(`printf %s "$1" | ip -batch -`, strings.ReplaceAll(rules.String(), "add", verb))
	}
	return func() error { return apply("del") }, apply("add")
}

// throttle limits what a guest sends, behind a queue of two seconds as in a home router.
func (p *process) throttle(kbit int) (end func() error, err error) {
	return func() error { return shell(fmt.Sprintf("tc -n m%d qdisc del dev eth0 root", p.index)) },
		shell(fmt.Sprintf("tc -n m%d qdisc add dev eth0 root tbf rate %dkbit burst 4k latency 2s", p.index, kbit))
}

// flood makes the router a stranger that floods a guest's auditor.
func (s *supervisor) flood(during context.Context, p *process) (end func() error, err error) {
	return background(func() error {
		since := s.history.Now()
		flood, err := rig.Flood(during, s.world.Machine(p.index))
		if err == nil {
			flood.Since = since
			s.history.Write(history.Event{Machine: p.index, Flood: flood})
		}
		return err
	}), nil
}
