//go:build !linux

package run

import "os/exec"

func (p *process) launch(cmd *exec.Cmd) error { return cmd.Start() }
