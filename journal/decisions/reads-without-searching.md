# Reads without searching

## Problem

Every `get` looked for the latest verdict first. That hears a third of the auditors, and all of them before it takes a new verdict, in case retired keys signed it.
One silent auditor then costs 2 s, and among 300 one is nearly always silent. [On 150 machines](../runs/where-the-time-goes.md) a new client's read took 3 s.
The floor is four round trips, two to an auditor and two to a holder: 0.4 s at 100 ms.

`bench/reads.sh` times the real command against 300 addresses that serve real verdicts and proofs, and 80 real daemons. A TUN device delays each packet, so TCP's handshake and slow start count.
The earlier study delayed requests in the server, and so missed the daemon's window, below. All figures are from a busy machine.

The sections up to [the last](#two-promises-restored) describe the first design. That section changes it for paths, jobs and bulletins, and [a later decision](searching-in-waves.md) makes their search quicker.

## What a read may rest on

The ID verifies every byte, so a false list of holders costs only time. A read takes one certified head that is due by the clock, unless some auditor's bulletin tells of a later one.
If that head is not the recorded one it is a *hint*. If the read fails, it searches, and goes on from the same byte.

| what could go wrong with a hint | what prevents it |
|---|---|
| it says that the item is absent | Only a search says that. |
| it gives a false size, and the range that is read verifies all the same | The last byte is read beside such a range. An empty range needs a search. |
| it leads to a provider that drips | After 30 s a search runs beside the read. |
| a later command shows an older epoch | The file `routed` is a floor for every call. A search that ends below it weighs the hint as one server's answer. |
| it is from the future, and holds that floor there | It is refused. One that a search shows to be false is deleted. |
| its bulletin is dated ahead, and shuts out true ones | Only a fresh one is recorded, so that lasts five minutes at most, or until a late mesh catches up. |
| the client only ever reads, and the roster moves away | Any but a new client searches when the charter changes. A new one files the hint's charter, as a last resort. |

A path or a job has nothing like the ID to check it. So those go by the recorded verdict only, and search once after each verdict.

## Options

| option | |
|---|---|
| Search beside the read, and wait for it at the exit, as the study's prototype did. | Lost. A small file gains its first byte and not its exit, and auditors still get 300 requests. |
| `v1/latest?ask=`, which exists. | Lost. Its proof must fit in a header, and the bulletin takes a further trip. |
| Ask three auditors for everything, and take the first answer. | Lost. A liar's bulletin of four minutes ago would win a third of the time. |
| Wait 750 ms for all six bulletins, as before. | Kept for paths and jobs. With 5% silent a quarter of all commands wait that long. |
| Wait for a number of answers that surely has an honest one. | Lost. For 1 in 729 and two silent ones it takes 11 requests, and 1.5% still wait (calculated). |
| **Two routes and six heads of bulletins. Each answer takes 150 ms off the wait.** | Chosen for reads. If liars are no quicker than others, one read in 729 hears only them, as before. If they are over 60 ms quicker than all others, it is 2% (calculated). That read may try a suspended holder first, and lose 0.25 s. |
| Trust a path if the hint has the same head of the names as the recorded verdict. | Not built. It would spare most searches, but retired keys could then keep a withdrawn path alive. |

## What each change gained

Medians for a new client, with 5% silent, unless said. Each is from one run of 6 to 100 commands.

| change | before | after |
|---|---|---|
| one answer with the head, the proof and the bulletin | 3.15 s; 314 requests; 387 kB | 0.56 s; 8; 16 kB |
| the other six send only the bulletin's head | 16 kB | 11 kB |
| a small coded item is proved with its own shards, and not all 80 | about 80 kB a proof | 18 kB in all |
| the whole stripe is looked up after 1 s, and not 0.5 s; coded, behind relays | 114 kB | 39 kB |
| a daemon begins with ten segments, and not two | 0.57 s | 0.44 s |
| the state folder keeps the names, and a record's route has the whole bulletin; by path, returning | 1.62 s; 17 requests | 1.16 s; 10 |
| the ten segments, for the same | 1.16 s | 0.96 s |
| the names are fetched beside the search; by path, new | 4.3 to 4.6 s | 3.0 s, with the two rows above |
| after a change of charter, one server sends it | 1.05 s; 264 kB | 0.95 s; 102 kB |

## Wrong guesses

- **We thought that a fresh bulletin showed the verdict to be the latest.** With a slow clock an old one looks fresh, and the honest ones were passed over, since they were too far ahead to check.
  One liar in seven could then have a withdrawn path served. Now any later bulletin forces a search, unless known keys show it to be forged. So a liar who invents a charter can slow a read to what it was.
- **We blamed the client for the last 0.12 s.** A trace of the packets showed the daemon sending 3 kB and then waiting. Its window, which protects challenges, began at a fifth of TCP's.
- **A returning client fetched its own charter for every read,** to check the bulletin. The benchmark's mesh had never changed its charter, so only a test showed it.
- **Five of the first tests passed without the guard that they were named for,** since another guard caught the same case. Each now fails alone.

## What is left

- A path or a job takes 3 s for a new client, and once after each verdict, whenever an auditor is silent.
- A new client must fetch every charter since the genesis, at about 85 kB and four round trips each. Any real mesh will have some. A genesis file that carries later handovers would end that.
- A path takes four reads in turn, of which the state folder saves two or three.

## The 36 failed reads

The run on 150 machines left 36 failed reads of 84,084 untraced. In its two bad epochs 8% of the providers answer no client, so all three holders of an item do so once in 1,950 reads.
That is 22 of the 42,000 reads in those epochs, and the minute in which a region is dark adds about 7 (calculated). So they were probably the scenario's own doing. The load's log now says when that is so.

## With no server reachable

The first version made `verdict` fail when a read had gone by a newer verdict than the recorded one, and no server answered. We took that for harmless. The history checker did not: `changes.yaml` broke `clients-keep-verdict` once in 253 commands.
Showing the recorded verdict would go backwards. Returning the routed one from `Latest` would let callers look up paths in a verdict that retired keys may have signed. So `Latest` returns an error that holds only its summary, and `verdict` shows that as unconfirmed.

## Two promises restored

No promise to clients was to get weaker, and the first design weakened two. We had written both down as limits, which was no fix.

| `581b1067` promised | the first design |
|---|---|
| "It hears more than a third of the auditors", so one is honest, whatever its clock says. | With a slow clock, the six to eight that it heard could all replay the recorded verdict. A withdrawn path was then found, a dropped item had a size, and a job ran on it. |
| It waits 750 ms for six auditors' bulletins, so "one client in 729" hears only liars. | It went on after six answers of up to eight. Liars that answer first supply those for up to one read in 51 (calculated). |

### Paths and jobs

A client that cannot trust its clock learns that a verdict is the latest only from `f`+1 answers. A certificate shows when something was signed, and not that nothing came after.

| option | |
|---|---|
| Keep the time of the last search in the state folder. | Lost. That time is by the clock that is in doubt. |
| Go by the dates in the servers' answers. | Lost. The same liars send them. |
| Search first, as `581b1067` did. | Chosen for jobs, `Size` and `Open`. A shortcut beside it would save one round trip. |
| **Search, and meanwhile fetch the names by a shortcut.** | Chosen for paths. The answer comes from the searched verdict, out of caches that are keyed by hash. |

A returning client's read by path kept its median, 0.98 s against 0.96 on another machine. Its 99th percentile went from 1.3 to over 2 s, and its requests from 16 to about 230.
`TestNoPathSizeOrJobGoesByASupersededVerdictThoughTheClockIsSlow` failed in all five of its cases before the change.

A read by ID can still go by a superseded verdict, at most once in 729 with a slow clock. Its bytes are right, and it can fetch an item that was dropped since. The guarantees list that.

### Bulletins

Liars choose their speed. So a rule that goes on after `k` of `n` answers fails whenever `k` of those asked are liars. All of this table is calculated, and the last two columns are for 300 auditors.

| `k` of `n` | fails, if a third lie | waits 750 ms, if 15 are silent | if 99 trickle |
|---|---|---|---|
| 6 of 6, as `581b1067` | 1 in 729 | 27% | 91% |
| 6 of 8, the first design's quickest exit | 1 in 51 | | |
| 8 of 9 | 1 in 1,036 | 6.9% | 86% |
| 9 of 10, as for 20 s after a cutoff | 1 in 2,812 | 8.3% | 90% |
| **9 of 11, chosen** | 1 in 729 | 1.3% | 76% |
| 10 of 13 | 1 in 607 | 0.2% | 67% |
| 11 of 14 | 1 in 1,447 | 0.3% | 74% |

So the promise, ten requests and 0.6 s at 99% cannot all hold. Eleven comes nearest to both targets. Fourteen would meet the time, and load auditors further, which already miss their target.
The two routes count among the eleven. So they go to auditors of the same random draw, and the slower is no longer cancelled.
`TestAReadHasTheNewestBulletinHoweverQuickEightLiarsAre` took the older bulletin before the change.

| a new client's read by ID, s | first design, one run on a busy machine | now, the two runs that had their processors |
|---|---|---|
| 5% silent: median; 99% | 0.46; 0.58 | 0.46; 0.51 and 1.21 |
| 99 trickle | 0.94; 1.35 | 1.44; 1.65 and 1.67 |

By time alone the first design was better: an older bulletin costs a read 0.25 s at worst for each dead holder, and the wait costs 0.75 s.
But the times for which a dead provider stays listed run until 99% of reads avoid it, and 2% with an older bulletin would undo those.
