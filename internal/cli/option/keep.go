package option

import (
	"fmt"
	"regexp"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// LeastSetting annotates a --keep that a setting may lengthen, and only the flag may shorten. Other
// commands share the setting, and there it means how much history to keep.
const LeastSetting = "least-setting"

// shortens reports whether a setting must be passed over for that reason.
func shortens(f *pflag.Flag, value string) bool {
	_, guarded := f.Annotations[LeastSetting]
	set, err := model.ParseDuration(value)
	return guarded && err == nil && time.Duration(set) < *f.Value.(*keepFlag).keep
}

// keepFlag is a time such as 90d.
type keepFlag struct {
	keep  *time.Duration
	typed string
}

func (k *keepFlag) Type() string { return "duration" }

func (k *keepFlag) String() string { return model.Duration(*k.keep).String() }

func (k *keepFlag) Set(text string) error {
	d, err := model.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("give a time such as 12h, 30d, 8w or 1y: %w", err)
	}
	*k.keep, k.typed = time.Duration(d), text
	return nil
}

// AddKeepFlag adds --keep, which unlike a plain duration takes days and weeks.
// The command must call CheckKeep before it deletes anything.
func AddKeepFlag(cmd *cobra.Command, keep *time.Duration, byDefault time.Duration, usage string) {
	*keep = byDefault
	cmd.Flags().Var(&keepFlag{keep: keep}, "keep", usage)
}

// bareMinutes matches an m with no hours before it or seconds after it. Backup programs read that as months.
var bareMinutes = regexp.MustCompile(`^[^h]*m$`)

// CheckKeep refuses a --keep that has two readings. A test mesh's epochs take seconds, so there it means minutes.
func CheckKeep(cmd *cobra.Command, g *mesh.Genesis) error {
	if typed := cmd.Flag("keep").Value.(*keepFlag).typed; bareMinutes.MatchString(typed) && !g.Test {
		return exit.UsageError(fmt.Errorf("--keep %s could mean minutes or months; write a month as 30d, and a minute as 60s", typed))
	}
	return nil
}
