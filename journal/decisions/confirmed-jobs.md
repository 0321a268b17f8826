# A result is confirmed by providers drawn at random, and one more after any failure

## Problem

Auditors re-run 9% of jobs, after the client has its results. If 1% of providers cheated, a batch of 10,000 held about 34 wrong results (calculated), and no flag could make one certain.
The target was under 1 batch in 50 with a wrong result, at 3.3 times the work.

## Who runs a job

The chances are for a batch of 10,000, while 1% of the providers collude. They are calculated.

| option | chance of a wrong result |
|---|---|
| Three holders of the input | It depends on placement. Colluders that hold all copies of one input in 10,000 get that job for certain. |
| One holder, and two at random | 1 in 100 only if colluders hold 1% of the copies. With 30% it is 1 in 4. |
| Two at random | 2 in 3 |
| Two at random, and a tenth run again by the client | 3 in 5, since colluders lie only when they have both |
| Three at random, replacing any that fails | 1 in 100 while all answer. It is 1 in 50 if a fifth of the honest ones fail, and certain if colluders can make them fail, as a holder can by withholding the input. |
| The same, with at most seven draws | up to 35 times 1 in 100 |
| **Three at random; after any failure, four that agree out of at most seven** | at most 1 in 74, whoever fails |

So every input is fetched three times, which is the price of not trusting placement. When providers differ or are too few, the client runs the job itself and draws no more.

Three smaller ways to bias the draw are closed too:

- Colluders would never say that they are busy. So a job waits for a busy provider until that is late, and is not sent elsewhere at once.
- A client that left out every provider which had been silent would let colluders shrink the pool. It leaves out at most 2%, which makes the bound 1 in 70.
- One provider's word that the module ran out of time used to end a job. It now counts as a result like any other.

Different payees and hosts guard only against one owner's broken machines, since colluders can hide both. The bound does not rest on them.

## Simulated

`go test ./internal/job/confirm -run TestOdds -batches 2000` uses the client's own draw and rule, with 400 colluders among 40,000 providers. Runs include the client's, and no cheat is ever barred.

| colluders | honest providers that fail | N = 3: of 2,000 batches | runs a job | N = 2: of 500 | runs a job |
|---|---|---|---|---|---|
| lie only when they have all N | none | 19 | 3.00 | 329 | 2.00 |
| always lie | none | 18 | 3.03 | 302 | 2.02 |
| always lie | 3% | 21 | 3.12 | 326 | 2.08 |
| always lie | 20% | 24 | 3.51 | 323 | 2.38 |
| always lie | all | 22 | 1.07 | 357 | 1.06 |

The extra result costs more than the target allows once over about 9% of draws fail. Auditors' samples add 0.27 runs to each figure for N = 3, and a conviction costs about one run at each auditor.

## Measured

Real daemons and four auditors shared four cores, with epochs of 30 s. The cheats were real daemons behind a front that changed a byte and signed again. Each batch had 10,000 small jobs.

| daemons; colluders | N | runs at providers; here | wrong results written | barred when it ended |
|---|---|---|---|---|
| 300; 3 that always lie | 1 | 10,038; 0, and in a second run 10,019; 0 | 56, and 25 | all 3 |
| the same | 3 | 30,000; 5 | 0 | all 3 |
| 300; 3 that lie when they have all three | 3 | 30,000; 0 | 0 | none, since none lied |
| 100; 10 such | 3 | 31,079; 0 | 6, where 7.4 were expected | 3 |

One batch cannot show odds of 1 in 100, so the last row is there to test the formula. Its three convictions came from auditors' samples, and put five of its six wrong results in doubt.

## Disputes

| option, by argument | why not |
|---|---|
| Two signed results that differ are evidence in the verdict | They do not say which is wrong, so auditors must run the job anyway. It needs a new format. |
| The client makes a claim | Every auditor then runs the job, so one client could keep all 300 busy. |
| The client chooses its auditors | It could have all 300 fetch one provider's input. |
| **Seven auditors, fixed by job and epoch, take the job as a sample** | chosen; no rule changes |

## Wrong guesses

- A dispute first came too late after four verdicts. A test with epochs of 3 s then convicted nobody while 300 other daemons shared its cores.
  A researcher who checks the next morning would have met the same limit. The client now countersigns an old record anew, which allows 32 epochs, and the test passed beside the same 300 daemons.
- A batch that was killed left a half-written folder among its results, and a second job counted it. Folders are now written apart, and both commands fail on a file that belongs to no result.
- Two disputes about one provider could be open at once, so a cheat cost two runs and could stall both of a client's places.
