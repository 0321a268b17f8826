// History checks the record of a run against the promises. It shares no code with the product.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/auditmesh/auditmesh/history/check"
)

const usage = `usage: history COMMAND [flags]

  check     check the records and logs under a folder
  local     short for "meshlab run", which plays a scenario and checks it

"history COMMAND -h" lists the flags. The exit code is 1 if a rule broke.`

func main() {
	commands := map[string]func(*flag.FlagSet) error{"check": judge, "local": local}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](flag.NewFlagSet("history", flag.ExitOnError)); err != nil {
		fmt.Fprintln(os.Stderr, "history:", err)
		os.Exit(1)
	}
}

func judge(flags *flag.FlagSet) error {
	dir := flags.String("record", "", "`folder` with the output folders of all machines")
	provider := flags.Int("provider", -1, "also print, for each epoch, the conduct and the row of the provider with this `ID`")
	if _ = flags.Parse(os.Args[2:]); *dir == "" { // it exits on an error
		return errors.New("--record is required")
	}
	history, err := check.Open(*dir)
	if err != nil {
		return err
	}
	if history.Print(os.Stdout); *provider >= 0 {
		history.PrintProvider(os.Stdout, *provider)
	}
	report := history.Judge()
	if report.Print(os.Stdout); report.Broken() {
		return fmt.Errorf("a rule broke; the record is in %s", *dir)
	}
	return nil
}

// local becomes the meshlab that is beside this program.
func local(flags *flag.FlagSet) error {
	file := flags.String("scenario", "", "scenario `file`")
	passed := map[string]string{"out": "out", "slow": "slow", "auditmesh": "auditmesh", "seed": "shuffle"}
	for name, its := range passed {
		flags.String(name, "", "meshlab's --"+its)
	}
	_ = flags.Parse(os.Args[2:]) // exits on an error
	args := []string{"meshlab", "run", *file}
	flags.Visit(func(f *flag.Flag) {
		if its := passed[f.Name]; its != "" {
			args = append(args, "--"+its, f.Value.String())
		}
	})
	self, err := os.Executable()
	if err != nil {
		return err
	}
	meshlab := filepath.Join(filepath.Dir(self), "meshlab")
	return fmt.Errorf("starting %s: %w", meshlab, syscall.Exec(meshlab, args, os.Environ()))
}
