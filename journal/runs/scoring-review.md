# Reading scoring again, after the work on speed

> The fast paths match slow ones. The faults were in reading a batch under terms that its author had not known.

Batches, scoring and proofs had been rewritten for speed, and read only by those who wrote them. We read them against the
promises, and compared each fast path that had no slow twin with one.

## The fast code was right

We expected faults in the bit-level code, and found none.

| test | compares | on |
|---|---|---|
| `FuzzResults`, `TestDamagedResultsAreReadAsASlowReaderDoes` | the decoder with one that reads a bit at a time, as the protocol page says | 8.5 million fuzzed inputs; 15,000 with one bit changed |
| `TestRowsAndScoresMatchASlowCount` | every count in a row, and the weighted score, with a count challenge by challenge | 300 epochs with two plans and excused failures |
| `TestPromise6NoValidBatchStopsScoringOrHarmsAGoodProvider` | whole verdicts with the promise | 48 epochs in which liars' fields are at their limits |

## What was wrong

Each fault had a failing test first. The first two have the cause of [the one in laying out runs](../decisions/terms.md#a-mesh-that-is-always-late):
a batch was read under terms that its author had not known.

| fault | seen as | now |
|---|---|---|
| Idle seats were read under the epoch's roster. | After auditor 0 left, reports on 0 and 3 from auditors that had run ahead made 1 and 4 idle, with no trust. | They are read under the roster of the batch's version. Naming IDs would have changed the format. |
| The cap on claims followed the newest adopted plan. | A lighter charter shut 8 of 10 claims, two epochs before it took force. | It follows the plan that the batch names. |
| A failure to map an epoch's inputs was remembered. | The file was away for one request, and proofs of observations were refused from then on. | Only success is remembered. |
| An `int` was taken to have 64 bits. | Built for `386`, scoring panicked on a valid claim about a provider above 2^31. | That build does not compile. |

We could have repaired the 32-bit build instead. But positions in a set overflow there too, which would change which batches
are valid, and nothing would test the next such place. No release is 32-bit.

## A limit that we had not stated

Honest auditors can be on two versions of the catalog when a verdict is late. If the newer doubles a provider's runs, liars
name it and get two failures each, while those on the older bring ten passes and not twenty. On generated reports with no contest, 99
slanderers and 26 such auditors fail a perfect provider: 198 failures in 1,978 challenges.

The same reports arise if the accusers are honest and 99 of the clean auditors lie, so promise 4 requires that failure. Counting
only the fewest runs of any version would let one liar choose the plan. We left the rule, and [state the limit](../../docs/concepts/scoring.md#limits).

## The fuzz run that failed at its deadline

One run had failed as its time ran out, and saved no input. We first suspected a slow input, since 30 bytes can list 4 million runs.

| input | decoding | the old `FuzzBody`, which put every run in a map |
|---|---|---|
| the slowest of 136 that 2.7 million executions kept | 18 µs | 18 µs |
| one stretch of 4 million runs, 30 bytes | 2 ms | 0.9 s |
| 2 million stretches, 524 kB | 34 ms | 0.4 s |

None is near the 10 s at which the fuzzer stops an input, and it saves such an input. Go 1.26 has a race of its own: at the
deadline, `internal/fuzz` compares the error with that of a child context, which may not be cancelled yet. **A fuzz target with an empty
body failed with `context deadline exceeded`, and no input, in 1 of 600 runs** of 200 ms, with four workers on two cores. We
do not have the first run's output, so that is the likely cause and not a proved one. A budget such as `-fuzztime 5000000x` has no deadline.

## Speed: nothing taken

    go test ./internal/score -run xxx -bench LongBatches -cpu 1 -benchtime 5x

| ms, three runs at a load of about 35 on 32 threads | |
|---|---|
| a fifth dead, no receipts | 194, 208, 196 |
| 99 liars that list 4 million runs in each batch of 211 bytes | 243, 242, 254 |
| 99 liars that send random results | 443, 479, 479; and 563 while profiled, at a load of 45 |

The last still misses 300 ms. Its batches are 0.7% over the limit on size, so liars cannot send more bytes than that. A third of the time
decodes Rice numbers, a fifth makes words of them, and a quarter adds passes. Removing any one of them would hardly be enough.

Cold items were served at 32,400, 26,100 and 20,900 a CPU second, against 14,800 to 18,700 earlier, with no change to how proofs are built. Hot
items rose as much, so the difference is the machine's. In the profile, system calls take 27%, the catalog's proof 31% and the table's 13%.
