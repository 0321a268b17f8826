# Restarts prolonged lost state

**Found by** a reading of the code, and then an independent test of agreement and recovery, both by a model.

**How it showed.** An auditor lost its disk once, and restarted cleanly in each later epoch. Five epochs on it restarted while another of the four was down. It still needed answers from three others, and verdicts stopped.

**Cause.** A start that found the note of lost state for one open epoch wrote it for both.

**Fix.** A note covers its own epoch. Recovery adds a record that the notes are complete, and only a start that lacks it notes further epochs.
Keeping each note to its epoch was not enough by itself: a crash between a verdict and the next notes would leave epochs unmarked that the auditor may have voted in. The earlier code had that gap too, if the verdict passed both noted epochs.

**Cost.** One new kind of record. An earlier release takes it for damage, so a downgrade within two epochs of a loss prolongs it.

**Tests.** `TestRestartsDoNotProlongLostState`, `TestLostStateOutlastsARestartWhileItsEpochsAreOpen` and `TestALossOutlastsACrashBetweenAVerdictAndItsNotes`.
