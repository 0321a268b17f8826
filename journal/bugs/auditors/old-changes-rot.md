# Damage to old changes was never mended

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Each auditor had a different old change damaged. None noticed, and then nobody could verify or join.

**Cause.** The scrub read only kept verdicts, and only once after a start.

**Fix.** It also reads every change and handover, and repeats weekly. The mender replaces a change by a copy that matches the root in the next one's header, and checks charters in each pass.

The scrub first walked back along the handovers, and so stopped at the first damaged one. An independent test of the fix, by a model, damaged two. It now goes by their folders.

**Cost.** All changes are read once after each start and weekly, in a tenth of the time.

**Tests.** `TestWhatIsKeptForGoodIsMended` and `TestTheScrubFindsADamagedHandoverBehindAnother` in `internal/auditor`; `TestADamagedChangeIsFoundAndReplacedOnlyByAGoodCopy` in `internal/format/catalog`.
