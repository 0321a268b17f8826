# A restarted daemon disowned its own admission

- **Found by** following two leads of an independent test, by a model: that owning up costs more under rules 6, and that a restart during an admission fails the next epoch too.
- **Showed:** neither lead repeated as it was given. Eight providers each lost a third of their copies. With no restart they had 4.6 bad reads each, against 5.0 in the last release, and none failed. In six runs with restarts, none failed in the next epoch. But a restart soon after an admission did cost more than in that release.
- **Cause:** only memory had the [admissions that the daemon had made](forgotten-daemons-admission.md). After a restart it denied them, so auditors drew those copies again.
- **Fix:** it saves them in its notes before it hands them over.
- **Cost:** one small write for each handing over.
- **Left:** a test that meets the daemon while it is down confirms nothing, so that admission counts only once it is made again.
- **Test:** `TestADaemonOwnsItsAdmissionAfterARestart`.

| two losses and a restart; single runs on a busy machine | bad reads each | failed that epoch, of 8 |
|---|---|---|
| last release | 8.3 | 1 |
| before | 12.8; 13.9; 14.3 | 3; 5; 4 |
| after | 11.4; 9.5 | 5; 1 |
