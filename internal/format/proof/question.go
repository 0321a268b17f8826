// Package proof answers questions about a verdict, with proofs that anyone
// can check against its header. Servers build them from mapped files, and
// clients of a static mirror from Range requests, with the same code.
package proof

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Kind says what a question asks for.
type Kind string

// The kinds of question.
const (
	Provider    Kind = "provider"     // the row of Provider
	Name        Kind = "name"         // the row of the provider called Name
	Auditor     Kind = "auditor"      // the row of Auditor
	Item        Kind = "item"         // Item's size, holders and their verdicts
	WrongJobs   Kind = "wrong-jobs"   // Provider's results that are confirmed wrong
	CountedJobs Kind = "counted-jobs" // Provider's jobs that this verdict counts
	Totals      Kind = "totals"       // the sums over all providers
	Coverage    Kind = "coverage"     // how much of the plan the verdict rests on
	Account     Kind = "account"      // Provider's held share and number of copies
	Observation Kind = "observation"  // what Auditor saw of Provider in Slot
	Run         Kind = "run"          // what Auditor reported at position Run in Slot
	Record      Kind = "record"       // the value of the catalog's typed Record
	Layout      Kind = "layout"       // what Item gives, and where the item lies in stripes
	Stripe      Kind = "stripe"       // Stripe's code and shards, with their holders and verdicts
	Location    Kind = "location"     // what Layout gives, and what Stripe gives for the first of those stripes
	Read        Kind = "read"         // what Layout gives, and for a small item the verdict on the data shards that have it
)

// Question asks about one entry of a verdict. Kind says which fields matter.
type Question struct {
	Kind     Kind
	Provider mesh.ProviderID
	Name     string
	Auditor  mesh.AuditorID
	Item     mesh.ItemID
	Slot     mesh.Slot
	Run      uint32
	Record   catalog.RecordKey
	Stripe   stripe.ID
}

// String returns the question as the query of a URL, such as "provider=7".
func (q Question) String() string {
	var value string
	switch q.Kind {
	case Provider, WrongJobs, CountedJobs, Account:
		value = fmt.Sprint(q.Provider)
	case Name:
		value = url.QueryEscape(q.Name)
	case Auditor:
		value = fmt.Sprint(q.Auditor)
	case Stripe:
		value = q.Stripe.String()
	case Item, Layout, Location, Read:
		value = q.Item.String()
	case Record:
		value = q.Record.String()
	case Observation:
		value = fmt.Sprintf("%d.%d.%d", q.Auditor, q.Slot, q.Provider)
	case Run:
		value = fmt.Sprintf("%d.%d.%d", q.Auditor, q.Slot, q.Run)
	}
	return string(q.Kind) + "=" + value
}

// ParseQuestion is the inverse of Question.String.
func ParseQuestion(text string) (q Question, err error) {
	kind, value, _ := strings.Cut(text, "=")
	switch q.Kind = Kind(kind); q.Kind {
	case Provider, WrongJobs, CountedJobs, Account:
		q.Provider, err = parseNumber[mesh.ProviderID](value)
	case Name:
		if q.Name, err = url.QueryUnescape(value); err == nil {
			err = mesh.CheckName(q.Name)
		}
	case Auditor:
		q.Auditor, err = parseNumber[mesh.AuditorID](value)
	case Stripe:
		err = q.Stripe.UnmarshalText([]byte(value))
	case Item, Layout, Location, Read:
		q.Item, err = mesh.ParseItemID(value)
	case Record:
		err = q.Record.UnmarshalText([]byte(value))
	case Totals, Coverage:
		if value != "" {
			err = fmt.Errorf("%s takes no value", kind)
		}
	case Observation:
		q.Auditor, q.Slot, q.Provider, err = parsePosition[mesh.ProviderID](value)
	case Run:
		q.Auditor, q.Slot, q.Run, err = parsePosition[uint32](value)
	default:
		err = fmt.Errorf("%.40q is not one of provider, name, auditor, item, wrong-jobs, counted-jobs, totals, coverage, account, observation, run, record, layout, stripe, location and read", kind)
	}
	if err != nil {
		return Question{}, fmt.Errorf("bad question: %w", err)
	}
	return q, nil
}

func parseNumber[T ~uint32](text string) (T, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a number below 2^32", text)
	}
	return T(n), nil
}

func parsePosition[T ~uint32](text string) (auditor mesh.AuditorID, slot mesh.Slot, last T, err error) {
	fields := strings.SplitN(text, ".", 3)
	if len(fields) != 3 {
		return 0, 0, 0, fmt.Errorf("%.40q is not three numbers joined by dots", text)
	}
	var numbers [3]uint32
	for i, field := range fields {
		if numbers[i], err = parseNumber[uint32](field); err != nil {
			return 0, 0, 0, err
		}
	}
	if numbers[1] >= mesh.MaxSlots {
		return 0, 0, 0, fmt.Errorf("no epoch has a slot %d", numbers[1])
	}
	return mesh.AuditorID(numbers[0]), mesh.Slot(numbers[1]), T(numbers[2]), nil
}

// MarshalText returns String.
func (q Question) MarshalText() ([]byte, error) { return []byte(q.String()), nil }

// UnmarshalText is ParseQuestion.
func (q *Question) UnmarshalText(text []byte) (err error) {
	*q, err = ParseQuestion(string(text))
	return err
}
