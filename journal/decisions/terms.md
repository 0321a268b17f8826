# Which catalog an epoch runs under

> Auditors run ahead of late verdicts, so scoring reads the last three catalog versions, and a late mesh adopts one change at a time.

## Problem

Auditors keep auditing while verdicts are late, so they cannot wait to be told which catalog version to use. A batch
therefore names the version that it was drawn from. Working through a partition on paper showed two ways for that to
break promise 6. No measurement was involved; each option below fell to a counterexample.

1. The number of runs that a provider gets depends on the version. A liar could name an old version in which its victim
   was a thousand times larger, and report a thousand failures against each honest auditor's one run.
2. After a long partition, the first missed verdict could adopt a change. Every later epoch of the backlog would then be
   scored under a version that no honest auditor had known while it ran.

## Options

| option | why not |
|---|---|
| Accept only the version that verdict x-2 fixed | Case 2 throws away every honest batch of the backlog. |
| Accept any version | Case 1. Auditors and outsiders would also have to keep every version for ever. |
| Draw from the newest version imported, adopted or not | Peers may not have it, so scoring could stall on a liar's word. |
| Cap runs at the largest count among versions that more than f auditors name | f liars and one stale honest auditor reach that. |
| **Chosen** | see below |

## Choice

- A seal made late names no new change, so a backlog adopts nothing. That was [later relaxed](#a-mesh-that-is-always-late).
- Scoring reads batches under the last three adopted versions. That covers a change adopted just as a partition began.
- Runs beyond the count in the plan that most auditors named are ignored.
- Whether a batch is valid does not depend on the catalog at all. The exchange needs none, and an auditor that is still
  importing can acknowledge.

The price: in the one epoch around a change, an honest auditor on the minority version can have runs that do not count.

## A mesh that is always late

Under that choice a mesh whose every seal was late adopted nothing, so its archive could neither replace slow auditors nor
lighten the load. `TestTheRosterChangesWhileTheMeshRuns` showed it: eight copies on two cores, with `-race`, all gave up after
90 s. In virtual time, a mesh whose messages took 0.3 of an epoch had adopted nothing after 38 verdicts.

Verdict `x` governs epoch `x+2`. When it is late, that epoch and some after it have been audited already. The rule kept five things
from happening to them, and we had written down only the first:

1. Three adoptions push the version that they were audited under out of the readable three. Only liars' batches then count.
2. A batch lists results by position, and positions follow `min_runs`, `placements_per_run` and the roster's size.
3. New auditors have no batches there, and a new key voids its owner's. Both count towards `f` for promise 6.
4. A change could govern epochs that ran before it was signed.
5. Auditors would switch at the next epoch's start, perhaps a second after providers could first read the verdict.

The second was a wrong answer even under the rule, which bounded the seal's time and not the verdict's. Scoring laid out
every batch by the epoch's charter. With `min_runs` cut to a quarter, one bad provider's failures failed all four in a test.

| option | against it |
|---|---|
| Drop the rule | All five. |
| Late seals name only changes that keep the roster | Slow auditors stay, and one change of roster blocks the chain behind it. |
| Seals name an epoch in the future, and the verdict schedules the change for it | New formats for the seal, the input set and the header. Slow auditors must close the whole backlog first. And the verdict can still come after that epoch has begun, so 2 and 5 need their fixes anyway. |
| Auditors draw from the change that they mean to name | If it is not adopted, as when a partition kept it from half of them, their batches are unreadable. |
| Void the epochs that ran under another roster | Breaks promise 4. |
| **Adopt late, and meet each point** (chosen) | The limits below. |

Only the chosen one was built. No format changed, and the verdict reads no clock: all that depends on time is in what a seal
names and what an auditor asks.

1. At its first late seal an auditor notes the upcoming epoch, and names no change for an earlier one. An adoption or a timely seal clears the note.
   So a backlog that is worked off still adopts nothing, and a late mesh has one change under way at a time.
2. A plan takes its numbers from the charter of its own catalog version.
3. A newcomer audits as soon as it has imported the change that lists it, if the epoch's roster is not yet fixed. Its batches wait on its disk like anyone's.
   We first left it unconnected, but an auditor with no peers discards every slot in which it meets silence. So peers let it in early.
   A late seal passes over a change that gives more than `f` auditors new keys.
4. A late seal names only a change that its signer had half an epoch before the epoch that it would govern.
5. An auditor keeps to the old version, and its time to answer, until an epoch begins half an epoch or more after it saw the verdict.

The eight copies now pass, in 17 to 20 s.

What is left:

- A change waits until the verdicts reach the time at which it arrived. A restart makes an auditor count from the restart.
- An auditor with a new key, or a newcomer that was not running, is missing from the epochs that ran ahead. So is a batch that is over the new charter's limit.
- The notice is kept in memory. An auditor that restarts, or catches up past the adopting verdict, switches at once.
- A copy's due epoch is counted from the signing of its change, and does not move when adoption is late.

## The last verdict of a roster

The test of a late mesh failed in 2 of 46 starved runs, after the change was adopted. An auditor that was leaving had gathered the
certificate of its last epoch and hung up, with its own signature not yet delivered. The others lacked a quorum for good, and never
asked it over HTTP, since they looked for verdicts only among the newest roster. Lateness was not the cause: replacing a whole
roster stalled a timely mesh too.

Asking the outgoing roster over HTTP is needed, and is not enough. An auditor asks only when a peer claims a later verdict or it
has no quorum of connections, and a silent liar keeps up the count. So those who leave also stay connected until the new roster's first verdict.
`handover_test.go` has both cases.

## The schedule does not change

Letting the archive change the epoch length would make a verdict's age, every cutoff and every clock check depend on the
chain of verdicts, for a client that otherwise needs only the genesis. A mesh that wants another length is founded anew,
with epochs that continue upwards.
