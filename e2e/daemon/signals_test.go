//go:build e2e && linux

package daemon

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// Each service logs as it starts, into a pipe that nobody reads any more.
func TestServicesOutliveTheirLogsReaderAndEndInOrderOnAHangup(t *testing.T) {
	s := &site{t: t, dir: t.TempDir()}
	for i := range 4 {
		s.run("keys auditor --name a%d --out a%[1]d --url http://%s --peer %s", i, s.address(), s.address())
	}
	s.run("keys provider --name p --out p --url http://%s", s.address())
	s.run("archive init a0.json a1.json a2.json a3.json")
	s.run("archive found --name trial --test")
	check(t, os.Mkdir(s.dir+"/store", 0o700))
	for _, line := range []string{
		"auditor --key a0.key --data-dir a0 --peer-listen " + s.address(),
		"provider serve --dir store --key p.key",
	} {
		reader, log, err := os.Pipe()
		check(t, err)
		check(t, reader.Close())
		addr := s.address()
		cmd := s.command(fmt.Sprint(line, " --listen ", addr))
		cmd.Stderr = log
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Process.Kill() })
		check(t, log.Close())
		eventually(t, time.Minute, line+" serves", func() bool { return get(addr, "healthz") != "" })
		check(t, cmd.Process.Signal(syscall.SIGHUP))
		if err := cmd.Wait(); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
}
