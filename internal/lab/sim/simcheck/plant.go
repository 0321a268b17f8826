package main

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A bug is a deliberate mistake, and the check that must catch it.
type bug struct {
	name  string
	edits []edit
	// tests are the arguments of the go test that must fail, or nil for the simulation.
	tests []string
	// audit picks the simulation of auditing and scoring, and not that of the close.
	audit bool
	// symptom matches the failure, so that one for another reason does not count.
	symptom string
}

// plant tries the named bugs, or all.
func plant(dir string, names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return fmt.Errorf("no bug is named %q", name)
		}
	}
	var missed []error
	for _, b := range bugs {
		if len(names) > 0 && !slices.Contains(names, b.name) {
			continue
		}
		began := time.Now()
		evidence, err := b.try(dir)
		if err != nil {
			fmt.Printf("MISSED  %s\n", b.name)
			missed = append(missed, fmt.Errorf("%s: %w", b.name, err))
			continue
		}
		fmt.Printf("caught  %s (%.0f s)\n        %.250s\n", b.name, time.Since(began).Seconds(), evidence)
	}
	return errors.Join(missed...)
}

// try runs the bug's check with the bug in place, and returns the line of its
// output that shows the symptom.
func (b bug) try(dir string) (string, error) {
	o, args, err := overlay{}, b.tests, error(nil)
	if b.tests == nil {
		args = []string{"-timeout=30m", seedsTest, "./internal/lab/sim", "-seeds=20000", "-small", "-failures=10"}
		if b.audit {
			args = []string{"-timeout=30m", seedsTest, "./internal/lab/auditsim", "-seeds=20000", "-failures=4"}
		}
		if o, err = standInKeys(); err != nil {
			return "", err
		}
	}
	if err := o.apply(b.edits...); err != nil {
		return "", err
	}
	cmd, err := o.goTest(dir, args...)
	if err != nil {
		return "", err
	}
	out, err := cmd.CombinedOutput()
	if err == nil {
		return "", errors.New("the check passes")
	}
	line := regexp.MustCompile(".*(" + b.symptom + ").*").Find(out)
	if exit := new(exec.ExitError); !errors.As(err, &exit) || line == nil {
		return "", fmt.Errorf("the check does not show %q: %w\n%.2000s", b.symptom, err, out)
	}
	return strings.TrimSpace(string(line)), nil
}
