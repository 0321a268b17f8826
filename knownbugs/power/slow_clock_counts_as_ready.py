#!/usr/bin/env python3
# Of 7 auditors one is down, and one has a clock that is an hour slow. A sound one is removed. The change must be refused or wait, and verdicts go on.
# CONTROL=1 kills the second instead. Only that process's clock is changed (x86-64).
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from power_lib import *
own_disk('a0.data'); found(auditors=7, providers=2, items=4, epoch=8); need(1); kill('a1')
kill('a0') if CONTROL else set_clock(procs['a0'].pid, -3600)
need(now() + 2); say('verdicts go on; `status` of a0 exits', am('status', aurl('a0')).returncode)
loud('archive', 'remove', 'auditor', 'a6', timeout=10); goal = now() + 3; ok = verdict(goal, 30); s = status('a2')
say('a2:', s.get('phase'), '|', s.get('why'), '|', s.get('problems'))
finish(ok, 'the last verdict is %d in epoch %d, with a roster of %d' % (s['final_epoch'], now(), s['auditors']))
