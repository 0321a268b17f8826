#!/usr/bin/env python3
# `hash --copy` fills a public bucket. One copy is then damaged, keeping its size, and `hash --copy` is run again, also with no progress file.
# The original is intact, so the copy must be mended, or the run must fail. CONTROL=1 damages it by cutting off a byte.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
seaweed(); url = 'http://127.0.0.1:%d/items' % S3; data = os.urandom(300000); ask(S3, 'PUT', '/items/films/a', data)
run = lambda: loud('provider', 'hash', 'films/', '--bucket', url, '--region', 'us-east-1', '--name', 'p0', '--copy')
if run().returncode: broken('hash')
i = open('inventory.csv').read().splitlines()[1][:64]; path = '/items/v1/items/%s/%s' % (i[:2], i)
ask(S3, 'PUT', path, data[:-1] if CONTROL else data[:1000] + bytes(100) + data[1100:])
a = run(); os.remove('inventory.csv.progress'); b = run(); right = ask(S3, 'GET', path)[1] == data
finish(right or a.returncode != 0, 'hash --copy exits %d and %d; the served copy is %s' % (a.returncode, b.returncode, 'right' if right else 'still damaged'))
