# Three tests could fail by chance

**Found by** earlier runs of CI. A fourth showed [a fault in the product](../auditing/overdue-loss-waited-twice.md).

**`TestPromisesHoldInTheRecordOfAMinuteOfFaults`** demands a case of `dead-are-not-paid`. Its dead provider came back at the very start of epoch 4, but the checker counts reads until the time to answer has passed.
So the provider never counted as dead for all of epoch 3, and one read that it served just after that epoch took away the only case. It now comes back 1.5 s later.

**`TestReadsBesideChallengesStayWithinATenthOfThePlan`** wanted 80 losses confirmed in one run, although auditors draw at random. In 70 runs the count was 80 to 95, with a mean of 86 and a deviation of 3.
No promise names that number. The test now makes four runs, holds each to the same bounds on reads, and wants a mean of 81.
By calculation it fails today's code once in 3,000 times, where it was about once in 60. It would catch the [change that lowered the mean to 81](../auditing/later-silence-not-followed-up.md) half of the time, where it caught 6 runs of 24.

**`TestAClientsCommandsAgainstARunningMesh`** failed once, and we did not find why. On an overloaded machine it fails as soon as one verdict is thin.
The test could cause that itself, since four of its steps started a compiler on every core beside a mesh with short epochs. It now compiles those programs before the mesh starts.
