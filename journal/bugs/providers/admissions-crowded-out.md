# One provider kept all others' admissions out

**Found by** an independent test of standings and losses, by a model.

**How it showed.** A provider sent each auditor 1,024 admissions of one copy. Another's daemon was then refused, and failed for copies that it had tried to own up to.

**Cause.** An auditor's share went to whoever came first, and repeats were known only by their signatures.

**Fix.** An admission that names no new copy takes nothing. A provider is given more only while it has less than would be left for others.

**Cost.** One provider can own up to about half as many copies in an epoch: 32,768. Several that give up many copies together can still fill a share,
and on a roster of 300 one full admission leaves no room for another at that auditor.

**Test.** `TestOneProviderCannotUseUpTheRoomForAdmissions`.

## Several providers could still fill the shares

**Found by** the note above, and then shown by a test. On a roster of 300, two providers that sent every auditor their admissions took all room for the epoch.

**Cause.** The share was for a whole epoch, and was given out on arrival, when an auditor cannot know who else will come.

**Fix.** Under rules 6 an auditor has its share in every batch. It lets each provider's admissions wait, and carries first those of the providers that the whole mesh has carried least for.
The verdict keeps the bound of 65,536 copies, and divides it equally among providers.

Keeping half of each share for a few chosen providers was not built: by calculation, about 50 providers would defeat it.

**Cost.** Liars can make a verdict check ten times as many signatures on admissions: about 13,000 with 300 auditors, by calculation. Under earlier rules, an admission beyond the share is now dropped in place of being refused, and the daemon tries again.

**Tests.** `TestSeveralProvidersCannotUseUpTheRoomForAdmissions`, `TestTheCapOnAdmissionsIsDividedAmongProviders`.

## Hundreds of providers could still fill the verdict

We had called that unavoidable, and a review of the limits, by a model, did not agree: the batches bound a verdict's growth already.
Each provider is now sure of room for 128 copies, and the bound of 65,536 applies only beyond that.

**Cost.** A verdict can grow by up to ten times as many rows, by calculation. That takes thousands of providers with keys.

**What is left.** The batches of 300 auditors carry at most 3,000 full admissions an epoch. All 12 million items at three holders would take over a gigabyte to name, so any smaller input set makes some wait.
An admission of a whole store in a few bytes would help, and released daemons sign none.

**Tests.** `TestHundredsOfProvidersCannotFillAVerdictsRoomForAdmissions`, `TestKnownBugThousandsOfProvidersCanFillAnEpochsRoomForAdmissions`.
