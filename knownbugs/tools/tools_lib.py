# Loads the rig of the archive's cases.
import sys
sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../archive')
from archive_lib import *
import archive_lib, rig
def metrics(port):
    text = urllib.request.urlopen('http://127.0.0.1:%d/metrics' % port, timeout=5).read().decode()
    return {l.rsplit(' ', 1)[0]: float(l.rsplit(' ', 1)[1]) for l in text.splitlines() if l.startswith('auditmesh')}
def term(n): procs[n].terminate(); procs[n].wait()
def line(rate, *matches):   # one shared line, by the kernel's shaper on this namespace's loopback, with a queue of about 0.2 s
    run = lambda c: subprocess.run(c, shell=True).returncode and setup_failed(c)
    run('ip link set lo mtu 1500; ip link set lo gso_max_size 1500 gso_max_segs 1; tc qdisc add dev lo root handle 1: htb')
    run('tc class add dev lo parent 1: classid 1:1 htb rate %dkbit quantum 1500 && tc qdisc add dev lo parent 1:1 pfifo limit %d' % (rate, max(rate // 60, 30)))
    for m in matches: run('tc filter add dev lo parent 1: protocol ip u32 %s flowid 1:1' % m)
