# Rows of `archive export` ran once for each copy

**Found** by an independent test of the recent fixes to jobs, by a model. Without the header, as after `grep`, 4 items with 3 copies gave 12 results and no warning. No release has this.

**Cause.** [The fix for equal files](list-merges-equal-files.md) knew only inventory rows of three columns, and only the heading `provider`. An export has up to five columns, and an import also takes `holder` and `provider_name`.

**Fix.** The reader knows those rows and headings. Rows such as `ID,name` with no header may be files or providers. They run a job each, and now give a warning that names the header to add.

**Cost.** Such rows, as from `cut -d, -f1,3` with no header, ran once for each item in df57152e.

**Test.** `TestEachListedFileGetsAJobThoughItsBytesAreAnothers`.
