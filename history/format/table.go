package format

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Standings names the values of a provider's standing, as clients print them.
var Standings = []string{"unproven", "passing", "failed-rate", "failed-runs", "failed-shut-out", "retired", "failed-inspection", "failed-downloads"}

// Provider is the part of a provider's row that the checks use. The JSON names
// are those that the client commands print.
type Provider struct {
	ID              int    `json:"id"`
	Name            string `json:"name"`
	Standing        string `json:"standing"`
	Disputed        bool   `json:"disputed"`
	Unverified      bool   `json:"unverified"`
	FailedEpochs    int    `json:"failed_epochs"`
	Lost            int    `json:"lost"`
	Score           int    `json:"score"`
	Share           int    `json:"share"`
	RunsJobs        bool   `json:"runs_jobs"`
	Jobs            int    `json:"jobs"`
	BarredUntil     int    `json:"barred_until"`
	ShutOutBy       int    `json:"shut_out_by"`
	Reporters       int    `json:"reporters"`
	Accusers        int    `json:"accusers"`
	Challenges      int    `json:"challenges"`
	Silences        int    `json:"silences"`
	BadData         int    `json:"bad_data"`
	HarshChallenges int    `json:"harsh_challenges"`
	HarshFailures   int    `json:"harsh_failures"`
	FirstRun        int    `json:"first_run"`
	Runs            int    `json:"runs"`

	Inspection Inspection `json:"inspection"` // zero in Table.Providers
}

// Failed reports whether the verdict fails the provider.
func (p Provider) Failed() bool {
	return strings.HasPrefix(p.Standing, "failed")
}

// Settled reports whether the row rests on enough evidence to settle the provider's pay.
func (p Provider) Settled() bool { return !p.Unverified && !p.Disputed }

// Coverage is how much of the plan a verdict says that it covers.
type Coverage struct{ Providers, Verified, Planned, Made, Held int }

// Trust is the part of an auditor's row that the checks use.
type Trust struct {
	ID     int `json:"id"`
	Trust  int `json:"trust"`
	Weight int `json:"weight"`
	Slots  int `json:"slots"`
}

// Copy names one item on one provider.
type Copy struct {
	Item     string
	Provider int
}

// JobPay is a provider's pay for an epoch's jobs, which waits until an input is served.
type JobPay struct {
	Share    int
	Forfeits bool // what earlier verdicts held
}

// WrongJob is a result that auditors found wrong. Apart from Provider, its fields are epochs.
type WrongJob struct{ Provider, Sent, Caught, OutUntil int }

// Table is a verdict's rows.
type Table struct {
	Providers   []Provider
	Inspected   map[int]Shown // by provider
	Auditors    []Trust
	Lost        map[Copy]bool // false for a copy that is only suspect
	LargeLosses map[int]int   // by provider: since when all its copies are suspect
	Unavailable map[Copy]bool // those of Lost that met only silence
	Cheats      []int         // the provider of each wrong job
	WrongJobs   []WrongJob
	Held        map[int]int    // the share that waits, by provider
	Bytes       map[int]int    // that pass or are disputed, by provider
	Seen        Seen           // from rules 7 on
	Earned      map[int]Earned // likewise, by provider
	Passed      map[int]int    // the count of passed epochs, by provider
	JobPay      map[int]JobPay // by provider
	Postponed   map[int]int    // the due epoch that holds, by the one that the catalog lists
	Away        []int          // the IDs of the auditors that begin the next epoch away
	Coverage    Coverage
	Thin        bool // it says that it covers little
}

// OpenTable returns the table of a head, if the file is exactly that.
func OpenTable(h *Head, file []byte) (*Table, error) {
	parts, err := unpack(file)
	if err != nil {
		return nil, err
	}
	if len(parts) != 1+len(h.sections) || Sum("verdict", parts[0]) != h.Root {
		return nil, errors.New("the table is of another header")
	}
	t := &Table{Lost: map[Copy]bool{}, Unavailable: map[Copy]bool{}, LargeLosses: map[int]int{}, Held: map[int]int{}, Passed: map[int]int{}, JobPay: map[int]JobPay{}, Postponed: map[int]int{}}
	t.Bytes, t.Earned, t.Inspected = map[int]int{}, map[int]Earned{}, map[int]Shown{}
	for i, s := range h.sections {
		rows, err := openMap(parts[1+i], s.commitment)
		for j := 0; err == nil && j < len(rows); j++ {
			err = t.add(s.name, rows[j])
		}
		if err != nil {
			return nil, fmt.Errorf("section %q: %w", s.name, err)
		}
	}
	return t, nil
}

