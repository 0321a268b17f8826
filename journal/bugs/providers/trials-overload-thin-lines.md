# Trials overloaded very thin lines

**Found** by the project's own simulation of [sampled trials](../../decisions/sampled-trials.md).

**How it showed.** With 99 liars raising alarms, a daemon with room for 5 reads a second failed real challenges.

**Cause.** Every daemon got the same rates: 10 reads a second for a sample, and 100 for a confirmed alarm.

**Fix.** A setting in the catalog states a lower rate for one provider, from 3 reads a second. Auditors' turns, and the pause that each leaves between its reads, then keep to it in every trial.
A daemon finds out by itself that its line is thin, with the [handshakes that it times](unseen-line.md), and asks the archive. It takes the request back once the line has carried more.
Slowing all trials was rejected: a review found that a suspension under wrong clocks then took 72 s, against a limit of 45.

On real processes, a daemon on 150 kbit/s that got 15 reads a second for 8 s asked for the rate and was granted it. It took the request back after downloads on a faster line.
The last release's reception refuses that request, and its service never answers it. So it always stays behind a daemon's other requests, which were granted in both cases.

**Cost.** A dead provider that has stated 3 stays listed for up to about two minutes with 300 auditors (calculated). Any provider may ask for that, and verdicts are not affected.
A daemon may take its line for thin if others in the home fill it during a trial, before any download has shown better.

**Left.** The first trial or download is what shows a line to be thin, and the rate is in force two or three epochs later. Several liars can fail the provider until then.
A provider without an invitation needs a person at the archive.

**Tests.** `TestManyLiarsCannotOverloadAVeryThinProviderThatStatesARate`, `TestTrialsKeepToAStatedRate`, `TestTrafficShowsWhetherALineIsThin` and `TestAProviderOrTheArchiveStatesARateOfTrials`.
Open: `TestKnownBugManyLiarsOverloadAVeryThinProviderUntilItsRateIsInForce`.
