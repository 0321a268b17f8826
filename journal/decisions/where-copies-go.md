# Where copies go

**Problem.** Each copy went to the provider that held least. Three newcomers that were never audited got 600 of 600 new copies. They left, and 0 of 200 files could be restored.
Three machines in one home got every copy of 300 files in the same way.

**Design.** `plan.Chooser` prefers providers that share no payee or network with the item's other copies, then those that have passed longest. The rest is chance, weighted by room up to the median.

| choice | options | why |
|---|---|---|
| Drawing | independent draws; a shuffled deck | With independent draws, one of 7 providers gets none of 14 items in about 63% of runs (calculated), and is never audited. A deck gives each 2. |
| "Passed longest" | strict order; tiers that halve | In a young mesh, strict order gives a copy of everything to whoever is one epoch ahead. With tiers that provider gets under 200 copies of 1,000 items among 20 providers (simulated). |
| Time passed | a streak; a count | A volunteer that is up 98% of the time fails some epoch in most weeks, so a streak would establish almost nobody. Rules 5 count passes less failures. |
| Network or probation first | | Network. Two established machines in one home still fail together, and probation mends itself with time. |
| Mending a copy at a newcomer | whenever an established provider exists; only in the first half of its probation | On the day that a mesh's first provider is established, the first would move a copy of every item to it. |

The one copy that may go to a newcomer is chosen last, so a run that is cut short leaves the safer ones. A replacement never goes to a newcomer by choice, since the old copy's release would wait for it.

**Results,** on the real programs, one run each. The newcomers got 91 of 600 copies, and all 200 files were restored after they left. No file had all its copies in the one home.

**Cost.** Choosing three copies among 40,000 providers takes 0.6 µs. If all share one network, no provider is ideal, each choice compares them all, and it takes 1.8 ms.

Mending has since changed: see [bug-mending-undoes-commands.md](../bugs/auditors/mending-undoes-commands.md).

**Left open.** Payee and address are a provider's word. With one copy of each item, newcomers get their share of only copies.
