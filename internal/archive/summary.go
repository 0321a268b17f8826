package archive

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A Summary says who signed a change, and counts what it edits.
type Summary struct {
	Change uint64       `json:"change"`
	Key    keys.SignKey `json:"key"`
	// Signer is the name of the working key, or "root".
	Signer    string `json:"signer"`
	Charter   bool   `json:"charter"`
	Listed    int    `json:"items_listed"` // new ones, and those whose copies it edits
	Dropped   int    `json:"items_dropped"`
	Providers int    `json:"providers"`
	Records   int    `json:"records"`
}

// String describes the change in one line.
func (s Summary) String() string {
	var edits []string
	add := func(count int, format string) {
		if count > 0 {
			edits = append(edits, fmt.Sprintf(format, count))
		}
	}
	if s.Charter {
		edits = append(edits, "sets the charter")
	}
	add(s.Dropped, "drops %d items")
	add(s.Listed, "lists or edits %d items")
	add(s.Providers, "adds or edits %d providers")
	add(s.Records, "edits %d records")
	return fmt.Sprintf("%d\t%s\t%s", s.Change, s.Signer, strings.Join(edits, ", "))
}

// EachSummary calls visit for each of the folder's changes after a number, in order.
func (a *Archive) EachSummary(ctx context.Context, after uint64, visit func(Summary) error) error {
	if after >= a.Store.Head().Seq {
		return nil
	}
	charter, _, err := a.Store.Charter(max(after, 1))
	for seq := after + 1; seq <= a.Store.Head().Seq && err == nil; seq++ {
		var s Summary
		if s, err = a.summarize(seq, charter); err != nil {
			break
		}
		if s.Charter {
			charter, _, err = a.Store.Charter(seq)
		}
		err = cmp.Or(err, visit(s), ctx.Err())
	}
	return err
}

// summarize reads a change that follows a charter.
func (a *Archive) summarize(seq uint64, before *mesh.Charter) (Summary, error) {
	h, err := a.Store.Header(seq)
	if err != nil {
		return Summary{}, err
	}
	s := Summary{Change: seq, Key: h.Signer, Signer: "root", Charter: h.CharterBytes > 0}
	if working, found := before.WorkingKey(h.Signer); found {
		s.Signer = working.Name
	} else if h.Signer == before.Archive {
		s.Signer = MainKeyName
	}
	err = a.Store.Replay(seq, catalog.Visitor{
		Provider: func(catalog.Provider) { s.Providers++ },
		Record:   func(catalog.RecordKey, []byte) { s.Records++ },
	}, func(_ catalog.Item, dropped bool) {
		if dropped {
			s.Dropped++
		} else {
			s.Listed++
		}
	})
	return s, err
}
