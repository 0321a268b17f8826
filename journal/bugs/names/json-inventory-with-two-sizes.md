# Of two sizes in a line of JSON, the last was taken

**Problem.** An independent test of the names, by a model, noted it as a lead. Two such columns in CSV were refused.

**Cause.** A line is decoded into a map, which keeps the last value of a key.

**Fix.** A line that has the text of a used key twice is walked key by key, and refused if that key repeats. A repeat that is spelled with escapes is not seen.

**Test.** `TestALineOfJSONWithTwoSizesIsRefused`.
