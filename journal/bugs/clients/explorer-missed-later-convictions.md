# The pages' earnings missed convictions and pardons

**Found** by an independent test in a browser, by a model. At an earlier epoch the explorer showed 8.65% where `rewards` gave 17.09%.
The daemon's page said "0.00 held" while 550.62 was withheld.

**Cause.** `rewards` goes by the convictions in the newest verdict. The explorer went by the last verdict of the range, unless some pay was also held.
Neither page showed withheld pay.

**Fix.** The explorer reads the provider's row in the newest verdict, counts again when a new one comes, and says so if it could not read it.
Both pages show withheld pay. The daemon's page adds up periods, so `reward.Basis` now has the withheld slices of unseen slots too.

**Cost.** The explorer fetches one more proof. Held at an epoch, it fetches a provider's statements again after each new verdict.

**Tests.** `TestThePageAgreesWithTheCommandsThatItPrints`, in Chromium, and `TestWithheldPayIsShownForAnyRange`.
