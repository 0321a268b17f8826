#!/usr/bin/env python3
# A daemon's hard limit on open files is 1,024. 400 slow readers download from it, far fewer than its --max-connections of 2,048. Downloads must yield
# to challenges, so it must pass, and lose no copy. CONTROL=1 raises the limit to 8,192.
from reports_lib import *
os.makedirs('film'); open('film/f', 'wb').write(os.urandom(32 << 20))
small = rig.files; rig.files = lambda folder, count: (small(folder, count), os.rename('film/f', folder + '/film'))
found(providers=2, items=10, epoch=10); LIMIT = 8192 if CONTROL else 1024
item = next(json.loads(l)['id'] for l in sh(AM, 'archive', 'files', '--json').splitlines() if '/data/film' in l)
sh('prlimit', '--pid', procs['p0'].pid, '--nofile=%d:%d' % (LIMIT, LIMIT))
def connect():
    s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096); s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400); s.connect(('127.0.0.1', pport('p0')))
    s.sendall(b'GET /v1/slices/%s?offset=0&length=%d HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n' % (item.encode(), 4 << 20)); s.setblocking(False); return s
until(start(1)); readers = [connect() for _ in range(400)]
while time.time() < start(4):
    for i, s in enumerate(readers):
        try: ended = not s.recv(4096)
        except BlockingIOError: ended = False
        except OSError: ended = True
        if ended: s.close(); readers[i] = connect()
    time.sleep(.5)
for s in readers: s.close()
marked = len(lost('p0', 3)); got = [row('p0', e)['standing'] for e in (1, 2, 3)]; say(log('p0', 'WARN')[:1])
finish(got == ['passing'] * 3 and not marked, 'standings %s; %d copies marked lost' % (got, marked))
