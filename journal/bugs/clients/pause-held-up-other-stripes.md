# An inspection of one stripe held up a gateway's other stripes

**Found** by an independent test of limits, by a model. With 1,000 readers and no cache, inspections cut a gateway from 737 ranges a second to 43.

**Cause.** A daemon answers 503 during a pause, and the fetcher slept through it inside the request. The reader of stripes took that for a holder that had begun to send, and was very slow.

- The request kept its place among the 160 of the whole program, and such requests together looked like a full line.
- Its read turned to K other shards, which pause too, and held the memory for them. 32 such reads take all of it, so no read of any stripe could go round a dead holder.
- The pause became the holder's latency. For a minute, short reads of its shards in other stripes then fetched K cells.

**Fix.** The fetcher reports a pause, and the request is called off. Others are asked at once, since anybody can claim a pause. Once fewer than K holders are left, all reads of that stripe learn of it.
They ask only for their own data shards, and give back their memory. Only an answer with data counts as sending.

**Cost.** If over N−K holders claim a pause for ever, a read fails 30 s later: after 150 s and not 120, in virtual time.

**Tests.** In `TestAPausedStripeDelaysOnlyItsOwnReadsAndOnlyUntilThePauseEnds`, with a quarter of the holders down, another stripe took 18 s without the fix, and the paused reads 34 s for a pause of 20. They take under 0.5 s and 21.2 s.
`TestHoldersThatClaimAPauseCostNoTimeWhileKOthersServe` fails without it too. The earlier test of a pause gave an error at once, as no fetcher does, and so missed all this.
