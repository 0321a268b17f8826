# True claims went last, and a first loss's votes lost their room

**Found by** a run of `meshlab attacks` with the seed 722692967, and by the first-loss simulation, which failed with 4% of its seeds. We logged every read of the late copies, and each auditor's agenda. All figures are simulated.

We had guessed that the two were one fault. They were not, and tracing them showed a third.

| how it showed | cause | fix | before | after |
|---|---|---|---|---|
| With 300 auditors, a copy was marked two verdicts late. | Its honest accuser had also made claims at providers that refused it everything. Those were refuted, so all its claims went last. | After bad data an auditor asks for two other copies at once. If they fail too, the claim waits for the follow-up. A voter also claims a loss that it confirmed for an accuser that goes last. | 5 copies in 3 seeds | none in 4 |
| With 31 auditors, a first loss that was hit in the eighth slot was a verdict late. | Its control was a lost copy too. Or a doubted claim's recheck, or a second look at another copy, took the voters' last four reads. | A hasty control is the copy that was last served. Those other exams give way in the last two slots. | 10 of 240 seeds | 2 of 240 |
| With 61 auditors, a lost disk that liars shielded was not suspect in time. | Screening went before all else, so every true claim got some votes, and few got enough. | Claims that most of their screeners confirm go first. | 4 of 8 seeds | none of 16 |

**What failed.**

- Having voters make the claim put the first seed right, and left 4 copies late in the next two. A swamped provider takes no new claims.
- Giving way, by itself, made 35 first losses late in place of 10. The abandoned test's failures counted as chance, so the votes needed more reads. They are now forgotten.
- A random witness left 8. An old one is as likely to be lost as any copy.

**Cost.** One or two more reads after a provider's first bad data, within the same cap. An auditor keeps its last slot's results, two bytes a run.

**What is left.** A copy can go in the same slot as the one that was last served. The accuser's three reads then all fail, as at the start of an outage, and its claim comes a slot too late for votes of three reads. So it does if another lost copy has just failed the accuser, which then needs more evidence.

**Tests.** `TestAnAuditorThatIsShutOutClaimsNoLoss`, `TestAnAuditorClaimsOnceALossThatItConfirmedForAnAccuserThatGoesLast`, `TestAHastyControlIsTheCopyThatWasLastServed`,
`TestOtherExamsGiveWayToTheVotesOnAFirstLoss`, `TestLiarsCannotShieldALostDiskByFillingItsRechecks`.
