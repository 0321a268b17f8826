# Inventories were imported with rows missing, or with wrong hashes or sizes

**Found** by an independent test of the archive's commands, by a model. Each of these exited 0:

| file | cause | now |
|---|---|---|
| A title opens a quote, and a later cell ends in one. The rows between were lost. | The layout was found line by line, and the title was then read as a record. | Quotes above the rows are blanked. A quoted cell that takes in a row is refused. |
| SHA-256 is named under `fixity_type` or `hash format`, in a JSON object, as `ChecksumSHA256`, or with a non-breaking hyphen. | Too few headings and spellings were known. | It is refused. |
| A `unit` column or a title says that sizes are in MB or KiB. | Nothing looked. | It is refused. |
| `1,024` without quotes stands before an optional column, and was read as 1. | Only rows wider than the header were noticed. | It is refused, unless another row shows that the next column holds numbers. |

**Cost.** A file with commas whose sizes are all below 1,000, each before a number of three digits, needs its sizes in quotes.

**Tests.** `TestAStrayQuoteSwallowsNoRow`, `TestHashesOfAnotherAlgorithmAreRefused`, `TestSizesInAnotherUnitAreRefused`, `TestASizeThatItsCommaSplitIsRefused`.
