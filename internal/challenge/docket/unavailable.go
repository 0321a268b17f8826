package docket

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Unavailable reports whether a claim of loss that stands shows only that the copy is not
// served. So many confirm it, of which so many met silence. It is lost if an honest auditor
// was told that it is missing, or was given wrong bytes.
func Unavailable(confirmers, silent, auditors int) bool {
	return confirmers-silent <= mesh.Faulty(auditors)
}

// provedLost makes a loss of each unavailable copy that the rows before earlier, which are the
// epoch's own, have as lost. It keeps its confirmers, so its provider cannot withdraw it.
func provedLost(rows []verdict.PlacementRow, earlier int) {
	lost := map[batch.Target]bool{}
	for _, row := range rows[:earlier] {
		if row.Lost {
			lost[batch.Target{Provider: row.Provider, Item: row.Item}] = true
		}
	}
	for i := range rows {
		if row := &rows[i]; row.Unavailable && lost[batch.Target{Provider: row.Provider, Item: row.Item}] {
			row.Lost, row.Unavailable = true, false
		}
	}
}
