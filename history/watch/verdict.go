package watch

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// Verdict is an epoch's files as one auditor served them, verified.
type Verdict struct {
	*format.Head
	Table  *format.Table
	Inputs *format.Inputs

	from                  *Watcher
	tableFile, inputsFile *record.Served
}

// Verdict fetches and verifies an epoch's files. It records the head. If it fails, it also records
// the files that it got, and any that is false whole. Otherwise the caller must call Record.
func (w *Watcher) Verdict(ctx context.Context, epoch int) (*Verdict, error) {
	head, err := w.Genesis.OpenHead(w.fetch(ctx, record.Head, epoch, fmt.Sprintf("epochs/%d/head", epoch)))
	if err != nil {
		return nil, fmt.Errorf("the head from auditor %d: %w", w.Seat, err)
	}
	fetch := func(file string) *record.Served {
		served := &record.Served{Asked: w.Log.Now(), File: file, Epoch: epoch}
		served.Status, served.Data = Get(ctx, fmt.Sprintf("%s/v1/epochs/%d/%s", w.URL, epoch, file))
		return served
	}
	v := &Verdict{Head: head, from: w, tableFile: fetch(record.Table), inputsFile: fetch(record.Inputs)}
	var badTable, badInputs error
	v.Table, badTable = format.OpenTable(head, v.tableFile.Data)
	v.Inputs, badInputs = w.Genesis.OpenInputs(head, v.inputsFile.Data)
	v.tableFile.Verified, v.inputsFile.Verified = badTable == nil, badInputs == nil
	if err := errors.Join(badTable, badInputs); err != nil {
		v.Record()
		return nil, fmt.Errorf("the files from auditor %d: %w", w.Seat, err)
	}
	return v, nil
}

// Abstract fills in the readings, as format.Genesis.Read does, and has Record keep what the rules use.
func (v *Verdict) Abstract(last *format.Table, lying []int) {
	var err error
	if v.tableFile.Abstract, v.inputsFile.Abstract, err = record.Abstracts(v.from.Genesis, v.Head, v.Table, last, v.Inputs, lying); err != nil {
		log.Fatalf("writing the record: %v", err)
	}
}

// Record writes that the files were served, without the data of those that are true.
func (v *Verdict) Record() {
	for _, served := range []*record.Served{v.tableFile, v.inputsFile} {
		if served.Verified {
			served.Data = nil
		}
		if served.Status == http.StatusOK {
			v.from.Log.Write(record.Event{Machine: v.from.Seat, Served: served})
		}
	}
}
