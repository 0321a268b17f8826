package enroll

import (
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
)

func checkTrialRate(rate uint32) error {
	if rate > 0 && rate < settings.LeastTrialRate {
		return fmt.Errorf("the rate of trials must be at least %d reads a second, or 0 for the usual rates", settings.LeastTrialRate)
	}
	return nil
}

// SetTrialRate signs the archive's own rate of trials for a provider. It leaves any that the provider has asked for.
func SetTrialRate(a *archive.Archive, name string, rate uint32) error {
	return edit(a, func(edits settings.Edits) error {
		p, err := a.Provider(name)
		edits.PutTrialRate(p.ID, settings.SetByArchive, rate)
		return cmp.Or(err, checkTrialRate(rate))
	})
}
