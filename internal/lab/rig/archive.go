package rig

import (
	"cmp"
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// rekeys reports whether an act gives an auditor its second key. It then runs with both from the start.
func (s *Setup) rekeys(auditor int) bool {
	return slices.ContainsFunc(s.Acts, func(a scenario.Act) bool { return strings.Contains(a.Run, auditorName(auditor)+newKey) })
}

// runArchive works from a copy of the archive's folder. It gives the auditors the
// catalog, and runs the "archive" acts in order. As an operator would, it submits
// again until enough auditors have the last change, or the next act is due.
func (m *Machine) runArchive(ctx context.Context) error {
	folder := filepath.Join(m.Data, "archive")
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	if err := os.CopyFS(folder, os.DirFS(m.path("archive"))); err != nil {
		return err
	}
	// The original folder runs no command, so the copy may start the mesh.
	if err := os.RemoveAll(filepath.Join(folder, "founding-word")); err != nil {
		return err
	}
	submit := func(ctx context.Context) {
		for wait.For(ctx, record.Tick) && m.command(ctx, "archive", "submit", "--archive", folder).Run() != nil {
			continue
		}
	}
	var steps []step
	for _, act := range m.ActsOf(scenario.Archive) {
		steps = append(steps, step{
			dueIn:          func() time.Duration { return act.From.Time(m.Schedule).Sub(m.log.Now()) },
			run:            func() { m.change(ctx, folder, act) },
			awaitsVerdicts: strings.HasPrefix(act.Run, "archive move "),
		})
	}
	operate(ctx, steps, submit)
	return nil
}

// step is one command of the archive's operator.
type step struct {
	dueIn          func() time.Duration
	run            func()
	awaitsVerdicts bool
}

// operate runs steps in order, and submits between them. A step that awaits verdicts goes on beside
// the later ones. They would otherwise miss their faults, and after an outage verdicts need a submit.
func operate(ctx context.Context, steps []step, submit func(context.Context)) {
	var beside sync.WaitGroup
	for _, s := range steps {
		meanwhile, stop := context.WithTimeout(ctx, s.dueIn())
		submit(meanwhile)
		if stop(); !wait.For(ctx, s.dueIn()) {
			break
		}
		if s.awaitsVerdicts {
			beside.Go(func() { s.run(); submit(ctx) })
		} else {
			s.run()
		}
	}
	submit(ctx)
	beside.Wait()
}

// change runs an act's command among the members' records. If the act names
// providers, the command ends with some of their items.
func (m *Machine) change(ctx context.Context, folder string, act *scenario.Act) {
	args := strings.Fields(act.Run)
	for _, provider := range m.ProvidersIn(act.Providers) {
		args = append(args, m.someItems(provider, act.Percent)...)
	}
	cmd := m.command(ctx, append(args, "--archive", folder)...)
	cmd.Dir = m.dir
	output, _ := cmd.CombinedOutput() // the exit code tells
	signed, _ := filepath.Glob(filepath.Join(folder, "catalog/changes/*[0-9]"))
	m.write(record.Event{Change: &record.Change{Args: args, Exit: cmd.ProcessState.ExitCode(), Output: string(output), Signed: len(signed)}})
}

// someItems returns the last of the items that the genesis gives a provider.
func (s *Setup) someItems(provider int, percent float64) []string {
	items := s.itemsOf(provider)
	return items[len(items)-min(len(items), int(math.Ceil(float64(len(items))*cmp.Or(percent, 100)/100))):]
}
