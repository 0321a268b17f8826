package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/blake3"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// hot picks a number below n, and 0 or 1 more than half of the time.
func hot(n int) int {
	if rand.N(2) == 0 {
		return rand.N(2)
	}
	return rand.N(n)
}

// useMesh runs client commands, one process each, on the machine's one state folder.
func (m *Machine) useMesh(ctx context.Context) error {
	items := slices.Sorted(maps.Keys(m.Run.Items))
	for m.reach(ctx, scenario.Moment{Cutoff: true, Epoch: 1}) && wait.For(ctx, rand.N(2*m.think)) {
		c := m.pickCommand(items)
		if m.Real && rand.N(2) == 0 {
			c.Via, c.Only = hostileWays[rand.N(len(hostileWays))], rand.N(2) == 0
		}
		limit := 20 * time.Second
		if rand.N(10) == 0 {
			limit = rand.N(30 * time.Millisecond) // killed in the middle of its work
		}
		if err := m.call(ctx, c, limit); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) pickCommand(items []string) *record.Command {
	provider := strconv.Itoa(hot(m.Providers + 1)) // one past the last is absent
	seat := strconv.Itoa(hot(m.Auditors))
	choices := []*record.Command{
		{Op: "verdict"},
		{Op: "verdict"},
		{Op: "show provider", Args: []string{provider}},
		{Op: "show auditor", Args: []string{seat}},
		{Op: "show observation", Args: []string{seat, strconv.Itoa(rand.N(10)), strconv.Itoa(hot(m.Providers))}},
	}
	if len(items) > 0 {
		item := []string{items[hot(len(items))]}
		choices = append(choices, &record.Command{Op: "show item", Args: item}, &record.Command{Op: "get", Args: item})
		if m.Run.Items[item[0]].Job != "" {
			choices = append(choices, &record.Command{Op: "job run", Args: item})
		}
	}
	return choices[rand.N(len(choices))]
}

// call runs a command for at most limit, and records it.
func (m *Machine) call(ctx context.Context, c *record.Command, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	download := filepath.Join(m.Logs, fmt.Sprint("download-", rand.Uint64()))
	defer os.Remove(download)
	cmd := m.command(ctx, m.arguments(c, download)...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	c.Began = m.log.Now()
	if err := cmd.Run(); cmd.ProcessState == nil && ctx.Err() == nil {
		return err
	}
	if c.Exit = cmd.ProcessState.ExitCode(); c.Exit != 0 {
		c.Error = fmt.Sprintf("%.400s", stderr.String())
	}
	if data, err := os.ReadFile(download); err == nil {
		c.Written = format.Hash(blake3.Sum256(data)).String()
	}
	var printed struct{ Result struct{ Output []byte } }
	if json.Unmarshal(stdout.Bytes(), &printed) == nil {
		c.Output = stdout.Bytes()
	}
	if c.Op == "job run" && c.Exit == 0 {
		c.Written = record.Digest(printed.Result.Output)
	}
	m.write(record.Event{Command: c})
	return nil
}

func (m *Machine) arguments(c *record.Command, download string) []string {
	args := strings.Fields(c.Op)
	switch c.Op {
	case "job run":
		args = append(args, "--json", "--key", m.path("client.key"), m.path("job.wasm"))
	case "get":
		args = append(args, "--json", "--output", download)
	case "verify":
		args = append(args, "--json", "--catalog", filepath.Join(m.Data, auditor.CatalogDir), "--epoch")
	default:
		args = append(args, "--json")
	}
	args = append(append(args, c.Args...), "--state", filepath.Join(m.Data, "client"))
	if c.Via != "" {
		args = append(args, "--server", fmt.Sprint("http://127.0.0.1:", hostilePort, "/", c.Via), fmt.Sprint("--only=", c.Only))
	}
	return args
}

// recompute has `auditmesh verify` judge every epoch, as an outsider.
func (m *Machine) recompute(ctx context.Context) error {
	for epoch := 1; epoch <= m.Run.Epochs && m.reach(ctx, scenario.Moment{Cutoff: true, Epoch: mesh.Epoch(epoch)}) && wait.For(ctx, 2*record.Tick); {
		c := &record.Command{Op: "verify", Args: []string{strconv.Itoa(epoch)}}
		if err := m.call(ctx, c, 5*time.Minute); err != nil {
			return err
		}
		if c.Output != nil {
			epoch++
		}
	}
	return nil
}
