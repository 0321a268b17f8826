// Package status sums up an archive on one screen, and says whether a person is needed. It asks nobody, and changes nothing.
package status

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Status is the archive as of one verdict.
type Status struct {
	Mesh  string     `json:"mesh"`
	Time  time.Time  `json:"time"`
	Epoch mesh.Epoch `json:"epoch"`
	// Late means that a newer verdict should have come.
	Late bool `json:"late,omitempty"`
	// NoVerdict means that none could be fetched, so the figures go by the catalog alone.
	NoVerdict bool `json:"no_verdict,omitempty"`
	// Unadopted is the first change that verdicts keep leaving out, or 0.
	Unadopted uint64 `json:"unadopted_change,omitempty"`
	// Thin means that the verdict verifies under half of the providers.
	Thin bool `json:"thin,omitempty"`

	// Stored is the size of the items that are placed, and Rented that of all their copies and shards.
	Stored uint64     `json:"stored_bytes"`
	Rented uint64     `json:"rented_bytes"`
	Room   place.Room `json:"room"`

	// Items leaves out shards.
	Items            Counts `json:"items"`
	Stripes          int    `json:"stripes"`
	StripesToRebuild int    `json:"stripes_to_rebuild"`

	// DataSets are the worst first. NoDataSets says why some or all are missing.
	DataSets   archive.Listing[DataSet] `json:"data_sets"`
	NoDataSets string                   `json:"data_sets_error,omitempty"`
	// LongUnplaced counts the files that were imported over a day ago, and have no copy.
	LongUnplaced int64 `json:"unplaced_for_a_day,omitempty"`
	// LostChanges counts what people have signed in this folder, and the mesh lacks.
	LostChanges int `json:"lost_changes,omitempty"`

	Providers Providers `json:"providers"`
	// Service is nil if none has run in this folder.
	Service *Service `json:"service"`
	Needs   []Need   `json:"needs"`

	serviceRuns bool
	auditor     string // the URL of one, for advice
}

// Providers counts those that are not retired.
type Providers struct {
	Passing int `json:"passing"`
	Failing int `json:"failing"`
	// Lapsed used to pass, and auditors can no longer ask them.
	Lapsed int `json:"lapsed,omitempty"`
	// Stopped and Convicted are by the archive's inspections, and are in neither count.
	Stopped   archive.Listing[string] `json:"stopped"`
	Convicted archive.Listing[string] `json:"convicted"`
}

// Take reads the whole catalog, and the names under a folder. The data sets are what the deepest folder that has all of those contains.
func Take(a *archive.Archive, judge *health.Judge, folder string, now time.Time) (*Status, error) {
	s := &Status{Mesh: a.Genesis.Name, Time: now, Epoch: judge.Health.Epoch, Late: judge.Health.Late, Thin: judge.Health.Thin, Rented: a.Version.Totals().Bytes}
	if s.NoVerdict = s.Late && len(judge.Health.Providers) == 0; len(a.Version.Charter().Roster) > 0 {
		s.auditor = a.Version.Charter().Roster[0].URL
	}
	troubled, err := s.countItems(a, judge)
	if err != nil {
		return nil, err
	}
	if err := s.countFiles(a, folder, troubled); err != nil {
		s.NoDataSets = err.Error() // a folder without the key has all the rest
	}
	if s.Unadopted, err = stuckChange(a, judge.Health); err != nil {
		return nil, err
	}
	s.countProviders(a, judge.Health)
	room, errRoom := place.FreeRoom(a, judge.Health)
	service, errService := ReadService(a)
	lost, errLost := recovery.Lost(a)
	s.Room, s.LostChanges = room, lost.Count()
	return s.With(service, now), cmp.Or(errRoom, errService, errLost)
}

// With returns the status with a newer state of the service.
func (s Status) With(service *Service, now time.Time) *Status {
	s.Service, s.serviceRuns = service, service.Runs(now)
	s.Needs = s.needs()
	return &s
}

func (s *Status) countProviders(a *archive.Archive, h *health.Health) {
	for _, p := range a.Version.Providers() {
		_, convicted := p.Conviction()
		limit, limited := p.DownloadLimit()
		switch {
		case p.Retired:
		case convicted:
			s.Providers.Convicted.Add(p.Name)
		case limited && limit.PayPercent == 0:
			s.Providers.Stopped.Add(p.Name)
		case s.NoVerdict:
		case h.HasLapsed(p.ID):
			s.Providers.Lapsed++
		case h.Usable(p.ID):
			s.Providers.Passing++
		default:
			s.Providers.Failing++
		}
	}
}
