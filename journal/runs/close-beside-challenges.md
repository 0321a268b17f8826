# The close of one real auditor, beside its challenges

> One real auditor among 299 played ones, and what its close spent.

## Problem

On [1,000 machines](thousand-machines.md) the bad day's verdict took 1.7 s to compute, against 0.3 s on an idle core, and clients waited 6.0 and 7.7 s. No profile was taken.
We guessed that the next epoch's challenges took the one thread, since Go gives no goroutine priority.

## The stand-in

    taskset -c 1-3 go run ./internal/lab/standin -core 0 -day bad [-profile close]

One real auditor has a core, and makes all 500,000 challenges of each minute against a farm. One process plays its 299 peers over real connections, 40 to 100 ms away, with the batches of `BenchmarkDay`.
They fork, hoard, flood, send late, seal phantoms and spoil root signatures. Running 299 real replicas would take 25 s of processor for each close. So each peer takes a step when the auditor does, and signs the same vote.

**Agreement therefore always ends in round 0.** The real mesh decided after 4.2 and 5.6 s, and the stand-in after 1.0, so it shows what the processor costs and says nothing of most of that wait. It has no clients, and no tunnel.
It did come close on memory: 230 to 262 MB, against 238 and 284. The machine had a load of 25 to 100 on 32 cores throughout, and one epoch differs from the next by 0.2 s.

## Where two seconds went

| seconds of processor, from 1.5 s before cutoff to final | before | after |
|---|---|---|
| challenges and other reads | 0.7 | 0.7 |
| the verdict | 0.41 | 0.34 |
| the collector | 0.38 | 0.11 to 0.2 |
| comparing 40 listings | 0.31 | 0.09 |
| finding 20 bad root signatures | 0.28 | 0.11 |
| opening and hearing late batches | 0.38 | 0.42 |

The floor is about 1.1 s. Seals, two round trips for listings and proofs of forks, and an echo take 0.6 s before the value is known. The verdict's 0.35 s covers the two votes, and the signatures need one more trip.

## Results

Three epochs a run, two auditors at a time. A row without one change has all the others.

| | final, s after cutoff | decided | computing, by the clock | peak MB |
|---|---|---|---|---|
| before, two runs | 1.71 to 2.38 | 0.97 to 1.12 | 0.47 to 0.81 | 230 to 262 |
| **shipped** | **1.18 to 1.41** | 0.75 to 0.78 | 0.42 to 0.66 | 178 to 196 |
| all changes, and challenges paused | 1.29 to 1.44 | 0.69 to 0.76 | 0.55 to 0.63 | 177 to 205 |
| that, with signatures checked one by one | 1.50 to 1.80 | 0.72 to 0.74 | 0.51 to 0.71 | 186 to 197 |
| that, with batches and the table in memory | 1.39 to 1.58 | 0.72 to 0.83 | 0.65 to 0.75 | 208 to 232 |
| calm, before | 0.45, 0.46 | 0.35 | 0.24, 0.39 | 121, 135 |
| calm, shipped | 0.43 to 0.46 | 0.32 to 0.34 | 0.22 to 0.28 | 109 to 117 |

- **Bad root signatures: 0.25 s.** One made every auditor check 201 alone, at 1.4 ms each. Now sums of 16 are checked first, and those who sent a bad one are left out of later sums until they are needed. Halving
  instead would take as many checks with 20 bad. The first epoch with many still pays nearly in full.
- **Listings: about 0.25 s,** which is the change in the time of the decision. Each query spelt 96 kB of IDs afresh and copied them twice more to hash them. The garbage cost more than the hashing.
- **Memory** has [its own entry](../decisions/bounded-memory.md).
- **The input set is stored while the verdict is computed.** This disk takes 25 to 130 ms for it, so the gain is within the noise here. A slower disk gains more.
- **An outsider** checks job signatures in lots of 1,024, and stops doing so at the first forgery, so liars can waste one lot. With less garbage from records and hashes, `BenchmarkDay/bad/outsider` fell from 2.71, 2.82 and 3.03 s to 2.09, 2.14 and 2.67, in turn on busy cores. The verdict alone fell from 334 to 357 ms, to 298 to 331.

## What failed

- **Priority for the close.** While a verdict was computed, inquiries waited and challenges slipped by up to 0.5 s, to catch up at 1.25 times their rate. It worked as built: auditing had 6% of the
  processor meanwhile. But computing took 0.55 to 0.63 s with it, and 0.41 to 0.77 s in six epochs without. With a busy loop on the same core it took 0.87 to 1.14 s against 0.77 to 0.93, and
  33,700 challenges were not made against 16,500, probably since the slip uses half of the delay that a challenge is allowed. It is in `experiments/yield`. **So our guess was wrong, at least at this load:** the challenges take a third of the core, and the hush covers the first 0.6 s.
- **Twice the room for garbage while computing:** 0.62 to 0.67 s against 0.56 to 0.70, for 9 MB more.
- **Not built: more work as batches arrive.** What is left is flat. Grading is 40%, and needs every auditor's reports. Votes are 10%, job records 9%, the last verdict's rows 8%, and catalog look-ups 4 to 10%.
  Drafting them would hold another 10 to 20 MB all epoch, where memory has none to spare.

Computing a bad day's verdict in 0.5 s is met in one epoch of three. With liars at their limits it took 0.55 to 1.0 s, and up to 1.5% of challenges were not made.
