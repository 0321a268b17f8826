# 10,000 Python jobs on real machines

## The question

Are 10,000 Python jobs of 3 s done in 10 minutes, and confirmed in 20, while some providers cheat? Does their client upload under 100 MB?

One machine cannot answer it. The two batches take about 42 core-hours, and need about 90 cores to meet those times. Only 200 such jobs had run, on eight daemons, and the figures for 10,000 were calculated from them.
Stripes and inspections had never run on separate machines either, so the inputs are in stripes and the service inspects throughout. Afterwards two machines lose power, and a sample of the inputs is read.
