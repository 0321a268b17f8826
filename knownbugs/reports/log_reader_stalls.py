#!/usr/bin/env python3
# An auditor logs into a pipe whose reader has stalled, as under Ctrl-S or a stuck log collector, and the pipe is full. Either it keeps up with the verdicts,
# or `status` exits with 3 once one is over 10 s late. CONTROL=1 keeps reading.
from reports_lib import *
import fcntl
plain = rig.spawn; r, w = os.pipe(); fcntl.fcntl(w, fcntl.F_SETPIPE_SZ, 4096)   # a small pipe fills sooner
def piped(name, *a):
    if name != 'a0': return plain(name, *a)
    procs[name] = subprocess.Popen([AM, *map(str, a)], env=ENV, stdout=subprocess.DEVNULL, stderr=w)
rig.spawn = piped
if CONTROL: threading.Thread(target=lambda: [os.read(r, 4096) for _ in iter(int, 1)], daemon=True).start()
found(providers=2, items=5, epoch=2)
if not verdict(40): unfit('no verdict')
behind = final('a1') - final('a0'); got = loud('status', aurl('a0')).returncode; ready = code(aurl('a0') + '/readyz')
finish(behind < 7 or got == 3, 'it is %d verdicts (%d s) behind; `status` exits with %d, and /readyz gives %d' % (behind, behind * rig.EPOCH, got, ready))
