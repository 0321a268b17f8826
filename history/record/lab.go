package record

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
)

// Script is what the scenario of a simulated run made its parties do. Auditors are named by ID.
type Script struct {
	// Lying lists the auditors whose reports may be false, by design or through bad memory.
	Lying []int `json:"lying,omitempty"`
	// Survivors lists the honest auditors whose troubles all end. They and the clients must reach the last verdict.
	Survivors []int `json:"survivors"`
	Clients   int   `json:"clients"`
	// Begins is when the first real challenges were due. An earlier epoch was skipped.
	Begins time.Time `json:"begins,omitzero"`
	// Farms has the farm of each provider.
	Farms []int `json:"farms"`
	// Misbehaving lists the providers that have any act.
	Misbehaving []int `json:"misbehaving,omitempty"`
	// Shirking lists, for an epoch, the providers that refused ShirkingShare of reads or more, throughout it and the one before.
	Shirking map[int][]int `json:"shirking,omitempty"`
	// Dead lists, for an epoch of generated outcomes, the providers that refused every read throughout it. Each list is sorted.
	Dead map[int][]int `json:"dead,omitempty"`
}

// ShirkingShare is the share of reads that no provider may refuse for two epochs.
const ShirkingShare = 0.15

// The operations of simulated clients, beside those of the client commands.
const (
	Follow = "follow" // it verified a root, and a row under it
	Misled = "misled" // it was given a wrong answer, which Error describes
)

// labLine is a line of the log of a simulated run's process.
type labLine struct {
	Time                       time.Time
	Kind, Hash, Item, Note     string
	Who, Epoch, Slot, Provider int
	Receipt                    []byte
	Read                       Route
	Bulletin                   *struct {
		format.Serial
		File []byte
	}
	Load struct {
		Over  time.Duration `json:"over_ns"`
		Stall time.Duration `json:"stall_ns"`
	}
	Refusals struct{ Asked, Refused, Slots int } // Slots has a bit for each slot that had any
	Review   struct {
		Recomputed string `json:"recomputed_root"`
	}
}

// lab turns such lines into events.
type lab struct {
	*Run
	g      *format.Genesis
	events []Event
}

// LoadRun is Load, and adds what the processes of a simulated run logged under the folder.
func LoadRun(dir string) ([]Event, error) {
	events, err := Load(dir)
	first := slices.IndexFunc(events, func(e Event) bool { return e.Run != nil && e.Run.Script != nil })
	if err != nil || first < 0 {
		return events, err
	}
	l := &lab{Run: events[first].Run, events: events}
	if l.g, err = format.ParseGenesis(l.Genesis); err != nil {
		return nil, err
	}
	lines, err := LoadAll[labLine](dir, "*.jsonl")
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		if err := l.add(line); err != nil {
			return nil, err
		}
	}
	l.addMisses(lines)
	l.addUnlogged(slices.DeleteFunc(lines, func(line labLine) bool { return line.Kind != "farm_started" && line.Kind != "served" }))
	return inOrder(l.events), nil
}

func (l *lab) add(line labLine) error {
	switch line.Kind {
	case "root_signed", "final":
		if !slices.Contains(l.Script.Lying, line.Who) || slices.Contains(l.Script.Survivors, line.Who) {
			msg := map[string]string{"root_signed": SaidSigned, "final": SaidFinal}[line.Kind]
			l.events = append(l.events, Event{Time: line.Time, Machine: line.Who, Said: &Said{Msg: msg, Epoch: line.Epoch, Root: line.Hash}})
		}
	case "receipt_obtained":
		return l.addReceipt(line)
	case "followed", "witnessed":
		return l.addAnswer(line)
	case "posted":
		served := &Served{Asked: line.Time, File: Bulletin, Epoch: line.Bulletin.Epoch, Status: http.StatusOK, Data: line.Bulletin.File}
		l.events = append(l.events, Event{Time: line.Time, Machine: line.Who, Served: served})
	case "routed":
		route := line.Read
		route.Client, route.Epoch = line.Who, line.Epoch
		if line.Bulletin != nil {
			route.Bulletin = &line.Bulletin.Serial
		}
		l.events = append(l.events, Event{Time: line.Time, Machine: -1, Route: &route})
	case "misled":
		l.call(line, &Command{Op: Misled, Error: line.Note})
	case "no_witness":
		l.call(line, &Command{Op: "verify", Args: []string{strconv.Itoa(line.Epoch)}, Exit: 1, Error: line.Note})
	case "refused":
		r := line.Refusals
		// It counts only honest readers, but may have kept others waiting.
		l.did(line.Epoch, Answers{Provider: line.Provider, Served: r.Asked - r.Refused, Refused: r.Refused, Slow: 1})
		if r.Slots&1 != 0 { // the first slot also gets the last challenges of the epoch before
			l.did(line.Epoch-1, Answers{Provider: line.Provider, Slow: 1})
		}
	case "lost_copy":
		l.did(line.Epoch, Answers{Provider: line.Provider, Refused: 1, Missing: []string{line.Item}})
	case "wrong_job": // these lines name no epoch
		l.did(l.g.EpochAt(line.Time), Answers{Provider: line.Provider, WrongJobs: 1})
	case "farm_started":
		l.did(l.g.EpochAt(line.Time))
	}
	return nil
}

