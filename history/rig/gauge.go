package rig

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/history/record"
)

const gaugePace = 2 * record.Tick

// gauge records an auditor's memory and disk, and reports whether its process is still there.
func (m *Machine) gauge(seat, pid int, folder string) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, anonymous, _ := strings.Cut(string(status), "RssAnon:")
	var g record.Gauge
	if _, err := fmt.Sscan(anonymous, &g.Memory); err != nil {
		return false
	}
	g.Memory <<= 10
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // files come and go
			g.Disk += int(info.Size())
		}
		return nil
	})
	m.log.Write(record.Event{Machine: seat, Gauge: &g})
	return true
}

// gaugeLab gauges the auditors among meshlab's children.
func (o *Outsider) gaugeLab(ctx context.Context, pid int, dir string) {
	for sleep(ctx, 4*gaugePace) {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				command, _ := os.ReadFile(filepath.Join("/proc", child, "cmdline"))
				if args := strings.Split(string(command), "\x00"); len(args) > 3 && args[2] == "auditor" {
					seat, _ := strconv.Atoi(args[3])
					pid, _ := strconv.Atoi(child)
					o.gauge(seat, pid, filepath.Join(dir, "work/data", "auditor-"+args[3]))
				}
			}
		}
	}
}
