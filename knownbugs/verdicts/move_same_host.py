#!/usr/bin/env python3
# p0 is behind a web server, and moves from /old to /new on it. As the manual says, it keeps the old address until the verdict that adopts the
# change is out, and has the new one open all along. Right: it passes every epoch. CONTROL=1 moves it to another port instead.
from verdicts_lib import *
served = {}   # port -> the paths that lead to the daemon
async def front(r, w):
    w2 = None
    try:
        method, target, rest = (await r.readuntil(b'\r\n\r\n')).split(b' ', 2)
        base = next((b for b in served[w.get_extra_info('sockname')[1]] if target.startswith(b + b'/v1/')), None)
        if base is None: w.write(b'HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n'); await w.drain(); return
        r2, w2 = await asyncio.open_connection('127.0.0.1', pport('p0'))
        w2.write(b' '.join((method, target[len(base):], rest[:-2] + b'Connection: close\r\n\r\n')))
        while d := await r2.read(65536): w.write(d); await w.drain()
    except (OSError, asyncio.IncompleteReadError): pass
    finally:
        w.close()
        if w2: w2.close()
def serve(port, *bases):
    served[port] = bases; return asyncio.run_coroutine_threadsafe(asyncio.start_server(front, '127.0.0.1', port, backlog=4096), loop).result()
found(auditors=4, providers=3, items=30, copies=2)
one, two = PORT + 90, PORT + 91; old = serve(one, b'/old', b'/new'); serve(two, b'/new')
loud('archive', 'edit-provider', 'p0', '--url', 'http://127.0.0.1:%d/old' % one, must=True)
for e in (1, 2, 3):
    if row(e)['standing'] != 'passing': unfit('p0 does not pass at its first address')
new = 'http://127.0.0.1:%d/new' % (two if CONTROL else one); loud('archive', 'edit-provider', 'p0', '--url', new, must=True)
if row(4)['url'] != new: unfit('the change was not adopted')
time.sleep(1); served[one] = (b'/new',); say('the verdict is out; the old address is closed')
if CONTROL: loop.call_soon_threadsafe(old.close)
failed = sum(row(e)['standing'] != 'passing' for e in (5, 6))
finish(failed == 0, 'p0 fails %d epochs' % failed)
