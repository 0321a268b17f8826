# A held job that is too slow for auditors is never freed

**Superseded by [job-inputs.md](../../decisions/job-inputs.md).** It is fixed: with the input on disk first, a cheat can no longer use up a job's time.

**Open. Found by** a model, from the code, and shown in a simulation.

**How it shows.** A job's input is out of reach for a while, so the job is held. The input comes back, but auditors cannot finish the job within three times `job_ms`. The hold runs out, and all of the provider's held job pay is forfeited. Without the hold, that job would have been paid unjudged.

**Cause.** Only a re-run that ends can free a hold.

**Considered, and not built.** Freeing a job whose input is served and whose re-run times out. A cheat can send the input just fast enough not to be called slow, and so use up the time of a job that auditors could have finished. Loaded auditors would free wrong results too.

**Test.** `TestKnownBugAHeldJobThatIsTooSlowForAuditorsIsNeverFreed`.
