// Command simcheck runs the simulation on many seeds, and shows that the checks
// can fail. Run it from the root of the checkout:
//
//	go run ./internal/lab/sim/simcheck seeds [-seeds N] [-first SEED] [-small] [-auditors N] [-steps]
//	go run ./internal/lab/sim/simcheck audit [-seeds N] [-first SEED] [-auditors N] [-steps]
//	go run ./internal/lab/sim/simcheck plant [NAME...]
//	go run ./internal/lab/sim/simcheck test ARG...
//
// The first two compile a simulation with stand-in signatures, which makes it
// many times faster than go test: that of the close, or that of auditing and
// scoring. The third plants known bugs, one at a time, and fails unless each is
// caught. The last is go test with the stand-ins, for benchmarks in virtual time.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

const seedsTest = "-run=^(TestPromisesHoldOnEverySeed|TestRunsThatOnceFailed)$"

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "simcheck:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 || !slices.Contains([]string{"seeds", "audit", "plant", "test"}, args[0]) {
		return errors.New("usage: simcheck seeds [FLAG...], simcheck audit [FLAG...], simcheck plant [NAME...], or simcheck test ARGUMENTS")
	}
	if _, err := os.Stat("internal/lab/sim"); err != nil {
		return fmt.Errorf("run this from the root of the checkout: %w", err)
	}
	dir, err := os.MkdirTemp("", "simcheck")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	switch args[0] {
	case "plant":
		return plant(dir, args[1:])
	case "seeds":
		return testWithStandIns(dir, append([]string{"-v", seedsTest, "./internal/lab/sim", "-seeds=2000"}, args[1:]...))
	case "audit":
		return testWithStandIns(dir, append([]string{"-v", seedsTest, "./internal/lab/auditsim", "-seeds=2000"}, args[1:]...))
	}
	return testWithStandIns(dir, args[1:])
}

func testWithStandIns(dir string, args []string) error {
	o, err := standInKeys()
	if err != nil {
		return err
	}
	cmd, err := o.goTest(dir, append([]string{"-timeout=0"}, args...)...)
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
