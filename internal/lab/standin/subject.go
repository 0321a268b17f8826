package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	sampleEvery = 50 * time.Millisecond
	// closeLead is how long before cutoff a profile of the close begins.
	closeLead = 1500 * time.Millisecond
)

// A subject is the real auditor, which has the last seat. It prints a line for each verdict.
type subject struct {
	schedule mesh.Schedule
	done     context.CancelFunc
	self     procfs.Proc

	mu           sync.Mutex
	handle       auditor.Handle
	steps        string // of the epoch that is closing
	peak         uint64
	peakUse      string
	cpu          float64 // at the last verdict, as are the counts
	made, unmade uint64
	line         line
}

func runSubject(ctx context.Context, w *world.World, g *mesh.Genesis) error {
	log, err := os.Create(filepath.Join(runDir(), "auditor.log"))
	if err != nil {
		return err
	}
	s, id := &subject{schedule: g.Schedule}, mesh.AuditorID(w.Auditors-1)
	if s.self, err = procfs.Self(); err != nil {
		return err
	}
	ctx, s.done = context.WithDeadline(ctx, g.Schedule.Start(mesh.Epoch(*epochs)+2))
	defer s.done()
	go s.sample(ctx)
	go s.profile(ctx)
	_, secret := meshtest.Auditor(id)
	return auditor.Run(ctx, auditor.Config{
		Genesis: g, Secret: secret, DataDir: filepath.Join(runDir(), "data"), Allow: w.Hosts.Allow,
		PeerListen: w.Peer(id).Listen(), HTTPListen: w.HTTP(id).Listen(), AdminListen: w.Admin(id).Listen(),
		Log: slog.New(slog.NewTextHandler(log, nil)),
	}, auditor.Seams{Observe: s.observe, Started: s.started, Audit: thinChallenges})
}

// thinChallenges leaves as many real challenges a second as an hourly epoch has, if that is asked for.
func thinChallenges(c *audit.Config) {
	if oneIn := mesh.ProviderID(time.Hour / *length); *hourly && oneIn > 1 {
		c.Generate = func(p mesh.ProviderID, _ time.Time) (mesh.Outcome, bool) { return mesh.Pass, p%oneIn != 0 }
	}
}

func (s *subject) started(h auditor.Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handle, s.line = h, readLine(s.self, h.Traffic())
}

// sample keeps the peak of resident memory, apart from mapped files.
func (s *subject) sample(ctx context.Context) {
	for wait.For(ctx, sampleEvery) {
		pages, _ := s.self.Statm()
		s.mu.Lock()
		if resident := (pages.Resident - pages.Shared) * uint64(os.Getpagesize()); resident > s.peak {
			s.peak, s.peakUse = resident, memoryUse()
		}
		s.mu.Unlock()
	}
}

func (s *subject) observe(e auditor.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	after := e.Time.Sub(s.schedule.Cutoff(e.Epoch)).Seconds()
	switch e.Step {
	case auditor.Sealed, auditor.Decided, auditor.RootSigned:
		s.steps += fmt.Sprintf("%s %.2f, ", e.Step, after)
	case auditor.Computed:
		s.steps += fmt.Sprintf("computed %.2f in %.2f, ", after, e.Took.Seconds())
	case auditor.Final:
		stat, _ := s.self.Stat()
		counts := s.handle.Audit()
		made := counts.Passed + counts.NoAnswer + counts.BadData
		fmt.Printf("epoch %d: %sfinal %.2f s after cutoff; %.1f s of processor; %d challenges, %d not made; peak %d MB\n",
			e.Epoch, s.steps, after, stat.CPUTime()-s.cpu, made-s.made, counts.NotAsked-s.unmade, s.peak/1e6)
		now := readLine(s.self, s.handle.Traffic())
		fmt.Printf("epoch %d: %s\n", e.Epoch, now.since(s.line))
		fmt.Printf("epoch %d: MB at the peak: %s\n", e.Epoch, s.peakUse)
		s.line = now
		go s.watchClients(e.Epoch)
		s.steps, s.peak, s.cpu, s.made, s.unmade = "", 0, stat.CPUTime(), made, counts.NotAsked
		if int(e.Epoch) == *epochs {
			pprof.StopCPUProfile()
			s.done()
		}
	}
}

// watchClients prints the load in the rush after a verdict, and in the half epoch after that.
func (s *subject) watchClients(e mesh.Epoch) {
	for _, period := range []time.Duration{rushTime, *length / 2} {
		before, _ := s.self.Stat()
		sent := s.handle.Traffic().Clients.Sent
		time.Sleep(period)
		after, _ := s.self.Stat()
		fmt.Printf("epoch %d: for %v: %.3f of a core, and %.1f Mbit/s to clients\n",
			e, period, (after.CPUTime()-before.CPUTime())/period.Seconds(), float64(s.handle.Traffic().Clients.Sent-sent)*8/1e6/period.Seconds())
	}
}

// profile covers the last epoch or its close, or else the heap at its largest.
func (s *subject) profile(ctx context.Context) {
	file, last := filepath.Join(*dir, *profile+".prof"), mesh.Epoch(*epochs)
	if *profile == "heap" {
		record.HeapPeaks(ctx, file)
	} else if from, asked := map[string]time.Time{"close": s.schedule.Cutoff(last).Add(-closeLead), "epoch": s.schedule.Cutoff(last - 1)}[*profile]; asked && wait.Until(ctx, from) {
		if out, err := os.Create(file); err == nil {
			_ = pprof.StartCPUProfile(out) // it is the only one
		}
	}
}
