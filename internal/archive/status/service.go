package status

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
)

const (
	// serviceFile is where the service keeps its Service.
	serviceFile = "service.json"
	// ServiceWrites is how often it does that.
	ServiceWrites = 10 * time.Second
	// missedWrites is after how many of those it is taken to have stopped.
	missedWrites = 6
)

// Service is what the archive's service says of itself.
type Service struct {
	Seen time.Time `json:"seen"`
	// Ended means that it was told to stop.
	Ended   bool `json:"ended,omitempty"`
	Standby bool `json:"standby,omitempty"`
	// EpochsBehind is how many verdicts it lacks. Up to 1 is normal.
	EpochsBehind int `json:"epochs_behind"`
	// Failing has the kinds of work that have fallen short at each try for a while, with the last reason.
	Failing map[string]string `json:"failing,omitempty"`
	// PenaltiesWait and InspectionsTroubled are as in inspector.Summary.
	PenaltiesWait       int  `json:"penalties_unsigned,omitempty"`
	InspectionsTroubled bool `json:"inspections_troubled,omitempty"`
	// Drops has the latest changes that dropped items other than for upkeep, oldest first, and LastDrop the newest of them.
	Drops    []Drop `json:"drops,omitempty"`
	LastDrop *Drop  `json:"last_drop,omitempty"`
}

// A Drop is what a thief would do, and has to be noticed within a week.
type Drop struct {
	Change uint64 `json:"change"`
	Key    string `json:"key"`
	Items  uint64 `json:"items"`
	// Total counts the items of this drop and of all earlier ones that the folder's service has seen.
	Total uint64 `json:"total"`
}

// Runs reports whether the service is running. s may be nil.
func (s *Service) Runs(now time.Time) bool {
	return s != nil && !s.Ended && now.Sub(s.Seen).Abs() < missedWrites*ServiceWrites
}

// Write saves s in the archive's folder.
func (s *Service) Write(a *archive.Archive) error { return a.WriteNote(serviceFile, s) }

// ReadService returns nil if no service has run in the folder.
func ReadService(a *archive.Archive) (s *Service, err error) {
	_, err = a.ReadNote(serviceFile, &s)
	return s, err
}
