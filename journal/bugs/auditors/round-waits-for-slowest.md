# One slow copy stopped all other repair

**Found** by an independent test of the service, by a model. While a film came from a holder at 400 kbit/s, a small file stayed at one copy for 30 verdicts, and was then lost.

**Cause.** Each lane ran one round at a time, and a round ended with its slowest task. Both lanes could take the same item.

**Fix.** The service keeps one set of the tasks under way, by item (`place.Tasks`), with the limits on providers and on its own line. A round is now only one look at the census: it starts what is not in the set, and the lane does not wait for it.
A later round takes over what an earlier one has not started. Each task is checked against the newest catalog first.

The same mistake was in four smaller places:

- A slow holder's tasks could take all the places for running tasks. They now wait in a queue for that holder.
- Slow fetches kept their turns at a target. They give them up after 15 seconds.
- Last copies and small items waited for the turns of long transfers. Each kind has a spare turn at every provider, and its own share of the service's line.
- With `--max-bytes`, a lane held the budget for its whole round. Rounds now draw on it task by task.

One copier for the service's whole life was considered. Its choice of providers, its reports and the storing of names all assume that no task runs while they are renewed, and any step that blocked would again stop all. Overlapping rounds keep those apart.

**Cost.** A holder may serve 11 fetches at once, against 8 for each lane before. A round keeps its list of providers in memory until its last transfer ends, and signs its own changes.
One command still makes its next pass only after all its transfers. With `--max-bytes`, tasks start strictly in order within a round.

**Measured** on real processes, in one run: the small file had its new copy as soon as the test saw the loss.

**Tests.** `TestACopyThatTakesLongHoldsUpNoOtherAndIsStartedOnce` and `TestTheManyItemsOfASlowHolderDoNotHoldUpAnothers`. Both fail on 1cde446b.
