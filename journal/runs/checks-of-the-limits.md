# Which arguments for a limit hold

Each `limit-` entry argues that a bug cannot be fixed, or breaks no promise. Independent testers, which are models, read these beside the code and its tests.
The fixes named here come from that reading, and the testers built none. Later attempts were made by others, and are summed up here from their entries, without being repeated.
A part that breaks a promise and is not proved is an open bug.

## Agreement

| entry | judgement |
|---|---|
| [an unnoticed old disk](../limits/unnoticed-old-disk.md) | Proved for a disk that is rolled back whole. Not for the acknowledgements of a copied folder, or a liar's own batch after a noticed loss. Waiting for a quorum's seals would keep both, and cost progress. |
| [waits for a verdict](../limits/waits-for-a-verdict.md): a long outage | Proved that somebody outside must speak, if a whole quorum may have been rolled back. That is beyond the guarantees' assumptions, and a short outage takes the same risk. Not proved that a lost archive key must stop the mesh: a spare key would do, or the word of a quorum's operators. The operators' word was since tried, and gave second roots. All three waits now have known-bug tests. |
| the same: a verdict that is gone | Proved. |
| the same: failed rounds | Proved while messages can be late. Not once they are timely: a fixed order after some lotteries would give a bound. No promise asks for one. That order was since tried, and made the worst delays longer. |
| [clocks ahead from the start](../limits/clocks-ahead-from-the-start.md) | Proved for a reboot of all, if no other clock is asked. But providers' answers have a `Date`, and auditors could wait while most of those are epochs behind. Not proved while some auditors keep running, or off Linux. A service that boots under a shared jump [confirms it](../bugs/archive/service-confirmed-its-own-jump.md), which has a known-bug test. |
| [late seals](../limits/late-seals.md) | Proved for one epoch, and not for the freeze. A wait that doubles after each verdict that adopts nothing needs no new format, and could reach a quarter of an epoch. |
| [unknown rules that are due](../limits/unknown-rules-that-are-due.md) | Proved for a call-off that follows the rules in their chain. Not for the stall: the archive could sign a rival in place of the rules. Once more than `f` newer auditors name that, the fourth release favours it, and gives up its own chain. That was since tried, and let a stale folder undo accepted changes. |
| [a mark under an earlier release](../limits/mark-outlasts-earlier-release.md) | Proved, if no root may depend on a clock. |
| [founders that know nobody](../limits/founders-that-know-nobody.md) | Proved that they cannot find the mesh. It could call them. They are retired and sign nothing, so no promise breaks. Calling them was since tried, and sent the catalog to a stranger again and again. |

## Verdicts and pay

| entry | judgement |
|---|---|
| [splits and the dead](../limits/splits-and-the-dead.md) | Proved. The third row holds for network faults only, not for restarts. The fourth holds for stock servers, released daemons and providers that lend their keys. A fresh signature would settle it for others. |
| [slander and shutting out](../limits/slander-and-shutting-out.md) | Proved for shutting out `f` auditors, and for many names. For providers that drop 2 to 5% it holds only with today's number of reads. |
| [relays](../limits/relays-fail-a-provider.md), [floods of short reads](../limits/floods-of-short-reads.md) | Proved, given the cap on load and challenges that look like reads. |
| [own trouble](../limits/own-trouble.md) | Proved for rows 1 to 4, if a challenge must look a name up as a client does. Not for row 5, which IPv6 would fix. Row 6 is proved for that provider's reads, not for all. It is also more than a delay, since a provider that is dead meanwhile is paid at its next pass. Attempts at rows 5 and 6 have since failed: each gave another wrong answer. |
| [votes under the cap](../limits/votes-under-the-cap.md) | Proved for large losses. Not for repairs, which the archive's word can clear. |
| [a flood of reports](../limits/flood-of-reports.md) | Proved for reports without keys. Clients that have keys could sign theirs. That was not built. A share for each item was tried, and a flood gets round it. |
| [a late record](../limits/record-outlasts-paid-list.md), [first false claims](../limits/first-false-claims.md) | Some bound is needed, but not today's. |
| [backdated records](../limits/backdated-records.md) | Proved while three auditors' word accepts a record, as for released clients. Ending it needs no 199 hand-overs: a new client could wait for the receipt of the batch that carries it. Today's rule can also [lose a true record](../bugs/jobs/late-record-needs-all-three-auditors.md), which has a known-bug test. |
| [a job too slow to judge](../limits/job-too-slow-to-judge.md) | No longer a limit: its three tests pass. But finishing the job is not the only end of a hold. [A lost module](../bugs/jobs/lost-module-frees-cheat.md) also gets it paid. |
| [unread copies](../limits/unread-copies.md), [unread damage](../limits/unread-damage.md) | Not proved. Unread bytes cannot be known, but they could be read. A monthly scrub of buckets by default was tried, and undone for its cost to volunteers. |

