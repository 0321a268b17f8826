package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/lab/farm"
	"github.com/auditmesh/auditmesh/internal/lab/load"
	"github.com/auditmesh/auditmesh/internal/lab/node"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/run"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// profileVariable lists the processes, by name, that write profiles beside their logs.
const profileVariable = "MESHLAB_PROFILE"

// newProcessCommand is how a run starts its children.
func newProcessCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:    "process ROLE NUMBER",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			index, err := strconv.Atoi(args[1])
			if err != nil {
				return err
			}
			if run.Role(args[0]) == run.Machine {
				return run.Guest(cmd.Context(), index, out)
			}
			return runProcess(cmd.Context(), run.Role(args[0]), index, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the run's output folder")
	return cmd
}

func runProcess(ctx context.Context, role run.Role, index int, out string) (err error) {
	name, logs := role.Name(index), filepath.Join(out, world.LogsDir)
	w, plan, worldErr := world.Load(out)
	g, genesisErr := mesh.LoadGenesis(filepath.Join(out, world.GenesisFile))
	log, logErr := record.Open(logs, name)
	if err := errors.Join(worldErr, genesisErr, logErr); err != nil {
		return err
	}
	if slices.Contains(strings.Split(os.Getenv(profileVariable), ","), name) {
		if err := profile(ctx, filepath.Join(logs, name)); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if slices.Contains(strings.Split(os.Getenv(profileVariable), ","), name+"/close") || role == run.Auditor && w.IsProfiled(mesh.AuditorID(index)) {
		go profileCloses(ctx, w.Schedule, filepath.Join(logs, name))
	}
	var sampling sync.WaitGroup
	defer sampling.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sampling.Go(func() { log.KeepSampling(ctx, name, index) })
	switch role {
	case run.Auditor:
		return node.Run(ctx, w, g, mesh.AuditorID(index), plan.DataDir(name), log)
	case run.Farm:
		return farm.Run(ctx, w, g, index, plan.DataDir(name), log)
	case run.Crowd:
		return load.Crowd(ctx, w, g, index, plan.DataDir(name), log)
	case run.Witness:
		return load.Witness(ctx, w, g, plan.DataDir(name), logs, log)
	case run.Archive:
		return load.Archive(ctx, w, g, plan.DataDir(name), log)
	case run.Outsider:
		return rig.Watch(ctx, w, g, plan, plan.DataDir(name), logs)
	}
	return fmt.Errorf("no role is named %q", role)
}

// profile starts a CPU profile, and keeps one of the heap at its largest.
func profile(ctx context.Context, base string) error {
	cpu, err := os.Create(base + ".cpu.prof")
	if err != nil {
		return err
	}
	go record.HeapPeaks(ctx, base+".heap.prof")
	return pprof.StartCPUProfile(cpu)
}

// profileCloses writes a CPU profile of the seconds around each cutoff, and then a profile of the heap.
func profileCloses(ctx context.Context, schedule mesh.Schedule, base string) {
	const before, after = 3 * time.Second, 4 * time.Second
	for epoch := schedule.First; wait.Until(ctx, schedule.Cutoff(epoch).Add(-before)); epoch++ {
		var cpu, heap bytes.Buffer
		if pprof.StartCPUProfile(&cpu) != nil {
			return // the whole run is being profiled
		}
		wait.Until(ctx, schedule.Cutoff(epoch).Add(after))
		pprof.StopCPUProfile()
		_ = pprof.WriteHeapProfile(&heap) // a run does not depend on profiles
		_ = os.WriteFile(fmt.Sprintf("%s.close-%d.prof", base, epoch), cpu.Bytes(), 0o644)
		_ = os.WriteFile(fmt.Sprintf("%s.close-%d.heap.prof", base, epoch), heap.Bytes(), 0o644)
	}
}
