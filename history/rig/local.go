package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/history/record"
)

// Sandbox is the command that gives Local private networks, mounts and process
// numbers. It needs no privileges, and everything in it ends with it.
var Sandbox = []string{"unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}

// patience is how long machines may take to see the last epoch.
const patience = time.Minute

// local stands in for separate machines: each is a network namespace with a
// small disk in memory, and all traffic passes a router that can discard it.
type local struct {
	*Setup
	product, out string
	log          *record.Writer
	recorders    []*exec.Cmd
}

// Local plays a scenario on this machine, and leaves the record in out. It
// must be the first process of a Sandbox.
func Local(ctx context.Context, scenario *Scenario, product, out string) (err error) {
	if os.Getpid() != 1 {
		return fmt.Errorf("run this under %s", strings.Join(Sandbox, " "))
	}
	l := &local{Setup: &Setup{Scenario: scenario, Allow: "10.200.0.0/16"}, product: product, out: out}
	for i := range scenario.Machines() {
		l.Hosts = append(l.Hosts, fmt.Sprintf("10.200.%d.2", i))
	}
	if err := l.build(); err != nil {
		return err
	}
	if err := l.Found(product, filepath.Join(out, "setup"), 5*time.Second); err != nil {
		return err
	}
	if l.log, err = record.Create(filepath.Join(out, "router")); err != nil {
		return err
	}
	l.recorders = make([]*exec.Cmd, len(l.Hosts))
	for i := range l.Hosts {
		if err := l.powerOn(i); err != nil {
			return err
		}
	}
	return l.play(ctx)
}

func shell(script string, args ...string) error {
	if output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (l *local) build() error {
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
		done`, strconv.Itoa(len(l.Hosts)-1))
}

func (l *local) folder(machine int) string {
	return filepath.Join(l.out, fmt.Sprint("machine-", machine))
}

func (l *local) powerOn(i int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command("ip", "netns", "exec", fmt.Sprint("m", i), self, "machine", "--auditmesh", l.product,
		"--setup", l.dir, "--index", strconv.Itoa(i), "--data", fmt.Sprint("/run/disk-", i), "--out", l.folder(i))
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	l.recorders[i] = cmd
	return cmd.Start()
}

func (l *local) play(ctx context.Context) error {
	var acts errgroup.Group
	for i, act := range l.Scenario.Acts {
		if act.Do == "flood" {
			for _, seat := range act.Machines {
				acts.Go(func() error { return l.flood(ctx, act, seat) })
			}
		}
		if apply := map[string]func(int, Act, bool) error{"crash": l.crash, "partition": l.partition, "throttle": l.throttle}[act.Do]; apply != nil {
			acts.Go(func() error { return l.during(ctx, i, act, apply) })
		}
	}
	if err := acts.Wait(); err != nil {
		return err
	}
	// The checker reports a machine that never finishes.
	deadline := l.genesis.Cutoff(l.Run.Epochs).Add(patience)
	for i := 0; i < len(l.Hosts) && time.Now().Before(deadline) && sleep(ctx, 20*time.Millisecond); {
		if _, err := os.Stat(filepath.Join(l.folder(i), doneFile)); err == nil {
			i++
		}
	}
	return ctx.Err()
}

func (l *local) during(ctx context.Context, number int, act Act, apply func(number int, act Act, on bool) error) error {
	for i, moment := range []Moment{act.From, act.Until} {
		if !sleep(ctx, time.Until(moment.In(l.genesis))) {
			return ctx.Err()
		}
		if err := apply(number, act, i == 0); err != nil {
			return fmt.Errorf("act %d: %w", number+1, err)
		}
		l.log.Write(record.Event{Machine: -1, Fault: &record.Fault{Do: act.Do, Ended: i == 1, Note: fmt.Sprint(act.Machines)}})
	}
	return nil
}

// crash kills everything on some machines, clients and recorder too.
func (l *local) crash(_ int, act Act, on bool) (err error) {
	for _, i := range act.Machines {
		if on {
			err = syscall.Kill(-l.recorders[i].Process.Pid, syscall.SIGKILL)
		} else {
			_ = l.recorders[i].Wait() // it was killed
			err = l.powerOn(i)
		}
		if err != nil {
			break
		}
	}
	return err
}

func (l *local) partition(number int, act Act, on bool) error {
	var rules strings.Builder
	cut := func(from, to int) {
		verb := map[bool]string{true: "add", false: "del"}[on]
		fmt.Fprintf(&rules, "rule %s pref %d from %s to %s blackhole\n", verb, 100+number, l.Hosts[from], l.Hosts[to])
	}
	for _, a := range act.Machines {
		for b := range l.Hosts {
			if slices.Contains(act.Others, b) || act.Others == nil && !slices.Contains(act.Machines, b) {
				if cut(a, b); !act.OneWay {
					cut(b, a)
				}
			}
		}
	}
	return shell(`printf %s "$1" | ip -batch -`, rules.String())
}

// throttle limits what some machines send, behind a queue of two seconds as in a home router.
func (l *local) throttle(_ int, act Act, on bool) error {
	var script strings.Builder
	for _, i := range act.Machines {
		if on {
			fmt.Fprintf(&script, "tc -n m%d qdisc add dev eth0 root tbf rate %dkbit burst 4k latency 2s\n", i, act.Kbit)
		} else {
			fmt.Fprintf(&script, "tc -n m%d qdisc del dev eth0 root\n", i)
		}
	}
	return shell(script.String())
}
