package archive

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// ErrNeedsUpgrade means that the catalog is in the format of an earlier release, which this one only reads.
var ErrNeedsUpgrade = errors.New("run 'auditmesh archive upgrade' first")

// checkUpgraded refuses to begin a change that only an earlier release can make. It then gives up the folder.
func (a *Archive) checkUpgraded() error {
	if a.Version == nil || a.Upgrading || a.Version.Charter().Tagged() {
		return nil
	}
	refusal := fmt.Errorf("the archive is on rules %d, and this release changes it only from rules %d on; %w, or go on with the earlier release",
		a.Version.Charter().Params.Rules, rules.First(func(r rules.Row) bool { return r.Tagged }), ErrNeedsUpgrade)
	return errors.Join(refusal, a.Close())
}

// CommitUpgrade is Commit for the change that gives the charter newer rules.
// Parameters that were scheduled stay so, under those rules.
func (a *Archive) CommitUpgrade(d catalog.Draft) error {
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	var later *Scheduled
	if o.Scheduled != nil {
		later = &Scheduled{From: o.Scheduled.From, Params: o.Scheduled.Params.Upgraded()}
	}
	if err := a.commitBefore(later, o, d); err != nil {
		return err
	}
	return a.LoadKey() // the change has replaced the one that signed it
}
