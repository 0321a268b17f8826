# Job pay that was held, and then freed, was lost or shrank

**Found by** an independent check of a recorded load, by a model.

**How it showed.** An honest provider had 28 jobs held, and auditors found them right. It was emptied, or down for a fifth of the next epoch, and got nothing for them. When it did pass, five epochs of jobs got 20% of one epoch's reward, and as many jobs of another provider 100%.

**Cause.** A hold kept a count of jobs, and added it to those of one later verdict. That verdict's standing then decided for all of them, and they shared that one epoch's part. Meanwhile others had divided theirs.

**Fix.** Held jobs take their share in the epoch that counts them, by that epoch's standing and score. The share is unallocated, and listed in the new section `job pay`. `rewards` pays it once a verdict no longer lists the provider, unless one has forfeited it. A share from an unverified epoch needs both that and a verified pass.
Keeping the count until the next pass was rejected. It mends only the first case, and never for a provider that retires.

**Cost.** What a cheat forfeits stays unallocated, where other providers used to divide it. A `rewards` program that does not know the section never pays these shares.

**Tests.** `TestJobsThatWereHeldAndAreRightEarnWhatOthersDid` and `TestHeldJobPayNeedsItsOwnEpochsPassAndAHoldThatEndsWell`.
