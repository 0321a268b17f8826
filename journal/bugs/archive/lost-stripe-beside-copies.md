# A lost stripe beside whole copies was never replaced

**Found** by an independent test of stripes, by a model. The item also stayed at one copy of three, and was called sound.

**Cause.** The search for lost stripes passed over items with holders. A coded item wanted as many copies as it listed, so each release lowered its number.

**Fix.** Such items get a new stripe from their copies. A coded item that has any copy wants the archive's number.

**Cost.** One false holder of a coded item makes repair add copies, until the next release of converted copies.

**Test.** `TestALostStripeBesideCopiesIsReplacedAndTheCopiesAreKeptUp`.
