# A late record of a removed client looks like a backdated one

Let `k` auditors, at most `f`, be missing from the input sets until after a client's removal, and then carry a record that was due before it.

| | the record | those auditors | it must |
|---|---|---|---|
| world A | was accepted in time, and any other auditor that took it lies | were cut off from their peers | be paid |
| world B | was signed after the removal | lie | not be paid |

Nobody else has seen the record in either world, and the liars can sign whatever the honest ones could, receipts and times included. So no format and no rule tells them apart.
Whatever number of carriers a verdict asks for, that many liars can backdate, and a record with one honest auditor fewer is lost.

[We ask](../bugs/jobs/late-record-of-removed-client.md) for `f + 1` up to a roster of nine. Nothing is then backdated. But on a roster of seven to nine that is all three of a record's auditors, so a late record is lost if one of them stays off.
On larger rosters a record's three auditors can all be liars, and we ask for two. A record is lost there if none of the three gets it into a verdict before the removal, and only one ever carries it afterwards.

Only a hand-over to `2f + 1` auditors would end both cases: 199 copies of each record in place of three, with 300. Released clients hand it to three, and their records must be paid.

[Rules 7](../decisions/providers-repeat-records.md#removed-clients) choose by time and not by number: one auditor is enough for two epochs, and none after that. A record that nobody carries by then is lost.

**Tests.** `TestNobodyGetsARemovedClientsRecordCountedAfterTwoVerdicts` and `TestKnownBugARemovedClientsRecordIsLostIfNobodyCarriesItForThreeEpochs`.
