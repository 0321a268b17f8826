# An honest holder's limit on downloads shielded a cheat from every re-run

**Found by** an independent test of jobs, by a model.

**How it showed.** The cheat served a 12 MiB input at full speed, and the other holder had `--download-rate 100KB`. Every re-run ran out of time, and five wrong results were paid.

**Cause.** A re-run read from the other holders first, and left one only on an error.

**Fix.** It reads as `get` does: from the other holders side by side, with the job's own provider racing any that keeps it waiting. If all are too slow, the job is [held](cheat-withholds-input.md).

**Cost.** A re-run buffers as much as a download does.

**Later.** Holders that could not feed more than `f` re-runs at once still got a cheat held and not barred. Auditors found the result wrong one by one, but each claim made all of them fetch the input together again. Now an auditor remembers a wrong result whose input was hard to get, and votes from that. Its recheck of a slow input waits for its own random time.

**Tests.** `TestASlowHolderKeepsAnInputFromARerunOnlyIfAllAreSlow` and `TestACheatWhoseLineFeedsOneRerunAtATimeIsBarred`.
