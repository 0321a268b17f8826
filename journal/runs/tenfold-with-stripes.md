# An auditor with 300 million records

## The question

Does an auditor of ten times the design's size, with stripes, fit one core and 1.5 GB? That is 120 million items and 180 million shards. The largest catalog [so far](tenfold.md) had 120 million records.

The catalog needs about 30 GB of disk, and making it up 20 GB of memory more. Our own machine has neither to spare, nor a quiet core. One borrowed machine with 16 cores and 64 GB answers it.
