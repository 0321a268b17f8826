package pace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// Reserve makes a test parallel, and waits until the given number of cores is
// free of other scenarios, in this process and in others. It keeps them until the
// test ends. A scenario that needs over half of the machine gets all of it.
func Reserve(t *testing.T, cores int) {
	t.Parallel()
	machine := pool{"auditmesh-test-core", runtime.GOMAXPROCS(0)}
	for {
		release, err := machine.take(cores)
		if err == nil {
			t.Cleanup(release)
			return
		}
		if !errors.Is(err, errBusy) {
			t.Fatal(err)
		}
		time.Sleep(rand.N(time.Second)) // at random, so that two tests do not keep colliding
	}
}

var errBusy = errors.New("too few cores are free")

// A pool is a set of cores that processes share. A process holds a core by
// listening on a local socket that is named after it, which ends with the process.
type pool struct {
	name string
	size int
}

// take holds all the cores that a scenario needs, or none.
func (p pool) take(cores int) (release func(), err error) {
	if 2*cores > p.size {
		cores = p.size
	}
	var held []net.Listener
	release = func() {
		for _, core := range held {
			core.Close()
		}
	}
	for i := 0; i < p.size && len(held) < cores; i++ {
		core, err := net.Listen("unix", fmt.Sprint("@", p.name, "-", i))
		if err == nil {
			held = append(held, core)
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			release()
			return nil, err
		}
	}
	if len(held) < cores {
		release()
		return nil, errBusy
	}
	return release, nil
}
