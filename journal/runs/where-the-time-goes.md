# Where the time of a close goes

## The question

Where do 300 auditors spend the seconds between a cutoff and its certificate, under rules 7, and how far is that from the hardware's limit?

One machine cannot say, since 300 auditors on 32 cores wait for cores. The [last run on separate machines](bulletins-on-real-machines.md) predates rules 7 and [the changes that it led to](tracing-the-close.md),
gave an auditor about 40% of a core, and did not measure what auditors waited for.

The smallest cluster that answers it puts three auditors on four cores, which takes 400. Providers need 160, since 80 overflowed before, and clients 40.
