package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Rules 3 are released, so their tables cannot change. See journal/bugs/clients/old-clients-and-rules-3.md.
//
// Limit (earlier): Clients of the first release cannot read whole tables of rules 3.
// To avoid it: Upgrade them.
func TestLimitClientsOfTheFirstReleaseCannotReadTablesOfRules3(t *testing.T) {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules = 3
	c.carryJobs(0, c.record(1, "a"))
	c.settle()
	refused := false
	for key := range c.state.Sections()[verdict.Cases].All() {
		refused = refused || key[0] == paidRow
	}
	knownbug.Expect(t, refused, "the lists of paid jobs are in the section where the first release refuses them")
}
