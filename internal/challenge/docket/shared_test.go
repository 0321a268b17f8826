package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

func TestOnlyLoadsOfOneTableShareAState(t *testing.T) {
	var tables []*verdict.Table
	for catalog := range uint64(2) {
		tables = append(tables, verdict.NewTable(verdict.Header{}, (&State{Catalog: catalog}).Sections()))
	}
	var last *State
	for step, catalog := range []uint64{0, 0, 1, 1, 0} {
		state, err := LoadShared(tables[catalog])
		if err != nil || state.Catalog != catalog {
			t.Fatalf("step %d: got %+v and the error %v, want the state of catalog %d", step, state, err, catalog)
		}
		if last != nil && last.Catalog == catalog && state != last {
			t.Errorf("step %d: the table was loaded again", step)
		}
		last = state
	}
}