// addMisses adds the reads that providers logged failing, and the times in which their farms cannot tell.
func (l *lab) addMisses(lines []labLine) {
	ofFarm := func(farm int, at time.Time) { l.events = append(l.events, Event{Time: at, Miss: &Miss{Farm: &farm}}) }
	begins := cmp.Or(l.Script.Begins, l.g.Start(l.g.Schedule.FirstEpoch))
	lastSign := map[int]time.Time{} // of life, by farm
	for _, line := range lines {
		switch farm := strings.HasPrefix(line.Note, "farm-"); {
		case line.Kind == "missed":
			l.events = append(l.events, Event{Time: line.Time, Miss: &Miss{Provider: line.Provider}})
		case line.Kind == "farm_started" && line.Time.After(begins), line.Kind == "overflowed" && farm:
			ofFarm(line.Who, line.Time)
		case line.Kind == "sampled" && farm:
			began := line.Time.Add(-line.Load.Over)
			if last, ok := lastSign[line.Who]; ok && (line.Load.Stall > l.g.Charter.AnswerTime()/2 || began.Sub(last) > Tick) {
				ofFarm(line.Who, last)
			}
			lastSign[line.Who] = line.Time
		}
	}
	for farm, last := range lastSign {
		ofFarm(farm, last)
	}
}

// addReceipt takes the author's word for a receipt that is not logged whole, as in a large mesh.
func (l *lab) addReceipt(line labLine) error {
	if line.Epoch > l.Epochs {
		return nil
	}
	served := &Served{Asked: line.Time, File: Receipt, Epoch: line.Epoch, Status: http.StatusOK, Data: line.Receipt}
	l.events = append(l.events, Event{Time: line.Time, Machine: line.Who, Served: served})
	if line.Receipt != nil {
		return nil
	}
	served.Verified, served.Receipt = true, &format.Receipt{Signed: format.Signed{Epoch: line.Epoch, Slot: line.Slot}}
	return served.Receipt.ID.UnmarshalText([]byte(line.Hash))
}

func (l *lab) addAnswer(line labLine) (err error) {
	c := &Command{Op: Follow}
	if line.Kind == "witnessed" {
		c.Op, c.Args = "verify", []string{strconv.Itoa(line.Epoch)}
	}
	c.Output, err = json.Marshal(map[string]any{"epoch": line.Epoch, "root": line.Hash, "recomputed": line.Review.Recomputed})
	l.call(line, c)
	return err
}

func (l *lab) call(line labLine, c *Command) {
	c.Began, c.Client = line.Time, line.Who
	l.events = append(l.events, Event{Time: line.Time, Machine: -1, Command: c})
}

// did adds what providers did at some time in an epoch.
func (l *lab) did(epoch int, answers ...Answers) {
	l.events = append(l.events, Event{Time: l.g.Start(epoch + 1), Conduct: &Conduct{Since: l.g.Start(epoch), Answers: answers}})
}

// addUnlogged adds the refusals that providers cannot have logged: those that auditors
// generated for them, and those of a farm that was down. It takes the lines on the farms' lives.
func (l *lab) addUnlogged(lives []labLine) {
	for epoch := l.g.Schedule.FirstEpoch; epoch <= l.Epochs; epoch++ {
		var answers []Answers
		for i := 0; l.Generated && i < len(l.Script.Misbehaving); i++ {
			answers = append(answers, Answers{Provider: l.Script.Misbehaving[i], Refused: 1})
		}
		down := l.downFarms(lives, epoch)
		for p, farm := range l.Script.Farms {
			if down[farm] && !l.Generated {
				answers = append(answers, Answers{Provider: p, Slow: 1})
			}
		}
		if answers != nil || l.Generated {
			l.did(epoch, answers...)
		}
	}
}

// downFarms returns the farms that did not run from before an epoch until its end.
func (l *lab) downFarms(lives []labLine, epoch int) map[int]bool {
	ended, next := map[int]time.Time{}, map[int]time.Time{} // when each logged the end of this epoch, and of the next
	for _, line := range lives {
		if line.Kind == "served" && line.Epoch == epoch {
			ended[line.Who] = line.Time
		} else if line.Kind == "served" && line.Epoch == epoch+1 && next[line.Who].IsZero() {
			next[line.Who] = line.Time
		}
	}
	down := map[int]bool{}
	for _, line := range lives {
		// Follow-ups of the epoch before, and reads of its last slot, reach across an epoch's borders.
		restarted := line.Time.After(l.g.Start(max(epoch-1, l.g.Schedule.FirstEpoch))) && (next[line.Who].IsZero() || line.Time.Before(next[line.Who]))
		if line.Kind == "farm_started" && (restarted || ended[line.Who].Before(l.g.Start(epoch+1))) { // it logs early if it is stopped
			down[line.Who] = true
		}
	}
	return down
}
