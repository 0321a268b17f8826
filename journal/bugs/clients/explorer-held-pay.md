# The explorer showed held pay as nothing, and went blank at each verdict

**Found by** a model that used the page in a browser. Ten epochs added up to 3.6%, where `rewards` paid 12.3%.

**Cause.** A held share is in a section of its own, which the page never read. No later table says that it was paid: `rewards` works that out from the rows that follow.

**Options.**

| option | why not |
|---|---|
| Port the whole ledger | For an emptied or retired provider it needs every row of each table, 6 MB an epoch at full scale. |
| Put settled pay into the table | A change of the rules, and no help for old verdicts. |
| **Settle from the provider's own rows, and say "not known here" otherwise** | Chosen. `testdata/pay.json` has 60 random histories with the ledger's sums, and both sides are tested against it. |

**The blank page** had another cause. A part of the page hides its figures while they are of another epoch than its heading, and all parts did so at once when a verdict came.
Showing each part's old figures under a label of their own would have touched every page. Instead the page notes which checks it is showing, repeats them under the new root, and only then moves on. It waits 20 s at most.

**Left as it is.** Parquet exports now use the plain encoding for text, since older Spark readers lack the library's default. Their numbers stay unsigned: one report says that Athena lacks those,
which was not tried, and another type would not match the files that users already have.
