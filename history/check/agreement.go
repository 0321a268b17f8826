package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promises 1, 2 and 3.

func validFiles(h *History, r *Result) { r.Cases, r.Violations = h.files, h.invalid }

// oneRoot compares every certified head, and every root that an honest auditor or a client says that it had.
func oneRoot(h *History, r *Result) {
	roots := map[int]string{}
	saw := func(who string, number, epoch int, root string) {
		roots[epoch] = cmp.Or(roots[epoch], root)
		r.expect(strings.HasPrefix(roots[epoch], root) || strings.HasPrefix(root, roots[epoch]),
			"epoch %d has the root %.12s, and %s %d has %.12s", epoch, roots[epoch], who, number, root)
	}
	for _, s := range h.heads {
		saw("a certificate from auditor", s.machine, s.Epoch, s.Root.String())
	}
	for _, e := range h.events {
		if e.Said != nil && (e.Said.Msg == record.SaidSigned || e.Said.Msg == record.SaidFinal) {
			saw("auditor", e.Machine, e.Said.Epoch, e.Said.Root)
		}
	}
	for _, c := range h.calls {
		if c.machine < 0 && c.Output != nil { // clientsRight has the commands
			saw("client", c.Client, c.answer.Epoch, c.answer.Root)
		}
	}
}

// reached returns the last epoch that each auditor said was final.
func (h *History) reached() map[int]int {
	epochs := map[int]int{}
	for _, e := range h.events {
		if e.Said != nil && e.Said.Msg == record.SaidFinal {
			epochs[e.Machine] = max(epochs[e.Machine], e.Said.Epoch)
		}
	}
	return epochs
}

// unwitnessed reports whether an epoch of a simulated run became final, and yet the record has no head of it.
func (h *History) unwitnessed(epoch int) bool {
	return h.run.Script != nil && h.verdicts[epoch] == nil &&
		slices.ContainsFunc(slices.Collect(maps.Values(h.reached())), func(last int) bool { return last >= epoch })
}

// signsOnce finds two versions in receipts, input sets and the auditors' logs.
// As many auditors as lie may have them.
func signsOnce(h *History, r *Result) {
	var twice []string
	culprits, versions := map[int]bool{}, map[string]string{}
	note := func(machine int, what, version string) {
		key := fmt.Sprintf("auditor %d has two versions of %s", machine, what)
		if r.Cases++; versions[key] != "" && versions[key] != version {
			twice, culprits[machine] = append(twice, key), true
		}
		versions[key] = version
	}
	noteBatch := func(b format.Signed) {
		note(h.machines(h.charter(b.Epoch))[b.Seat], fmt.Sprintf("slot %d of epoch %d", b.Slot, b.Epoch), b.ID.String())
	}
	for _, receipt := range h.receipts {
		noteBatch(receipt.Signed)
	}
	for _, v := range h.whole() {
		for _, b := range v.inputs.Batches {
			noteBatch(b.Signed)
		}
		for seat := range v.inputs.Forks {
			machine := h.machines(v.Charter)[seat]
			twice, culprits[machine] = append(twice, fmt.Sprintf("auditor %d forked in epoch %d", machine, v.Epoch)), true
		}
	}
	for _, e := range h.events {
		switch {
		case e.Said == nil:
		case e.Said.Msg == "fork proved":
			r.expect(h.run.Liars > 0, "auditor %d logged a fork in epoch %d", e.Machine, e.Said.Epoch)
		default:
			note(e.Machine, fmt.Sprintf("%q in epoch %d", e.Said.Msg, e.Said.Epoch), e.Said.Root)
		}
	}
	if len(culprits) > h.run.Liars {
		r.Violations = append(r.Violations, twice...)
	}
}

func acknowledgedIncluded(h *History, r *Result) {
	included := map[format.Hash]int{}
	for _, v := range h.whole() {
		for _, b := range v.inputs.Batches {
			included[b.ID] = v.Epoch
		}
		for _, sealed := range v.inputs.Forks {
			for _, id := range sealed {
				included[id] = v.Epoch
			}
		}
	}
	for _, b := range h.receipts {
		if b.Epoch <= h.run.Epochs && h.verdicts[b.Epoch] != nil {
			r.expect(included[b.ID] == b.Epoch, "epoch %d lacks slot %d of seat %d, which has a receipt", b.Epoch, b.Slot, b.Seat)
		}
	}
}

// Recomputed counts the run's epochs that an outsider recomputed, with whatever result.
func (h *History) Recomputed() int {
	epochs := map[int]bool{}
	for _, c := range h.calls {
		if c.Op == "verify" && c.Output != nil {
			epochs[c.answer.Epoch] = true
		}
	}
	return len(epochs)
}

// recomputes wants an outsider to arrive at the certified root.
func recomputes(h *History, r *Result) {
	for epoch := h.g.Schedule.FirstEpoch; epoch <= h.run.Epochs; epoch++ {
		done, why := false, "the run ended first"
		for _, c := range h.calls {
			if c.Op == "verify" && c.Args[0] == strconv.Itoa(epoch) {
				done, why = done || c.Output != nil, c.Error
			}
		}
		if h.unwitnessed(epoch) || h.verdicts[epoch] != nil {
			r.expect(done, "epoch %d could never be recomputed: %s", epoch, why)
		}
	}
	for _, c := range h.calls {
		if v := h.verdicts[c.answer.Epoch]; c.Op == "verify" && v != nil {
			r.expect(c.answer.Recomputed == v.Root.String(), "epoch %d recomputes to %.12s, not %.12s", v.Epoch, c.answer.Recomputed, v.Root)
		}
	}
}
