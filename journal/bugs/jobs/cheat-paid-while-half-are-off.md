# A cheat that withheld its inputs was paid while half of the providers were off

**Found by** an independent test of the daemon, by a model. **Fixed.**

**How it showed.** With two providers of four off, a third signed 24 wrong results, refused their input, and got the whole share for jobs.

**Cause.** An auditor called no input unserved unless most of its runs passed. It took dead providers for trouble of its own.

**Fix.** It compares itself with its peers. It is cut off only if it passes nothing, or if more than `f` of them pass over twice as much.
The link alone would not do: it holds behind a firewall that lets only peers through.

**What is left.** If no provider at all answers, nobody calls an input unserved.

**Test.** `TestACheatThatWithholdsInputsIsNotPaidWhileHalfAreOff`.
