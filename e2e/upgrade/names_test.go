//go:build e2e

package upgrade

import (
	"path/filepath"
	"slices"
	"strconv"
)

// A snapshot is what the commands say of one, but for its ID.
type snapshot struct {
	Number        int
	Time, Command string
	Files         string
}

// history returns the snapshots of an archive's folder, each with all its names.
func (s *site) history(folder string) []snapshot {
	all := ask[[]snapshot](s, "archive", "snapshots", "--archive", folder)
	for i := range all {
		all[i].Files = s.run("archive", "files", "--all", "--json", "--archive", folder, "--at", strconv.Itoa(all[i].Number))
	}
	return all
}

// keepsItsHistory checks that the snapshots are as before the upgrade, also in a recovered folder. A manifest had none, and becomes the first.
func (s *site) keepsItsHistory(before []snapshot) {
	for _, folder := range []string{"archive", "after"} {
		if now := s.history(folder); len(now) != max(len(before), 1) || !slices.Equal(now[:len(before)], before) {
			s.Errorf("the snapshots were\n%v\nand in %s are\n%v", before, folder, now)
		}
	}
	s.run("archive", "confirm", filepath.Join(s.recordedIn, "files"))
	s.unconfirmed = false
	s.restores("archive")
}
