// Package check tests a record against the promises. Decode verifies every
// signature and hash in it, and Judge applies one rule for each promise.
package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// History is a record with its files opened.
type History struct {
	g         *format.Genesis
	run       *record.Run
	script    record.Script  // empty unless the run was simulated
	events    []record.Event // in order of time
	verdicts  map[int]*verdict
	catalogs  map[format.Ref]*format.Catalog
	heads     []sighting
	receipts  []*format.Receipt
	calls     []call
	bulletins []*format.Bulletin
	routes    []route                // those of one client are in order of their ends
	pulses    map[int][]record.Event // by machine
	files     int                    // how many were served
	invalid   []string               // why some did not verify
	conduct   bool                   // whether it says what providers did
}

// verdict is an epoch's first certified head, with the files that match it.
type verdict struct {
	*format.Head
	seen   time.Time
	table  *format.Table
	inputs *format.Inputs
}

// sighting is a certified head that an auditor served.
type sighting struct {
	*format.Head
	machine    int
	latest     bool
	asked, got time.Time
}

// call is a client command, with what it printed.
type call struct {
	*record.Command
	machine int
	ended   time.Time
	answer  answer
}

type answer struct {
	Epoch    int
	Root     string
	Age      float64 `json:"age_s"`
	Found    bool
	Provider format.Provider
	Auditor  format.Trust
	Item     struct{ Holders []holder }
	Report   struct {
		Batch string
		Runs  []struct {
			Run, Passes int
			End         string
		}
	}
	Attempts   []attempt
	Recomputed string
	Record     struct{ Provider, Due int }
	Payments   []struct {
		Payee  string
		Amount json.Number
	}
	Witnesses int
	Bulletin  *struct {
		Epoch   int
		Time    time.Time
		Entries []struct {
			Provider int
			Reason   string
		}
	}
}

type attempt struct {
	Provider int
	Error    string
}

type holder struct {
	Status   string
	Provider format.Provider
}

// Open decodes the records and logs under a folder.
func Open(dir string) (h *History, err error) {
	events, err := record.LoadRun(dir)
	if err != nil {
		return nil, err
	}
	if h, err = Decode(events); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return h, nil
}

// Decode opens everything in a record. It fails only if the record is unusable.
func Decode(events []record.Event) (*History, error) {
	h := &History{events: events, verdicts: map[int]*verdict{}, pulses: map[int][]record.Event{}}
	blobs := map[string][]byte{}
	for _, e := range events {
		switch {
		case e.Run != nil && h.run != nil && !bytes.Equal(e.Run.Genesis, h.run.Genesis):
			return nil, errors.New("the records are of different runs")
		case e.Run != nil && (h.run == nil || e.Run.Items != nil): // a watcher says more than a witness
			h.run = e.Run
		case e.Served != nil && e.Served.Data != nil:
			e.Served.Digest = record.Digest(e.Served.Data)
			blobs[e.Served.Digest] = e.Served.Data
		case e.Conduct != nil:
			h.conduct = true
		case e.Pulse != nil:
			h.pulses[e.Machine] = append(h.pulses[e.Machine], e)
		case e.Command != nil:
			c := call{Command: e.Command, machine: e.Machine, ended: e.Time}
			if err := json.Unmarshal(c.Output, &c.answer); err != nil && c.Output != nil {
				return nil, fmt.Errorf("output of %s: %w", c.Op, err)
			}
			h.calls = append(h.calls, c)
		case e.Route != nil:
			h.routes = append(h.routes, route{e.Route, e.Machine, e.Time})
		}
	}
	if h.run == nil || h.run.Version != record.Version {
		return nil, fmt.Errorf("no record of version %d", record.Version)
	}
	if h.run.Script != nil {
		h.script = *h.run.Script
	} else if h.run.Generated { // then only the script tells what providers did
		h.conduct = false
	}
	var err error
	if h.g, err = format.ParseGenesis(h.run.Genesis); err != nil {
		return nil, err
	}
	h.openTerms(blobs)
	h.openFiles(blobs)
	for _, c := range h.calls {
		h.addRouteOf(c)
	}
	return h, nil
}

// openTerms opens the charters and the changes, which are true if a certified head names them.
// Without changes, the record's items stand for the first catalog.
func (h *History) openTerms(blobs map[string][]byte) {
	changes := map[int][]string{}
	for _, e := range h.events {
		if s := e.Served; s != nil && s.File == record.Changed && !slices.Contains(changes[s.Epoch], s.Digest) {
			changes[s.Epoch] = append(changes[s.Epoch], s.Digest)
		} else if s != nil && s.File == record.Charter {
			h.served(e, h.g.Learn(blobs[s.Digest]))
		}
	}
	first := &format.Catalog{Ref: h.g.FirstTerms().Catalog, Items: map[string]format.Item{}}
	for id, item := range h.run.Items {
		first.Items[id] = format.Item{Due: map[int]int{}}
		for _, holder := range item.Holders {
			first.Items[id].Due[holder] = 0
		}
	}
	h.catalogs = map[format.Ref]*format.Catalog{first.Ref: first}
	for versions := []*format.Catalog{{}}; len(versions) > 0; versions = versions[1:] {
		for _, digest := range changes[versions[0].Seq+1] {
			next, err := versions[0].Apply(blobs[digest])
			if h.files++; err != nil {
				h.invalid = append(h.invalid, fmt.Sprintf("change %d was served false: %v", versions[0].Seq+1, err))
				continue
			}
			h.catalogs[next.Ref], versions = next, append(versions, next)
		}
	}
}

