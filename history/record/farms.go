package record

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
)

// farmLine is a line of the log that one of meshlab's farms keeps of its providers.
type farmLine struct {
	Time            time.Time
	Kind            string
	Epoch, Provider int
	Refusals        struct{ Slots int } // a bit for each slot that had any
}

// AddFarms adds each misdeed that a farm confessed in a log under dir, as lasting
// for its whole epoch. Nothing else that meshlab writes is used.
func AddFarms(events []Event, dir string) ([]Event, error) {
	lines, err := loadAll[farmLine](dir, "farm-*.jsonl")
	run := slices.IndexFunc(events, func(e Event) bool { return e.Run != nil })
	if err != nil || run < 0 {
		return events, err
	}
	g, err := format.ParseGenesis(events[run].Run.Genesis)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		answers := []Answers{{Provider: line.Provider, From: -1}}
		switch line.Kind {
		case "refused", "lost_copy":
			answers[0].Refused = 1
		case "wrong_job": // these lines name no epoch
			answers[0].WrongJobs, line.Epoch = 1, g.EpochAt(line.Time)
		default:
			answers = nil
		}
		since := g.Start(line.Epoch - line.Refusals.Slots&1) // the first slot also gets the last challenges of the epoch before
		events = append(events, Event{Time: g.Start(line.Epoch + 1), Conduct: &Conduct{Since: since, Answers: answers}})
	}
	return inOrder(events), nil
}