func (t *Table) add(section string, row row) error {
	r, key := &reader{data: row.value}, &reader{data: row.key}
	switch section {
	case "providers":
		p, bytes, inspected := r.provider()
		if inspected {
			shown := Shown{p, bytes}
			p, bytes = r.inspection(&shown)
			t.Inspected[p.ID] = shown
		} else if slices.Index(Standings, p.Standing) > 5 {
			r.refuse("provider %d is %s with no inspection", p.ID, p.Standing)
		}
		if p.ID != len(t.Providers) {
			r.refuse("provider %d is out of place", p.ID)
		}
		t.Providers, t.Bytes[p.ID] = append(t.Providers, p), bytes
		return r.end()
	case "auditors":
		r.version()
		id, _, trust, weight := r.int(), r.text(), r.int(), r.int()
		r.skip(2)
		t.Auditors = append(t.Auditors, Trust{id, trust, weight, r.int()})
	case "placements":
		r.version()
		t.Lost[Copy{hex.EncodeToString(key.take(32)), key.be32()}] = r.upTo(1) == 1
	case "unavailable":
		t.Unavailable[Copy{hex.EncodeToString(key.take(32)), key.be32()}] = true
	case "large losses":
		r.version()
		t.LargeLosses[key.be32()] = r.int()
	case "held":
		r.version()
		t.Held[key.be32()] = r.int()
	case "seen":
		t.Seen = r.seen()
	case "earned":
		r.version()
		t.Earned[key.be32()] = Earned{r.int(), r.int(), r.int(), r.size()}
	case "passed":
		r.version()
		for id := key.be32(); r.left() > 0 && r.err == nil; id++ {
			t.Passed[id] = r.int()
		}
	case "job pay":
		r.version()
		share, _ := r.int(), r.int()
		t.JobPay[key.be32()] = JobPay{share, r.upTo(1) == 1}
	case "postponed":
		r.version()
		t.Postponed[key.be32()<<32|key.be32()] = r.int()
	case "coverage":
		r.version()
		t.Coverage = Coverage{r.int(), r.int(), r.int(), r.int(), r.int()}
	case "away":
		t.Away = append(t.Away, key.be32())
	case "thin":
		t.Thin = true
	case "wrong jobs":
		wrong := r.wrongJob(key.be32())
		t.Cheats, t.WrongJobs = append(t.Cheats, wrong.Provider), append(t.WrongJobs, wrong)
	}
	return errors.Join(r.err, key.err)
}

func (r *reader) wrongJob(provider int) WrongJob {
	r.version()
	wrong := WrongJob{Provider: provider, Caught: r.int(), OutUntil: r.int()}
	r.skip(3) // confirmers, and the record's length and version
	wrong.Sent = int(r.skipJobs())
	return wrong
}

func (r *reader) be32() int { return int(binary.BigEndian.Uint32(r.take(4))) }

func (r *reader) skip(numbers int) {
	for range numbers {
		r.uint()
	}
}

func (r *reader) provider() (p Provider, bytes int, inspected bool) {
	r.version()
	p.ID, p.Name = r.int(), r.text()
	_, _, _ = r.text(), r.text(), r.hash()
	flags := r.upTo(31)
	p.RunsJobs, p.Disputed, p.Unverified, p.Standing = flags&2 != 0, flags&4 != 0, flags&8 != 0, Standings[r.upTo(7)]
	p.FailedEpochs, p.BarredUntil, p.Score, p.Share = r.int(), r.int(), r.int(), r.int()
	bytes, p.Jobs, p.Lost = r.size(), r.int(), r.int()
	r.skip(1)
	p.ShutOutBy, p.Reporters, p.Accusers = r.int(), r.int(), r.int()
	p.Challenges, p.Silences, p.BadData = r.int(), r.int(), r.int()
	p.HarshChallenges, p.HarshFailures = r.int(), r.int()
	r.skip(2)
	p.FirstRun, p.Runs = r.int(), r.int()
	return p, bytes, flags&16 != 0
}