// served counts a file, and notes why it did not verify.
func (h *History) served(e record.Event, err error) {
	if h.files++; err != nil {
		h.invalid = append(h.invalid, fmt.Sprintf("auditor %d served a bad %s (epoch %d) at %s: %v", e.Machine, e.Served.File, e.Served.Epoch, h.when(e.Time), err))
	}
}

// openFiles opens heads first, since tables and input sets are checked against them.
func (h *History) openFiles(blobs map[string][]byte) {
	heads, opened := map[string]*format.Head{}, map[string]bool{}
	for pass, files := range [][]string{{record.Latest, record.Head}, {record.Table, record.Inputs, record.Receipt, record.Bulletin}} {
		for _, e := range h.events {
			s := e.Served
			if s == nil || s.Status != http.StatusOK || !slices.Contains(files, s.File) {
				continue
			}
			var err error
			if key := fmt.Sprint(s.File, s.Epoch, s.Digest); pass == 0 {
				err = h.openHead(e, blobs[s.Digest], heads)
			} else if s.Verified {
				err = h.restore(e)
			} else if !opened[key] {
				err = h.openFile(s, blobs[s.Digest])
				opened[key] = err == nil
			}
			h.served(e, err)
		}
	}
}

func (h *History) openHead(e record.Event, data []byte, known map[string]*format.Head) (err error) {
	s := e.Served
	head := known[s.Digest]
	if head == nil {
		if head, err = h.g.OpenHead(data); err != nil {
			return err
		}
		known[s.Digest] = head
	}
	if s.File == record.Head && head.Epoch != s.Epoch {
		return fmt.Errorf("it is of epoch %d", head.Epoch)
	}
	h.heads = append(h.heads, sighting{head, e.Machine, s.File == record.Latest, s.Asked, e.Time})
	if h.verdicts[head.Epoch] == nil {
		h.verdicts[head.Epoch] = &verdict{Head: head, seen: e.Time}
	}
	return nil
}

func (h *History) openFile(s *record.Served, data []byte) error {
	v := h.verdicts[s.Epoch]
	switch {
	case s.File == record.Receipt:
		receipt, err := h.g.OpenReceipt(h.charter(s.Epoch), data)
		if err == nil {
			h.receipts = append(h.receipts, receipt)
		}
		return err
	case s.File == record.Bulletin:
		b, err := h.g.OpenBulletin(data)
		if err == nil {
			h.bulletins = append(h.bulletins, b)
		}
		return err
	case v == nil && s.Epoch > h.run.Epochs:
		return nil // the run ended before the head was fetched
	case v == nil:
		return errors.New("no certified head of that epoch was ever served")
	case s.File == record.Table:
		table, err := format.OpenTable(v.Head, data)
		if err == nil {
			v.table = table
		}
		return err
	}
	inputs, err := h.g.OpenInputs(v.Head, data)
	if err == nil {
		if v.inputs != nil {
			inputs.Plans = v.inputs.Plans
		}
		v.inputs = inputs
	}
	return err
}

// restore takes the recorder's word for a file that it verified.
// It keeps a file that it has opened itself.
func (h *History) restore(e record.Event) (err error) {
	s := e.Served
	switch v := h.verdicts[s.Epoch]; {
	case s.Receipt != nil:
		s.Receipt.Seat = max(0, h.charter(s.Epoch).Seat(e.Machine))
		h.receipts = append(h.receipts, s.Receipt)
	case s.Abstract == nil:
	case v == nil:
		err = errors.New("no certified head of that epoch was ever served")
	case s.File == record.Table:
		if v.table == nil {
			err = record.Restore(s.Abstract, &v.table)
		}
	default:
		abstract := new(format.Inputs)
		err = record.Restore(s.Abstract, abstract)
		v.inputs = cmp.Or(v.inputs, abstract)
		v.inputs.Plans = abstract.Plans
	}
	return err
}

// whole returns the verdicts whose table and input set were both recorded, in order.
func (h *History) whole() (verdicts []*verdict) {
	for epoch := h.g.Schedule.FirstEpoch; epoch <= h.run.Epochs; epoch++ {
		if v := h.verdicts[epoch]; v != nil && v.table != nil && v.inputs != nil {
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

// when writes a time as a scenario would.
func (h *History) when(t time.Time) string {
	half := h.g.Start(2).Sub(h.g.Start(1)) / 2
	epoch := h.g.EpochAt(t.Add(-half))
	return fmt.Sprintf("cutoff %d %+.3fs", epoch, t.Sub(h.g.Cutoff(epoch)).Seconds())
}
