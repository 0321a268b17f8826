# One provider kept all others' admissions out

**Found by** an independent test of standings and losses, by a model.

**How it showed.** A provider sent each auditor 1,024 admissions of one copy. Another's daemon was then refused, and failed for copies that it had tried to own up to.

**Cause.** An auditor's share went to whoever came first, and repeats were known only by their signatures.

**Fix.** An admission that names no new copy takes nothing. A provider is given more only while it has less than would be left for others.

**Cost.** One provider can own up to about half as many copies in an epoch: 32,768. Several that give up many copies together can still fill a share,
and on a roster of 300 one full admission leaves no room for another at that auditor.

**Test.** `TestOneProviderCannotUseUpTheRoomForAdmissions`.
