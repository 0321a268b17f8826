package cli

import (
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// leastSetting annotates a --keep that a setting may lengthen, and only the flag may shorten. Other
// commands share the setting, and there it means how much history to keep.
const leastSetting = "least-setting"

// shortens reports whether a setting must be passed over for that reason.
func shortens(f *pflag.Flag, value string) bool {
	_, guarded := f.Annotations[leastSetting]
	set, err := model.ParseDuration(value)
	return guarded && err == nil && set < *f.Value.(*model.Duration)
}

// addKeepFlag adds --keep, which unlike a plain duration takes days and weeks.
func addKeepFlag(cmd *cobra.Command, keep *time.Duration, byDefault time.Duration, usage string) {
	*keep = byDefault
	cmd.Flags().Var((*model.Duration)(keep), "keep", usage)
}
