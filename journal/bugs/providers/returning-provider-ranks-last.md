# A provider that came back got no reads for 15 hours

**Cause.** A failed epoch took a quarter off the score, and each later pass won back a quarter of the gap. Clients choose at random only among scores within 1% of each other. So after an hour's outage the provider ranked last for about 15 hours, by calculation, and lost about one more epoch's pay.

| option | against |
|---|---|
| clients rank by this epoch's rate | released clients would not, and pay would still lag |
| a failed epoch leaves the score alone | a provider that has been dead for a week would show 100% |
| **the first pass after a failure sets the score, as a newcomer's first does** | a provider can shed a poor score by failing once |

The last was chosen. Shedding a score costs a whole epoch's pay. A score that passes is above about 94%, so at hourly epochs it gains under a fifth of one (calculated). A verdict's count of passed epochs remembers the failures instead.

`explain` also told an emptied provider that one good epoch would do. It has nothing to be judged by until the archive gives it copies, and now says so.
