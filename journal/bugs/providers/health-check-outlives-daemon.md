# A health check wrote to the store after the daemon was closed

**Found by** CI. `TestDamageIsAdmittedAcrossRestartsUntilItIsMendedOrReleased` could not remove its folder, because `v1/trees/identity` appeared in it.

**A wrong guess.** The first sighting was put down to a tree file that was still being built, and `Close` was made to wait for those. The test failed again.

**Cause.** Callers share one health check, so it does not end with the caller that began it. A check writes the store's identity into `v1/trees` if that has tree files and no identity, as it briefly does while a folder is being removed.

**Fix.** `Close` waits for the check, for five seconds at most.

**Test.** Six copies of that test on two cores, with `-race`, failed 26 times in 240 before, and not once in that way in 1,020 after.
Two of those runs failed in another way, through the test itself: the daemon that it had "crashed" saved its notes as it stopped, over those of its successor. The successor now gets a copy of the notes from before the stop, which is also closer to a crash.
