# `withdraw` exited with 3 when nothing was taken down

**Found** by an independent record of commands under load, by a model. With the auditors down, or after a lost race, `withdraw` of a coded file exited with 3, which means that only an old stripe remains.

**Cause.** Of joined errors, the first with an exit code decided, and a plain failure has none. After a lost race the same 3 also ended the command before it sent what it had just signed again.

**Fix.** Every command exits with 3 only if all its errors are answers of "no". A shortfall after a lost race is kept for the report, and the changes are sent.

**Test.** `TestAFailureOutranksAnAnswerOfNo`.