## Trials

These are the parts of [one entry](../limits/trials.md).

| part | judgement |
|---|---|
| two names for one line | Proved for a line with two addresses. Not for two names of one address: auditors hash the name, and could use the address. Nor for relayed daemons that joined by invitation, whose networks the archive records. |
| hundreds behind one name | Proved only if they take connections and then hang. Otherwise auditors could all connect, and send a request only within the cap. By calculation, 30,000 replies of 74 bytes in 20 s are 0.9 Mbit/s. |
| spent rations | Proved that some true alarm must wait, but not for three minutes. Ten times the ration was since tried, and let false alarms cost too many reads. |
| a client hears only liars | Proved for a client that asks `f` or fewer. Asking six is a choice. Asking 100 was since tried, and undone for its calculated load. |
| the threshold, four reads in a slot, overloaded hosts | Proved. |

## Providers

| entry | judgement |
|---|---|
| [an unseen web server](../limits/unseen-web-server.md) | Proved that a daemon cannot see it. The loss without `--prune` is a choice: pruning only when asked would end it. Not proved for Windows, where the folder could be closed. Pruning only when asked was since tried, and broke the documented freeing of space. |
| [disks that look alike](../limits/disks-that-look-alike.md) | Proved for the first row. The second has two worlds, but waiting is safe in both, so the counter would fix it for a daemon's own store. The third is not proved. A counter was since partly built, and left true losses unadmitted after a restored backup. |
| [a selective relay](../limits/selective-relay.md) | Proved that a daemon cannot tell which relay lies. Not that it must keep it: it could replace both, or change their order. The test's relay goes by the item, so reading a real copy would find that one out. No promise breaks. |
| [the reception is down](../limits/reception-down.md) | Holds: no promise breaks. It is more than a delay, since the pay of the failed epochs never comes. It now has a known-bug test. |
| [a stolen provider key](../limits/stolen-provider-key.md) | Holds for the eight promises, and for pay that a verdict has counted. Not for all that was earned: a job's record can count in a later epoch, and `rewards` pays that epoch's payee. Paying the payee of the job's own epoch would fix it. That needs a change to frozen formats, and a longer wait was tried and undone. It now has a known-bug test. |

## The archive's names

| entry | judgement |
|---|---|
| [names under a retired key](../limits/names-under-a-retired-key.md) | Proved, while the key and the genesis must suffice for `recover`. No promise breaks. |
| [old manifests](../limits/old-manifests.md) | Proved for its three rows. Not for the two cases that it leaves out, or for a damaged line whose file is still on the disk. Leaving out lines whose path is not on the disk was since tried, and lost sound names. |
| [an unmarked inventory](../bugs/names/unmarked-inventory.md) | Proved that `drop` cannot know, unless the copy is at a stock server. The loss is a choice: it could keep the items of those releases, and say that `drop ID` removes them. It now does. |
| [unsent edits](../limits/unsent-edits.md) | Lost names are proved if no machine can be reached, and not while auditors can. Setting aside is proved for `drop`, if two folders' clocks cannot order their commands, and not for changes that do not clash. Neither is silent, so no promise breaks. An attempt at each has since failed: one swelled the catalog, and one dropped a file that was imported again. |
| [shares that look alike](../limits/shares-that-look-alike.md) | Proved that `import` cannot tell them apart. Going on is a choice, since it could ask for `--assume-deleted` when no file is unchanged. An inner folder with the same inode gets no check of its files, so its names *are* marked as deleted. Not proved off Linux. Asking was since tried, and refused a share whose one file changes nightly. On sshfs [the inode no longer vouches](../bugs/names/sshfs-inodes.md). |

## Clients

| entry | judgement |
|---|---|
| [retired keys](../limits/retired-keys.md) | A misled client is proved only for today's inputs: a recent checkpoint from the archive would fix it. A verdict behind a head that nobody has is proved. A checkpoint was since tried by hand. It works only if renewed after each handover, by a way that the mesh lacks. |
| [unwritable state](../limits/unwritable-state.md) | Not proved, as it says. Needing a quorum's word after every start would fix it, also under a slow clock, and cost only availability. |
| [a flood of connections](../limits/flood-of-connections.md) | Proved, while clients have no keys. No promise breaks. |
| [resuming elsewhere](../bugs/gateway/resume-elsewhere.md) | Proved, for a gateway that never saw the start. |
| [rclone without an answer](../bugs/gateway/rclone-without-answer.md) | Not proved. An attempt failed: it saved a plain `sync`, but not a filtered one, and made listings wrong. |
