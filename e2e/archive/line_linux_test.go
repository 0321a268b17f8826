//go:build e2e

package archive

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// A thinLine is a process's only way to the mesh. It carries 1 Mbit/s, both ways together.
type thinLine struct {
	pace *rate.Limiter
	// The bytes exchanged with providers, and with auditors.
	providers, auditors atomic.Int64
}

const linePacket = 1500

// launchBehindThinLine starts a command in a network namespace of its own. There the test
// listens at each running party's address, and passes the bytes on over the line.
func (s *site) launchBehindThinLine(name string, args ...string) *thinLine {
	line, cmd := &thinLine{pace: rate.NewLimiter(1e6/8, linePacket)}, s.command(args...)
	log := must(os.Create(s.path(name + ".log")))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	err := inNewNamespace(func() error {
		for party := range s.running {
			address, carried := s.host(party)+":7500", &line.providers
			if party[0] == 'a' {
				address, carried = s.host(party)+":7401", &line.auditors
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			s.Cleanup(func() { listener.Close() })
			go line.serve(listener, carried)
		}
		return cmd.Start()
	})
	if errors.Is(err, unix.EPERM) {
		s.Skip("capping a process's line needs the right to make a network namespace")
	}
	s.check(err)
	s.running[name] = cmd
	return line
}

// inNewNamespace calls run on a thread that has a loopback interface of its own, and no other.
func inNewNamespace(run func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that the thread ends with the goroutine
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			socket, loopback := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)), must(unix.NewIfreq("lo"))
			loopback.SetUint16(unix.IFF_UP)
			err = errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback), unix.Close(socket))
		}
		if err == nil {
			err = run()
		}
		done <- err
	}()
	return <-done
}

func (l *thinLine) serve(listener net.Listener, carried *atomic.Int64) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			near.Close()
			continue
		}
		go l.pass(near, far, carried)
		go l.pass(far, near, carried)
	}
}

func (l *thinLine) pass(from, to net.Conn, carried *atomic.Int64) {
	defer to.Close()
	for packet := make([]byte, linePacket); ; {
		n, errRead := from.Read(packet)
		carried.Add(int64(n))
		time.Sleep(l.pace.ReserveN(time.Now(), n).Delay())
		if _, err := to.Write(packet[:n]); err != nil || errRead != nil {
			return
		}
	}
}
