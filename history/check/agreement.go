package check

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/history/format"
)

// The rules of promises 1, 2 and 3.

func validFiles(h *History, r *Result) { r.Cases, r.Violations = h.files, h.invalid }

func oneRoot(h *History, r *Result) {
	for _, s := range h.heads {
		first := h.verdicts[s.Epoch].Root
		r.expect(s.Root == first, "epoch %d has the certified roots %.12s and %.12s", s.Epoch, first, s.Root)
	}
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
			r.expect(included[b.ID] == b.Epoch, "epoch %d lacks slot %d of auditor %d, which %d acknowledged", b.Epoch, b.Slot, b.Seat, b.Signers)
		}
	}
}

// recomputes wants `auditmesh verify` to arrive at the certified root. With
// liars, the laboratory may stop its auditors before the last epoch is verified.
func recomputes(h *History, r *Result) {
	for _, v := range h.whole() {
		i := slices.IndexFunc(h.calls, func(c call) bool {
			return c.Op == "verify" && c.Args[0] == strconv.Itoa(v.Epoch) && c.Output != nil
		})
		if i >= 0 || len(h.pulses) > 0 || v.Epoch < h.run.Epochs {
			r.expect(i >= 0, "epoch %d could never be recomputed", v.Epoch)
		}
	}
	for _, c := range h.calls {
		if v := h.verdicts[c.answer.Epoch]; c.Op == "verify" && v != nil {
			r.expect(c.answer.Recomputed == v.Root.String(), "epoch %d recomputes to %.12s, not %.12s", v.Epoch, c.answer.Recomputed, v.Root)
		}
	}
}
