# Two kinds of ordinary file were refused as packed

**Found** by an independent test of the fixes to takedowns and private folders, by a model. `import` refused `survey.zip.20240131` and a text that begins with `hsqs`. df57152e took both.

**Cause.** Any number of three or more digits counted as a volume's, and SquashFS was known by four letters alone.

**Fix.** A volume's number is below 2000, and a SquashFS image needs a version of at most 4 in its header.

**Cost.** Volumes from the 2,000th on are no longer refused. The earlier volumes of their archive are.

**Test.** `TestOrdinaryFilesAreNotTakenForPackedOnes`.
