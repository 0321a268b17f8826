# The judge refused the tables of a mesh of full size

**Found** by the laboratory's first run with 224,000 stripes. The witness took every table for invalid, and the report had four broken promises and no epoch.

**Cause.** The judge's reader bounds all numbers at 2^52. A verdict states the sum of the bytes that it pays for, and 18 million shards make 4.6 PB, just over that. The product and the protocol allow 2^62.

**Fix.** The judge reads sums of bytes up to 2^62. The report also gives the times of an epoch that the witness did not recompute, so that such a fault does not waste a run.

**Test.** `TestATableMayCountPetabytes`.
