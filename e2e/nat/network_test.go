//go:build e2e && linux

// Package nat tests providers behind real NAT. Every program runs in a network
// namespace that the test makes, and none of those has a route to the outside.
package nat

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
)

// The test's Internet is 11.0.0.0/24, because miniupnpd refuses the ranges that are reserved for examples.
const (
	servers, routerOutside, routerMoved = "11.0.0.1", "11.0.0.50", "11.0.0.51"
	relay1, relay2                      = "11.0.0.2:7700", "11.0.0.3:7700"
)

var program string

func TestMain(m *testing.M) { stage.Main(m, &program) }

// machine is a network namespace. All machines of a test share one folder.
type machine struct {
	*testing.T
	dir       string
	namespace *os.File
}

func (m *machine) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// onOwnThread calls run on a thread that ends afterwards, so run may change its namespace.
func onOwnThread(run func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- run()
	}()
	return <-done
}

func newMachine(t *testing.T, dir string) *machine {
	m := &machine{T: t, dir: dir}
	err := onOwnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			m.namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	if errors.Is(err, unix.EPERM) {
		t.Skip("NAT needs the right to make network namespaces")
	}
	m.check(err)
	t.Cleanup(func() { m.namespace.Close() })
	m.shell("ip link set lo up")
	return m
}

func (m *machine) inside(run func() error) error {
	return onOwnThread(func() error {
		if err := unix.Setns(int(m.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return run()
	})
}

// String returns a path that `ip` takes for the namespace.
func (m *machine) String() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), m.namespace.Fd())
}

func (m *machine) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env = m.dir, append(os.Environ(), "AUDITMESH_STATE=state", "AUDITMESH_GENESIS=archive/genesis.json")
	return cmd
}

func (m *machine) output(cmd *exec.Cmd) (string, error) {
	var out strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := m.inside(cmd.Run); err != nil {
		return out.String(), fmt.Errorf("%v: %w\n%s", cmd.Args, err, &out)
	}
	return out.String(), nil
}

func (m *machine) shell(format string, args ...any) {
	m.Helper()
	_, err := m.output(m.command("sh", "-ec", fmt.Sprintf(format, args...)))
	m.check(err)
}

func (m *machine) try(format string, args ...any) (string, error) {
	return m.output(m.command(program, strings.Fields(fmt.Sprintf(format, args...))...))
}

func (m *machine) run(format string, args ...any) string {
	m.Helper()
	out, err := m.try(format, args...)
	m.check(err)
	return out
}

// launch runs a server until the test ends. Its output goes to NAME.log.
func (m *machine) launch(name string, cmd *exec.Cmd) *os.Process {
	log, err := os.Create(filepath.Join(m.dir, name+".log"))
	m.check(err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	m.check(m.inside(cmd.Start))
	m.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if text := m.read(name + ".log"); m.Failed() {
			m.Logf("the end of %s.log:\n%s", name, text[max(0, len(text)-1000):])
		}
	})
	return cmd.Process
}

func (m *machine) start(name, format string, args ...any) *os.Process {
	return m.launch(name, m.command(program, strings.Fields(fmt.Sprintf(format, args...))...))
}

func (m *machine) read(name string) string {
	data, err := os.ReadFile(filepath.Join(m.dir, name))
	m.check(err)
	return string(data)
}

func (m *machine) write(name string, data []byte) {
	path := filepath.Join(m.dir, name)
	m.check(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
}

func (m *machine) eventually(what string, try func() error) {
	m.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil {
			m.Logf("%s after %.1f s", what, time.Since(began).Seconds())
			return
		} else if time.Since(began) > time.Minute {
			m.Fatalf("never happened: %s: %v", what, err)
		}
	}
}

// succeeds repeats a command until it does.
func (m *machine) succeeds(line string) {
	m.Helper()
	m.eventually(line, func() error {
		_, err := m.try("%s", line)
		return err
	})
}

// loggedURL waits for the URL that a daemon asks to have listed.
func (m *machine) loggedURL(name string) (url string) {
	m.eventually(name+" has a URL", func() error {
		match := regexp.MustCompile(`"url":"([^"]+)"`).FindStringSubmatch(m.read(name + ".log"))
		if match == nil {
			return errors.New("its log has none")
		}
		url = match[1]
		return nil
	})
	return url
}

// fetcher reads from this machine.
func (m *machine) fetcher() *fetch.Fetcher {
	return fetch.New(fetch.Config{Dial: func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = m.inside(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}})
}

// newInternet returns the machine of all servers, and a home router that forwards nothing inwards.
func newInternet(t *testing.T) (internet, router *machine) {
	t.Parallel()
	dir := t.TempDir()
	internet, router = newMachine(t, dir), newMachine(t, dir)
	internet.shell(`ip link add net type veth peer name wan netns %v
		for i in 1 2 3; do ip addr add 11.0.0.$i/24 dev net; done
		ip link set net up`, router)
	router.write("router.nft", []byte(`table inet filter {
		chain miniupnpd {}
		chain prerouting_miniupnpd {}
		chain postrouting_miniupnpd {}
		chain forward { type filter hook forward priority 0; policy drop; iifname "lan" accept; ct state established,related accept; jump miniupnpd; }
		chain input { type filter hook input priority 0; iifname "wan" drop; }
		chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
		chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname "wan" masquerade; }
	}`))
	router.shell(`ip link add lan type bridge
		ip addr add %s/24 dev wan
		ip addr add 192.168.1.1/24 dev lan
		ip link set wan up
		ip link set lan up
		sysctl -q net.ipv4.ip_forward=1
		nft -f router.nft`, routerOutside)
	return internet, router
}

// newHome adds a machine behind a router, at 192.168.1.N.
func newHome(router *machine, n int) *machine {
	home := newMachine(router.T, router.dir)
	router.shell("ip link add port%d type veth peer name eth netns %v; ip link set port%[1]d master lan up", n, home)
	home.shell("ip addr add 192.168.1.%d/24 dev eth; ip link set eth up; ip route add default via 192.168.1.1", n)
	return home
}

func changeAddress(internet, router *machine) {
	router.shell("ip addr flush dev wan; ip addr add %s/24 dev wan", routerMoved)
	internet.shell("ip neigh flush dev net") // or packets for the old address would still reach the router
}
