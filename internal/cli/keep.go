package cli

import (
	"errors"
	"fmt"
	"regexp"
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
	var set keepTime
	return guarded && set.Set(value) == nil && set < *f.Value.(*keepTime)
}

// keepTime is a flag such as 90d. Whatever is older gets deleted, so a value that has two readings is refused.
type keepTime time.Duration

// bareMinutes matches an m with no hours before it or seconds after it. Backup programs read that as months.
var bareMinutes = regexp.MustCompile(`^[^h]*m$`)

func (k *keepTime) Type() string { return "duration" }

func (k *keepTime) String() string { return model.Duration(*k).String() }

func (k *keepTime) Set(text string) error {
	d, err := model.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("give a time such as 12h, 30d, 8w or 1y: %w", err)
	}
	if bareMinutes.MatchString(text) {
		return errors.New("m could mean minutes or months; write a month as 30d, and a minute as 60s")
	}
	*k = keepTime(d)
	return nil
}

// addKeepFlag adds --keep, which unlike a plain duration takes days and weeks.
func addKeepFlag(cmd *cobra.Command, keep *time.Duration, byDefault time.Duration, usage string) {
	*keep = byDefault
	cmd.Flags().Var((*keepTime)(keep), "keep", usage)
}
