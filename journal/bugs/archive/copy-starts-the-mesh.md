# A folder whose copy had started the mesh founded it again

**Found by** an independent test of the fixes for two roots, by a model. The archive's folder was copied to a server after `found`, and the first `submit` ran there. Three of four founders later lost their disks. A plain `submit` in the original folder gave them the founding word, and they signed the first epochs again.

**Cause.** A copy gave no founding word, but it could deliver the catalog, which is all that auditors need if they start in time. The original knew nothing of that.

**Fix.** A folder that has a copy of `founding-word` makes no first delivery and gives no word until the mesh has a verdict. It says to use the original, or to delete the file in both.

Two other fixes were rejected. With no founding word at all, every mesh that starts late would need a person's `vouch`. Asking for an answer from every founder only narrows the fault.

**Cost.** Whoever starts a mesh from a copy, as with an offline key, deletes one file first.

**Tests.** `TestACopyStartsNoMeshWhileTheOriginalMayOweTheFoundingWord`, `TestACopyFromBeforeTheFirstDeliveryWorksOnceTheMeshHasAVerdict`.
