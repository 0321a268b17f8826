# A public folder that is mounted inside a private one was left out

**Found** by an independent test of the fixes to takedowns and private folders, by a model. df57152e imported it. The message said, wrongly, that it had been imported with `--private`.

**Cause.** The guard follows a bind mount both ways, since the mount's source may be where the private data lies.

**Fix.** The source stays public if the names have a listed file of it in the clear, and no private import has had the mount. A private import now marks each mount in its folder.

Sparing every folder that the names have in the clear was rejected. It would publish the new files of one that was imported by a slip, then mounted there and imported as private.
Reference data that stays mounted during a private import leaves exactly the same traces as that slip, so no rule can tell them apart. Both count as private, since their files have been imported so. The message names the mount and the ways out.

An independent test of this fix, by a model, found a leak. `df57152e` marked no mounts, so one that its private import had read counted as new, and stayed public. Now a private import also notes that it has marked the mounts. Without that note, none counts as new.

**Cost.** A look into the names for each such mount.

**Tests.** `TestAFolderThatIsMountedInAPrivateOneStaysPublicUntilAPrivateImportHasIt`, with a made-up list of mounts. A real mount was run by hand.
