# A new copy counted as long audited

**Problem.** A copy needs no reading before a release if its item's listing has not changed for 7 days. That was noted for the item, and then applied to all its holders, including one that the same task had just added.
With uploads it did not show, since an upload to an established provider counts anyway. With fetches, a target's word alone released the old copy. A test that deletes the fetched copy found it, before any release had fetches.

**Fix.** The note names the holders that were listed for the 7 days.
