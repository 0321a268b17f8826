#!/usr/bin/env python3
# The disk under one auditor's folder stops completing writes (its own loop image is frozen). O15: /readyz and requests for verdicts give 503 while the disk fails.
# CONTROL=1 makes the writes fail at once instead.
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from power_lib import *
import resource
own_disk('a0.data'); found(providers=3, items=6, epoch=8); need(2); time.sleep(1)
resource.prlimit(procs['a0'].pid, resource.RLIMIT_FSIZE, (0, -1)) if CONTROL else freeze('a0.data'); t = time.time()
for _ in range(8):
    time.sleep(10); s, ready, served = status('a0'), http('a0', 'readyz')[0], http('a0', 'v1/latest')[0]
    say('after %d s: /readyz %d, /v1/latest %d, status exits %d, final %s of %s, problems %s, %s: %s' % (time.time() - t, ready, served, am('status', aurl('a0')).returncode, s.get('final_epoch'), status('a1').get('final_epoch'), s.get('problems'), s.get('phase'), s.get('why')))
finish(ready == served == 503, 'after 80 s with no write, /readyz gives %d and /v1/latest %d, %d verdicts behind; problems: %s' % (ready, served, status('a1')['final_epoch'] - s['final_epoch'], s.get('problems')))
