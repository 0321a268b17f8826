package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/history/record"
)

// Auditor returns the command line of the machine's auditor.
func (m *Machine) Auditor(data string) []string {
	name := auditorName(m.Index)
	args := []string{m.product, "auditor", "--data-dir", data, "--log-level", "debug", "--key"}
	if m.rekeys(m.Index) {
		args = append(args, m.path("%s.key", name+newKey), "--former-key")
	}
	return append(args, m.path("%s.key", name))
}

// AuditorTasks returns what an auditor's machine does beside running it. Each pulse gets the auditor's state from fill.
func (m *Machine) AuditorTasks(fill func(*record.Pulse)) []Task {
	return append(slices.Repeat([]Task{m.useMesh}, m.Clients.Processes),
		func(ctx context.Context) error { return m.pulse(ctx, fill) },
		func(ctx context.Context) error { return m.watcher.Run(ctx, m.Run.Epochs, m.done) },
		func(ctx context.Context) error { return serve(ctx, fmt.Sprint("127.0.0.1:", hostilePort), hostile{m}) })
}

// Launched records that the auditor begins a life, and returns where its log must go.
func (m *Machine) Launched(lostDisk bool) io.Writer {
	m.write(record.Event{Launch: &record.Launch{LostDisk: lostDisk}})
	m.watcher.Restarted()
	return &listener{Machine: m}
}

// Died records an exit of the auditor that nobody asked for.
func (m *Machine) Died(why error) { m.write(record.Event{Launch: &record.Launch{Died: why.Error()}}) }

// listener records what an auditor's log says that it signed.
type listener struct {
	*Machine
	partial []byte
}

func (l *listener) Write(data []byte) (int, error) {
	lines := bytes.Split(append(l.partial, data...), []byte("\n"))
	l.partial = lines[len(lines)-1]
	for _, line := range lines[:len(lines)-1] {
		var said record.Said
		if json.Unmarshal(line, &said) == nil && slices.Contains([]string{record.SaidSigned, "decided", record.SaidFinal, "fork proved"}, said.Msg) {
			l.write(record.Event{Said: &said})
		}
	}
	return len(data), nil
}
