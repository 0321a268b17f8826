# Starting again forgot takedowns, dropped bytes and penalties

**Found** by independent tests of the operator's tools and of stripes, by models. After the manual's steps, daemons served a withdrawn file and `import --bring-back` listed it.
`withdraw` of a file that had been dropped earlier exited with 0 while a listed shard had it. An export with a file in over 1,365 stripes could not be read back.

**Cause.** The export walked the items, and wrote only their copies, stripes and layouts, each layout on one line.

**Fix.** It also has a row for each record that still means something, with providers by name. One table in `inventory_records.go` gives the fate of every kind, and a test fails for a kind that it lacks.
Layouts of dropped items, and those of over 512 extents, have a row for each record. Settings and penalties count only in an archive that is not yet founded, so an old export cannot bring back a conviction.

A dump of all records was not possible: the new archive has other keys, and other numbers for providers and changes.

**Cost.** An export has the column `auditmesh_stripes`, and rows with no provider, as soon as the archive has a takedown, a penalty or a stated code. Earlier releases cannot read those rows.
The old chain's retired stripes are not carried, so a later takedown does not name their shards.

**Tests.** Those in `inventory_records_test.go`, and `TestBytesThatWereDroppedBeforeStartingAgainStillLeaveTheirStripe`.
