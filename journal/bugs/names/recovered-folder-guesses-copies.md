# A recovered folder guessed the number of copies

**Problem.** The number was in a file in the archive's folder. After `recover` it was taken from how many holders most items had. Absent providers stay listed, so the guess came out too high, and `repair` gave every item a copy too many.

| where to keep it | |
|---|---|
| a parameter of the charter | every auditor and verifier must learn a new format, for a number that none of them uses |
| with the encrypted names | needs the key and a live provider; an archive made from inventories has no names |
| **entries in the catalog** | signed and delivered like any change, and readable without the key |

**Fix.** Package `settings` lists each setting like an item of one byte with no holder. Only 256 real items have one byte, so none can clash. The IDs sort first, so reading them costs nothing. Unfinished moves are kept there too.
The price is one more change when a setting changes, and that the catalog's raw count of items includes them. A catalog from an earlier release still has its number inferred, once.

**Side effect.** The choice of providers was seeded by the newest change, so storing the number made `place` choose otherwise than its dry run. The seed now comes from the totals of copies.
