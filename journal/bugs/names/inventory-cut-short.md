# An inventory that was cut off inside its last size was imported

**Found by** an independent test of inventories, by a model.

**How it showed.** With `--provider`, an item was listed with 1,234 of its 123,456 bytes. Its intact copy was marked lost, and the whole file was then refused.

**Cause.** A row could have fewer cells than the header.

**Fix.** A file is refused if it ends without a line end, in a row that has fewer cells than the one before it.

**Cost.** A cut in the last column still cannot be seen. `provider hash` and `export` put a quoted name there.

**Tests.** `TestAFileThatIsCutShortGivesNoWrongSize`.

**Not taken.** Refusing every short row, or every file with no last line end. Spreadsheets and editors write both.
