# A bad day with a crowd of clients, ingest and a power cut

## The question

With more than a core for each of 300 auditors, is the verdict at clients 3 s after cutoff on a bad day, while clients make 10,000 look-ups a second and the archive lists stripes?
Do the promises hold when a third of the auditors' machines lose power at a cutoff? And how long do bad providers stay listed with this round's code?

One machine cannot say: the [last runs](where-the-time-goes.md) kept 150 machines a third busy, and only a machine's own power cut drops unsynced writes.
The smallest cluster is theirs, with twice the machines for clients: 100 for auditors, 40 for providers and 20 for clients, each with four cores.

## The bad day

    meshlab run scenarios/full-crowd.yaml --trace ...    # on every machine

It ran once, at `ec424e30`, at five sites 200 ms apart. A twelfth of the challenges were real. There were 10,000 clients and not 100,000, since each is a whole client with its own state.
The archive listed 48 made-up stripes a minute, which never came due. **Nothing was inspected or rebuilt, and no client read a stripe:** the simulated providers can do none of that.
Two seconds before the cutoff of epoch 3, the 33 machines of 99 auditors lost power, with their unsynced writes. They were started again 31 s later.

| s after cutoff, for the median auditor | offered | decided | signed the root | 90% had signed | had the certificate | clients: half; 99% |
|---|---|---|---|---|---|---|
| calm | 0.28 | 0.58 | 0.58 | 0.97 | 0.79 | 1.4; 3.2 |
| power cut | 0.75 | 1.8 | 1.8 | 2.2 | 5.4 | 6.1; 12.5 |
| bad day | 1.3 | 2.8 | 4.3 | 6.7 | 8.7 | 9.5; 15.2 |
| its second epoch | 11.7 | 12.8 | 14.5 | 17.3 | 16.7 | not graded |

Each epoch had one root at all 300 auditors, and no good provider failed in the four that were graded. The 99 had the verdict 3 to 10 s after their restart.

**The grader reported promise 3 as broken,** since the run ended before its witness had recomputed the last epoch. We then ran `auditmesh verify` on one auditor's files for that epoch, and the root matched.

So the answer is no: 3 s is missed by far. We found three causes, and fixed none in the product.

- **The slowest signer.** After the power cut every one of the 201 was needed, and liars that abstain have nearly the same effect. The six last auditors of the bad day, on three machines, waited 6 to 8 s for a core.
  An auditor could sign a root that half of the roster has signed, without having computed it. By the logs, half had signed after 1.9 s in the power cut and about 4.7 s on the bad day, so that would save 3 to 4 s and still miss.
  As few as 51 honest auditors would then have computed a certified root, which is a weaker guard against a fault in scoring. We did not take it.
- **Scoring took about 0.9 s of processor time** on the bad day, a third of it for adding batches that the draft lacked. It shares one thread with the protocol, the collector and the floods.
- **A change was still spreading at the last cutoff.** The laboratory gave each change to one auditor, and the others took 30 to 60 s to learn of it. Offers then [waited their full 10 s](../bugs/auditors/slow-seal-freezes-adoption.md), which fits liars that were connected and had not sealed.
  The real archive sends a change to all, and now so does the laboratory. A change that is sent in the last second before a cutoff can still cost that wait.

| requests, at the median of 20 client processes: median; 99%, ms | calm | bad day |
|---|---|---|
| a proved row or item, of 3 million an epoch | 200; 410 | 201; 490 |
| a read | 700; 1,800 | 740; 1,900 |
| a new client's read | 840; 1,940 | 900; 2,100 |
| a job | 1,380; 1,710 | 1,480; 2,200 |

A new client's read took 3.0 s at the median in the last run. At 200 ms a round trip, 0.8 s is its limit. The worst client process fell far behind on the bad day, at 13 to 25 s a read, and ran out of descriptors. Of 361,000 reads, 3,591 failed.
In the calm epochs none did. The busiest honest auditor used 17 to 20% of a core and 2.8 Mbit/s when calm, and the largest took 560 MB on the bad day.

## Time listed

    meshlab run scenarios/full-listed.yaml ...

This ran once, on the same machines and commit. [The manual](../../docs/reference/performance.md#how-long-a-bad-provider-stays-listed) has the table. Providers that reset each connection were avoided after 11.2 s at the median, against 18.2 for silent ones.

**It broke the check of promise 8: 331 providers that had logged no failure were suspended.** The six in the grader's examples were all on one machine, which simulated a thousand providers. We did not locate the others; 2.5% of each sound group was suspended, which is one machine's share.

- From the bad day's first seconds, that machine's two farms did less and less, down to 2% of a core, while their threads waited for one. They recovered after two and a half minutes.
- In that minute 21 of 23 clients that tried one of its providers first were slow and went on to another, against about half at other times. So it seems that reads did fail, before they reached the farm that would have logged them.
- The laboratory makes each provider a home of its own, so the cap on trials did not protect the machine, as it would a real host. Once its reads were late, each of its providers got a trial, and [knocks](../decisions/knocks-and-refusals.md) came on top.

The run before knocks, on other machines, suspended none. We did not know whether knocks tipped this machine over. [Two later runs](knocks-on-real-machines.md) looked into that.

The two runs held 640 cores for 45 minutes.
