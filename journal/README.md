# Journal

Why the system is as it is. An entry gives the problem, the options with their numbers, and the wrong guesses. Its figures are as measured
at the time, and [performance](../docs/reference/performance.md) has the current ones. An entry that was superseded stays, for its options and numbers.

| folder | one entry for each |
|---|---|
| [decisions](decisions/README.md) | design decision |
| [limits](limits/README.md) | thing that the design cannot do, with the argument and the attempts |
| [runs](runs/README.md) | measurement or review |
| bugs | bug, with its cause, fix, cost and test: [archive](bugs/archive/README.md), [auditing](bugs/auditing/README.md), [auditors](bugs/auditors/README.md), [clients](bugs/clients/README.md), [gateway](bugs/gateway/README.md), [jobs](bugs/jobs/README.md), [keys](bugs/keys/README.md), [names](bugs/names/README.md), [private](bugs/private/README.md), [providers](bugs/providers/README.md), [relays](bugs/relays/README.md), [scoring](bugs/scoring/README.md), [tests](bugs/tests/README.md) |

After adding an entry, run `go test ./journal -update` to rewrite its folder's list.

## Twenty decisions to read first

**Agreeing on one verdict**

1. [The input set is the union of a quorum of seals](decisions/input-set-survey.md), and the other ways that were surveyed.
2. [An auditor sends one signed batch a slot](decisions/batches-or-gossip.md), and gossips no single records.
3. [Agreement follows Tendermint's rules](decisions/agreement.md), and [spreads values before it votes](decisions/spread-then-vote.md).
4. [Formats have tagged fields](decisions/tagged-formats.md), and [the rules are one table](decisions/table-of-rules.md).
5. [What an auditor believes when it starts](decisions/recovery-and-clocks.md), and about its clock.

**Judging providers**

6. [No published variant of EigenTrust withstands a colluding third](decisions/trust-survey.md), so [trust is distance from the median auditor](decisions/trust-measure.md).
7. [Judgement needs more than liars could say](decisions/rules-3.md), and [pay goes by what was seen](decisions/pay-for-what-was-seen.md).
8. [A challenge counts only if the auditor's link was proven around it](decisions/link.md).
9. [A challenge looks like a client's read](decisions/removing-datagrams.md), so the faster datagrams went.
10. [Only proof marks a copy lost](decisions/proof-of-loss.md).
11. [Bulletins suspend a provider between verdicts](decisions/bulletin-agreement.md).
12. [Modules are rewritten so that a job's re-run is exact](decisions/job-sandbox.md).

**Keeping the data**

13. [The catalog is copy-on-write trees in immutable files](decisions/catalog-storage.md).
14. [One planner decides every copy, and one test every release](decisions/one-planner.md).
15. [Absence is not loss](decisions/absence.md).
16. [Copies go from provider to provider](decisions/assignments.md).
17. [Providers behind NAT are read through relays that nobody trusts](decisions/relays-reading.md).

**Checking it**

18. [The real protocol runs in virtual time](decisions/simulation.md), for a million seeds.
19. [Separate code checks the promises from outside](decisions/history-checker.md).
20. [Three rules that traded one wrong answer for another](decisions/two-worlds-attempts.md).
