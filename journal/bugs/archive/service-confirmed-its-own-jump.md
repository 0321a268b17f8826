# The service confirmed a jump of the clocks that it shared

**Found by** an independent test on real processes, by a model.

**How it showed.** The clocks of four auditors and of `repair --follow` stepped 30 epochs ahead, and were put right four epochs later. In epoch 8 the last final verdict was 37. Nothing was audited for 30 epochs, and a dead provider passed.

**Cause.** The auditors [doubted the jump](../auditors/small-jump-ends-epochs.md) and waited for the archive's word. The service found the verdict late by its own jumped clock, and signed that time, which auditors take as independent proof.

**Fix.** The service decides when a verdict is late, and dates the word, by the auditors' type of steady clock. That is set once a new verdict is on time by the system's clock.
Until then it follows that clock, so a machine that boots with a wrong time and is put right still ends an outage. A verdict that proves it slow sets it anew.
It runs on the machine's uptime, which counts sleep, and the file `clock` carries it across a restart.

| other option, by reasoning only | why not |
|---|---|
| Trust the clock at the start. | A machine that boots with an old time after a power cut would never end the outage. |
| Give no word after a jump. | A jump of the service's clock alone would then prolong a real outage. The old time is right for that. |

**Cost.** If all clocks, the service's too, are rightly stepped ahead together, a person must run `archive submit`. So must one if the service's machine was paused without its uptime counting that, or slept off Linux, and no verdict has come since.

**A regression in the first version,** found by an independent test of it, by a model. Any verdict could set the clock. A machine with no battery boots with the time at which it went down, which its last verdict bears out.
The service then doubted the correction, and never ended the outage. The verdict that it finds at its start now sets no clock (`TestAVerdictFromBeforeTheStartConfirmsNoClock`, which fails without that). That leaves a start with no stored clock unguarded for up to an epoch longer.
The same test found that a stored clock outlasts a right step that the stopped service missed. There was no time to try a fix (`TestKnownBugAServiceThatMissedARightStepKeepsTheOldTime`).
A later record under faults, by another model, found that an old verdict also moves a clock that is set back to a slow time. That was after the last change to the code (`TestKnownBugAServiceKeepsATimeThatWasSlowDuringAnOutage`).
Both stalls are new with this fix, and `archive submit` ends them. The fix stays, since final verdicts for future epochs cannot be undone.

**Elsewhere.** No other program gives the word unattended. Copies are given up by the epochs of verdicts, and outages are timed by the dates of bulletins.
By its wall clock the service only retires a provider that holds nothing and does not answer, and that one may return.

**What is left.** A service with no stored clock has nothing to check a jump against: its machine has rebooted, or it runs for the first time, or restarts off Linux. It then does what `archive submit` does, until it has seen a verdict on time.
To the service this looks like a start after a real outage. A word that said whether a person gave it would let running auditors refuse, but that changes a signed format, and was not tried.

**Tests.** `TestTheServiceConfirmsNoJumpOfItsOwnClock`, `TestAVerdictConfirmsAJumpThatWasRight` and `TestKnownBugAServiceThatBootsUnderASharedJumpConfirmsIt`.

**Replaced.** The service now [keeps no clock](../../decisions/restarts-and-clocks.md). Of the tests above only the first remains, and it has the cases of the others.
