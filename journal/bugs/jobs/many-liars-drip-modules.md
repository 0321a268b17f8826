# A hundred liars could delay a module by half an hour

**Found by** a review of the journal's open limits, by a model. **Fixed.**

**Cause.** The search doubles its turns each time that eight have run out, so that a slow link completes a download. With 99 dripping servers ahead of the holder, turns grew to many minutes.

**Fix.** After 5 s a second search joins in. It gives every server a turn of 1 s before any gets 2 s, and so on. By calculation 99 liars then cost about 18 s, for a module that comes within a second.
Using only that search would take minutes on a slow link in a large mesh, where every honest turn runs out too.

**Cost.** A fetch that takes over 5 s has up to 16 downloads at once, in place of 8.

**Test.** `TestManyLiarsThatDripDelayAModuleByUnderAMinute`, on a simulated clock.
