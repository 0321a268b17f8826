package cli

import (
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
)

// addKeepFlag adds --keep, which unlike a plain duration takes days and weeks.
func addKeepFlag(cmd *cobra.Command, keep *time.Duration, byDefault time.Duration, usage string) {
	*keep = byDefault
	cmd.Flags().Var((*model.Duration)(keep), "keep", usage)
}
