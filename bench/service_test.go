//go:build e2e && linux

package bench

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var serviceDaemons = flag.Int("service-daemons", 0, "daemons in TestServiceAmongDaemons, at least 160 with -large (default: 12, or 400 with -large)")

// TestServiceAmongDaemons has the archive's service inspect real daemons, and rebuild their stripes once a quarter of them
// have died. With -large it screens each daemon every 40 s, which makes as many tests a second as for 4,800 providers.
func TestServiceAmongDaemons(t *testing.T) {
	code, epoch := sized(stripe.Code{K: 2, N: 5}, stripe.Code{K: 32, N: 80}), sized(8*time.Second, 30*time.Second)
	s := &site{desk: newDesk(t), providerCount: cmp.Or(*serviceDaemons, sized(12, 400)), epoch: epoch.String()}
	s.enrol()
	s.writeLarge(sized(32, 1280))
	s.run(nil, "archive", "import", "files")
	s.run(&s.files, "archive", "files")
	s.run(nil, "archive", "place", "--code", code, "--stripe-size", sized("4MiB", "32MiB"), "--allow", loopback).print("archive place")
	must(0, os.RemoveAll(s.path("files")))
	s.found()
	service, metrics := s.startService()
	used := s.usageOf(service)

	reads := s.keepReading()
	time.Sleep(sized[time.Duration](2, 6) * epoch)
	used("while all daemons run")
	reads("while all daemons run")

	dead, began := s.providerCount/4, time.Now()
	for _, p := range s.daemons[:dead] {
		must(0, p.Process.Kill())
	}
	s.daemons, reads = s.daemons[dead:], s.keepReading()
	short, all := s.shortStripes(dead)
	for left := short; left > 0; left, _ = s.shortStripes(dead) {
		s.expect(time.Since(began) < 30*epoch, "%d of %d stripes have not been rebuilt", left, short)
		time.Sleep(epoch / 4)
	}
	row(fmt.Sprintf("%d daemons die, and %d of %d stripes are rebuilt", dead, short, all), "%v, or %.1f epochs", rounded(time.Since(began)), time.Since(began).Seconds()/epoch.Seconds())
	used("meanwhile")
	reads("meanwhile")

	for line := range strings.Lines(metrics()) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "auditmesh_archive_inspect") && value != "0" {
			row(strings.TrimPrefix(name, "auditmesh_archive_"), "%s", value)
		}
	}
	for _, p := range must(must(s.client.Latest(t.Context())).Table(t.Context())).Providers[dead:] {
		s.expect(!p.Standing.Failed(), "%s is honest and alive, and its standing is %v", p.Name, p.Standing)
	}
	for _, f := range s.files {
		must(s.client.Get(t.Context(), f.ID, io.Discard)) // it checks the bytes against the ID
	}
}

// startService returns the service, and a function that fetches its metrics.
func (s *site) startService() (daemon, func() string) {
	var log bytes.Buffer
	address := freeAddress()
	service := daemon{s.command([]any{"repair", "--follow", "--patience", 3, "--allow", loopback, "--metrics", address})}
	service.Stderr = &log
	must(0, service.Start())
	s.Cleanup(func() {
		if service.stop(); s.Failed() {
			s.Logf("the service:\n%s", log.Bytes()[max(log.Len()-4000, 0):])
		}
	})
	return service, func() string {
		answer, err := http.Get("http://" + address + "/metrics")
		must(0, err)
		defer answer.Body.Close()
		return string(must(io.ReadAll(answer.Body)))
	}
}

// usageOf returns a function that prints what the service and the living daemons have used since its last call.
func (s *site) usageOf(service daemon) func(when string) {
	since, before := time.Now(), map[daemon]time.Duration{}
	cores := func(all ...daemon) (sum float64) {
		for _, p := range all {
			now := p.cpu()
			sum, before[p] = sum+(now-before[p]).Seconds()/time.Since(since).Seconds(), now
		}
		return sum
	}
	cores(s.daemons...)
	return func(when string) {
		process := must(procfs.NewProc(service.Process.Pid))
		row("the service, "+when, "%.2f cores, %d MB, %d descriptors, %d mappings",
			cores(service), must(process.NewStatus()).RssAnon/1e6, must(process.FileDescriptorsLen()), len(must(process.ProcMaps())))
		row(fmt.Sprintf("%d daemons, %s", len(s.daemons), when), "%.2f cores", cores(s.daemons...))
		since = time.Now()
	}
}

// keepReading reads a file each second. It returns the function that stops that, and prints the times.
func (s *site) keepReading() (stop func(when string)) {
	ctx, cancel := context.WithCancel(s.Context())
	var times []time.Duration
	var reading sync.WaitGroup
	reading.Go(func() {
		for i := 0; len(times) == 0 || wait.For(ctx, time.Second); i++ {
			began := time.Now()
			if _, err := s.client.Get(s.Context(), s.files[i%len(s.files)].ID, io.Discard); err != nil && s.Context().Err() == nil {
				s.Error(err)
			}
			times = append(times, time.Since(began))
		}
	})
	s.Cleanup(reading.Wait)
	return func(when string) {
		cancel()
		reading.Wait()
		slices.Sort(times)
		row("reading 32 MB, "+when, "median %v, worst of %d %v", rounded(times[len(times)/2]), len(times), rounded(times[len(times)-1]))
	}
}

// shortStripes counts the files' stripes, and those that are due for a rebuild without the first providers.
func (s *site) shortStripes(dead int) (short, all int) {
	v, seen := must(s.client.Latest(s.Context())), map[stripe.ID]bool{}
	for _, f := range s.files {
		for _, st := range must(v.Item(s.Context(), f.ID)).Stripes {
			alive := 0
			for _, shard := range st.Shards {
				if slices.ContainsFunc(shard.Holders, func(h client.Holder) bool { return int(h.Provider.ID) >= dead }) {
					alive++
				}
			}
			if !seen[st.ID] && alive <= st.Code.RebuildAt() {
				short++
			}
			seen[st.ID] = true
		}
	}
	return short, len(seen)
}
