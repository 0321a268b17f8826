# The close at full size with everything on

## The question

How long after cutoff do 99% of 10,000 clients have the verdict, when 300 auditors also serve daemons that follow verdicts and state losses, hold a catalog of stripes, and get a change in the last second?
Where does that time go, and why did round 0 fail in the second bad epoch of [earlier runs](where-the-time-goes.md)?

One machine cannot say. With 100 auditors on 24 cores, an auditor waited for a core for four-fifths of a bad close, so timers fired that would not on real machines.

## Method

    meshlab run scenarios/full-everything.yaml --trace ...    # on every machine

The machines were virtual, with four cores each, in five sites 200 ms apart. Auditors were the real program. Providers and daemons were played, and clients ran the real library, packed many to a process.
Epochs were short, so 4% of the challenges were real, which is an hourly epoch's rate. The other outcomes were generated. The 99 auditors were frozen by a signal, and did not lose power.

| run | commit | machines | epoch | what it had |
|---|---|---|---|---|
| 1 | `788a97bf` | 75 for auditors, 28 for the rest | 120 s | none of the changes below |
| 2 | `08ad28b6` | 100 for auditors, 44 for the rest | 150 s | [guesses before cutoff](../decisions/guessing-before-cutoff.md), raised seals, [several waits](../decisions/several-waits-before-the-cutoff.md) |
| 3 | `291a969a` | the same as run 2 | 150 s | also earlier guesses, and round 0 among widely heard proposers |

Each was run once. **Run 1 is no fair baseline.** An auditor got at most 0.45 of a core, the played providers were overloaded, and the witness recomputed none of its tables. So part of the gain from run 1 to 2 is the laboratory's.

## Results

Seconds from cutoff until the median honest auditor had the verdict; until 99% of all clients had verified it.

| epoch | run 1 | run 2 | run 3 | run 3, 114 clients with a machine to themselves | target | limit |
|---|---|---|---|---|---|---|
| calm | 0.70; 1.94 | 0.77; 2.19 | 0.71; **1.94** | 0.88 | 1 | 0.5 |
| 99 auditors freeze | 17.8; 19.5 | 1.40; 2.69 | 1.89; **3.10** | 2.04 | 3 | 0.7 |
| bad, and half of the auditors have the change | 18.4; 21.0 | 5.92; 7.73 | 5.30; **7.51** | 5.48 | 3 | 0.7 |
| bad, second epoch | 18.1; 20.4 | 4.91; 6.16 | 4.43; **5.75** | 4.59 | 3 | 0.7 |
| the same, with batches shown at the last moment and a change at half | 15.9; 17.6 | 6.99; 8.40 | 6.10; **7.54** | 6.23 | 3 | 0.7 |
| epochs in which round 0 failed | 1 | 2 | 0 | | | |
| an auditor's memory, at most, MB | 602 | 445 | **433** | | 300 | |

The [limits](where-the-time-goes.md) are calculated. **No target is met for all 10,000 clients.** The first two are met where clients did not share twelve machines: there the last hop took 0.13 to 0.18 s, and elsewhere 1.2 to 2.2 s.
In runs 2 and 3 no promise was broken, no good provider failed, and no perfect one was suspended.
In run 3, 42 of about 90,500 reads failed, and in run 2, 23. For 56 of those the scenario had every holder fail. In the other nine, the only working holder was one that ignores 1% of requests.
A client does not ask a holder twice for the same byte, which is a [known issue](../../docs/reference/known-issues.md). Asking again would also double the time that a read of a lost item takes to fail.
A change of 1.3 MB, at 2 Mbit/s for each upload, reached a quorum in 33 to 36 s in runs 1 and 3.

### Phases of run 3

Seconds after cutoff, for half of the honest auditors; for 90%.

| until | calm | bad, change at half | bad, second | last moment | limit when calm |
|---|---|---|---|---|---|
| sealed | 0.13; 0.20 | 0.22; 0.33 | 0.16; 0.25 | 0.21; 0.43 | |
| offered | 0.28; 0.37 | 1.74; 1.92 | 0.79; 1.06 | 2.28; 2.48 | 0.1 |
| decided | 0.53; 0.62 | 2.77; 2.94 | 1.97; 2.16 | 3.31; 3.60 | 0.3 |
| root signed | 0.53; 0.62 | 3.72; 5.74 | 2.48; 4.42 | 4.23; 7.01 | 0.3 |
| final | 0.71; 0.81 | 5.30; 5.84 | 4.43; 4.64 | 6.10; 7.16 | 0.4 |

The same for run 1, in its first bad epoch: 0.15; 0.19, 0.80; 1.06, 2.64; 3.34, **12.06; 18.84** and 18.41; 20.33. Scoring was then the whole delay, at 8 to 11 s by the clock.

## What stands in the way of 3 s

- **The slowest machines set the time.** The certificate needs 201 signatures, and only 220 to 230 auditors sign. The median auditor signed at 2.5 to 4.2 s, and the certificate came 1.6 to 2 s later.
  The six last auditors of each bad epoch shared three machines. They computed for 3 to 7 s and had no core for 2 to 6 s.
- **One scoring stays after cutoff,** since liars send 10 MB of batches until then. It took 1.4 to 1.5 s at the median and up to 11 s, against 0.25 s alone on our own machine.
- **The core is full.** Auditors were idle for only 0.6 to 0.9 s of a bad close. In run 2's profile, scoring had 35% of the processor time, the collector 17%, peers' connections 12%, sessions 10%, audits 9% and writing input sets 7%.
- **Offers were 1 to 1.5 s later** in the two epochs in which half of the auditors lacked the change. Other things differed there too.

With instant scoring and signatures, two of the three bad epochs would still end at about 3 s or later. So 3 s on such cores needs less work for each message as well as a faster scoring.

| not done | why |
|---|---|
| Sign a root that most others have signed. | It weakens a [guard](../decisions/guessing-before-cutoff.md#options-that-were-not-built). |
| Pause the collector around cutoff. | We estimate 0.3 s, for half as much memory again. Memory already misses its target, for [these reasons](an-auditors-memory.md). |
| Pause bulletins around cutoff. | Dead providers would stay listed longer. |

## The service

A separate mesh with 400 real daemons ran on one more machine, beside the run with [stalled machines](stalled-machines.md). After 100 daemons were killed, the real service rebuilt all 40 stripes in 127 s. It used 0.14 to 0.20 of a core and up to 307 MB.
It has not run against the mesh of 300 auditors.

## Against `df57152e` on one quiet machine

All changes together, at `3e9b8433`, in turn. The single changes to the close were not timed alone there, since they need many machines.

| | `df57152e` | now | runs of each |
|---|---|---|---|
| scoring a bad day, ms | 333 to 344 | 206 to 211 | 2 |
| scoring a calm day, ms | 96 to 99 | 77 to 78 | 2 |
| a returning client's read by path, median, s | 0.96 | 0.57 | 3 |
| its requests | 222 to 237 | 130 | 3 |
