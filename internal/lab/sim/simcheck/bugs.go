package main

// bugs lists the mistakes that the checks must catch. An edit that no longer
// applies is reported as a miss, so this list cannot go stale unnoticed.
var bugs = []bug{
	{
		name: "liars-alone-judge-after-a-split", audit: true,
		edits: []edit{
			{"internal/score/judge/standing.go", "case int(row.Reporters) <= f:", "case row.Reporters == 0:"},
			{"internal/score/judge/reach.go", "row.Disputed = accusers <= ", "row.Disputed = false && accusers <= "},
		},
		symptom: "promise 6",
	},
	{
		name: "deaf-auditor-finds-its-peers-idle", audit: true,
		edits:   []edit{{"internal/challenge/audit/spot.go", "a.Outcome.Failed() && t.fair && t.reaching && peerReaching && checks.slot != t.slot:", "a.Outcome.Failed() || false && peerReaching:"}},
		symptom: "finds honest auditor",
	},
	{
		name: "failures-excused-and-passes-kept", audit: true,
		edits: []edit{
			{"internal/score/score.go", "if !e.Charter.Rules().ScoredByJudge {", "if true {"},
			{"internal/score/v1to4/compute.go", "Versions[opened.Charter.Params.Rules]", "Versions[Last]"},
			{"internal/score/v1to4/epoch.go", "if !e.rules.Waits {", "if true {"},
		},
		symptom: "promise 4",
	},
	{
		name: "passes-count-without-a-link", audit: true,
		edits:   []edit{{"internal/challenge/audit/sheet.go", "^m.passed | m.voided", "^m.passed"}},
		symptom: "link: .* reports pass",
	},
	{
		name: "link-judged-only-as-a-read-begins", audit: true,
		edits:   []edit{{"internal/challenge/link/link.go", "!s.to.Before(to)", "!s.to.Add(l.beat).Before(from)"}},
		symptom: "link: ",
	},
	{
		name: "make-ups-all-at-once", audit: true,
		edits:   []edit{{"internal/challenge/audit/exam/budget.go", "const LoadFactor = 3", "const LoadFactor = 6"}},
		symptom: "load: ",
	},
	{
		name:    "quorum-one-too-small",
		edits:   []edit{{"internal/mesh/mesh.go", "return 2*n/3 + 1", "return 2 * n / 3"}},
		symptom: "promise [12]",
	},
	{
		name: "agreement-quorum-one-too-small",
		edits: []edit{
			{"internal/agree/agree.go", "mesh.Quorum(n),", "mesh.Quorum(n) - 1,"},
			{"internal/agree/message.go", "i < mesh.Quorum(n) &&", "i < mesh.Quorum(n)-1 &&"},
		},
		symptom: "promise 1",
	},
	{
		name:    "acknowledge-without-storing",
		edits:   []edit{{"internal/exchange/batches.go", "p.save(&Batch{b.Bytes()})", "if p.seatAt(pos) == p.cfg.Seat { p.save(&Batch{b.Bytes()}) }"}},
		symptom: "promise 2",
	},
	{
		name:    "acknowledge-after-sealing",
		edits:   []edit{{"internal/exchange/receipt.go", "if p.closed {", "if false {"}},
		symptom: "promise 2",
	},
	{
		name:    "seal-not-stored",
		edits:   []edit{{"internal/exchange/seal.go", "p.save(p.sealed)", ""}},
		symptom: "promise 2|signed two|forgotten something",
	},
	{
		name:    "proposer-drops-a-batch",
		edits:   []edit{{"internal/exchange/proposal.go", "ours.InPlaceUnion(plain)", "plain.Copy(ours)"}},
		symptom: "promise 2",
	},
	{
		name: "censored-proposal-accepted",
		edits: []edit{
			{"internal/exchange/proposal.go", "if len(pr.Seals) < p.quorum {", "if len(pr.Seals) == 0 {"},
			{"internal/exchange/proposal.go", "covered[len(seals)-p.quorum]", "covered[max(len(seals)-p.quorum, 0)]"},
		},
		symptom: "promise 2",
	},
	{
		name:    "seals-never-amended",
		edits:   []edit{{"internal/exchange/amend.go", "p.amend(covered)", ""}},
		symptom: "ran in the calm, and adopts",
	},
	{
		name:    "rival-never-given-up",
		edits:   []edit{{"internal/agree/replica/machine.go", "m.out.Favoured = e.pool.Favoured()", ""}},
		symptom: "ran in the calm, and adopts",
	},
	{
		name:    "change-adopted-on-the-liars-word",
		edits:   []edit{{"internal/exchange/proposal.go", "named[s.Adopt] > p.Charter", "named[s.Adopt] >= p.Charter"}},
		symptom: "only liars named",
	},
	{
		name:    "lock-ignored",
		edits:   []edit{{"internal/agree/rules.go", "return in.lock == nil ||", "return true ||"}},
		tests:   []string{"./internal/agree"},
		symptom: "two values were decided|can prove decisions",
	},
	{
		name:    "lock-forgotten-at-restart",
		edits:   []edit{{"internal/agree/recover.go", "in.record = rec", "in.record = rec; in.lock = nil"}},
		tests:   []string{"./internal/agree"},
		symptom: "while locked",
	},
	{
		name:    "available-with-too-few-holders",
		edits:   []edit{{"internal/agree/spread.go", "s.held >= in.quorum ||", "s.held > in.faulty ||"}},
		tests:   []string{"./internal/agree"},
		symptom: "neither it nor a quorum holds",
	},
	{
		name:    "available-on-the-liars-word",
		edits:   []edit{{"internal/agree/spread.go", "s.available > in.faulty {", "s.available >= max(in.faulty, 1) {"}},
		tests:   []string{"./internal/agree"},
		symptom: "neither it nor a quorum holds",
	},
	{
		name:    "vote-for-any-proposal",
		edits:   []edit{{"internal/agree/spread.go", "return in.backing != nil && in.backing.value == value ||", "return true ||"}},
		tests:   []string{"./internal/agree"},
		symptom: "neither it nor a quorum holds",
	},
	{
		name:    "vote-not-stored",
		edits:   []edit{{"internal/agree/replica/epoch.go", "if effects.Save != nil {", "if false {"}},
		symptom: "promise 1|forgotten something",
	},
	{
		name:    "votes-never-resent",
		edits:   []edit{{"internal/agree/relay.go", "repeat := in.due(in.resendAt) && !in.announce", "repeat := false"}},
		symptom: "liveness",
	},
	{
		name:    "certificate-not-verified",
		edits:   []edit{{"internal/agree/replica/certify.go", "e.panel.Verify(c) == nil", "true"}},
		symptom: "promise 1",
	},
	{
		name:    "silence-taken-for-proof",
		edits:   []edit{{"internal/agree/replica/vouching.go", "m.jumped()) && !m.verdictIsRecent() }", "m.jumped()) && false }"}},
		symptom: "promise [12]",
	},
	{
		name:    "later-head-ignored",
		edits:   []edit{{"internal/agree/replica/proof.go", "return c.Epoch > m.final.Epoch && c.Epoch < maxEpoch", "return false && c.Epoch < maxEpoch"}},
		symptom: "promise [12]",
	},
	{
		name:    "recovery-before-the-search",
		edits:   []edit{{"internal/agree/replica/vouching.go", "return !m.searched || m.needsWord()", "return m.needsWord()"}},
		tests:   []string{"./internal/agree/replica", "-run=UntilEveryServerHasBeenAsked"},
		symptom: "auditor . sent a",
	},
	{
		name:    "word-given-though-a-seat-is-silent",
		edits:   []edit{{"internal/agree/vouch/poll.go", `silent != "" {`, "false {"}},
		symptom: "promise [12]",
	},
	{
		name:    "restored-folder-not-marked",
		edits:   []edit{{"internal/agree/replica/stamp.go", "case m.custody == Kept:", "case m.custody != Unknown:"}},
		symptom: "two roots",
	},
	{
		name: "marked-auditors-witness-for-each-other",
		edits: []edit{
			{"internal/agree/replica/recover.go", "Marked: !m.isWitness()", "Marked: false"},
			{"internal/agree/replica/certify.go", " && m.missingSigners(e) == 0", ""},
		},
		symptom: "two roots",
	},
	{
		name:    "signed-root-kept-only-in-the-log",
		edits:   []edit{{"internal/agree/replica/certify.go", "m.stamp.Signed == e.Epoch && m.stamp.Root != root", "e.signed != nil && e.signed.Root != root"}},
		symptom: "two roots",
	},
	{
		name:    "only-the-newest-roster-must-answer",
		edits:   []edit{{"internal/agree/vouch/poll.go", "range slices.Concat(p.Rosters...)", "range p.Rosters[0]"}},
		symptom: "two roots",
	},
	{
		name:    "withheld-table-never-computed",
		edits:   []edit{{"internal/agree/replica/proof.go", "decided && e.pool.Holds(value) {", "decided && false {"}},
		symptom: "liveness",
	},
	{
		name:    "seal-before-cutoff",
		edits:   []edit{{"internal/agree/replica/seal.go", "if !m.due(m.mono(cutoff)) {", "if false {"}, {"internal/agree/replica/seal.go", "quorum := e.Charter.Roster.Quorum()", "quorum := 1"}},
		symptom: "before its cutoff",
	},
	{
		name:    "slot-signed-again",
		edits:   []edit{{"internal/agree/replica/own.go", "int(b.Slot) < e.spentSlots || e.pool.Batch(e.seat, b.Slot) != nil", "false"}},
		symptom: "of the intact",
	},
	{
		name:    "acknowledge-before-sync",
		edits:   []edit{{"internal/auditor/outbox.go", "st.base = s.final\n", "st.base = s.final\nfor _, e := range st.Send { s.send(e) }\nst.Send = nil\n"}},
		tests:   []string{"./internal/auditor", "-run=FullDisk"},
		symptom: "before its record was synced",
	},
	{
		name:    "covering-liars-believed",
		edits:   []edit{{"internal/score/tally/summary.go", "disbelieve(scratch[:better])", "f--; disbelieve(scratch[:better])"}},
		tests:   []string{"./internal/score", "-run=Promise4"},
		symptom: "honest challenges, yet has",
	},
	{
		name:    "slanderers-believed",
		edits:   []edit{{"internal/mesh/lines.go", "EndedPercent = 45", "EndedPercent = 30"}},
		tests:   []string{"./internal/score", "-run=Promise6"},
		symptom: "a perfect provider has",
	},
	{
		name:    "client-forgets-its-epoch",
		edits:   []edit{{"client/state.go", "err = s.write(path, highest, stored)", "err = nil"}},
		tests:   []string{"./client", "-run=Promise5AClientNeverGoesBack"},
		symptom: "FAIL: TestPromise5AClientNeverGoesBack",
	},
}
