# The explorer's pay and counts differed from the commands'

- **Found by** an independent test in a browser, by a model, and by reading the code.
- **How it showed:** at an old epoch, pay that had been settled was shown as held. The `rewards` command beside it named another provider, if one had that number for its name. The count of good copies left out items with no finished copy, which are most at risk.
- **Cause:** the page read no verdict after the one shown, and printed a bare number, for which a name wins. It took every entry with no finished copy for one of the archive's settings.
- **Fix:** held pay is settled by the statements up to the newest verdict. The command says `id:`. Settings, notes and pointers are known by their IDs and sizes, as in `repair status`.
- **Cost:** about 1 kB for each later epoch, only if pay was held.
- **Test:** `TestThePageDoesNotMislead`, `TestThePageAddsUpAsTheCommandsDo`.
