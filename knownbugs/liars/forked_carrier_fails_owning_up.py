#!/usr/bin/env python3
# p0 loses 14% of its copies as an epoch begins. The first auditor to carry its admission forks, in that one epoch. (The rig hands that auditor the admission, as cases/faulty does.)
# p0's unchanged daemon owns up in that epoch and the next. L3, L4: p0 passes. CONTROL=1: the carrier does not fork.
import os, sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../faulty')
from faulty_lib import *
found_with_faulty(providers=2, items=100, copies=2, epoch=20, params=['min_runs=200']); gone = sorted(stored('p0'))[:14]
if row(1)['standing'] != 'passing': unfit('p0 does not pass at first')
lie(Fork=not CONTROL, Key='p0.key', Admit=dict(Provider=0, Items=gone)); until(start(3) - .2)
for item in gone: os.remove(path('p0', item))
until(start(3) + 1); stop_lying()
seen = [(r['standing'], r['bad_data'], r['lost'], r['share']) for r in map(row, (3, 4))]
if not CONTROL and seen[0][2] == 14: unfit('the first verdict has the losses')
finish(all(s[0] == 'passing' for s in seen), '(standing, failed challenges, lost, share) in the epoch of the fork and the next: %s' % seen)
