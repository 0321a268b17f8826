import os, random, secrets, tempfile, uuid

print(os.urandom(16).hex(), secrets.token_hex(), uuid.uuid4(), tempfile.mkdtemp())
print([random.gauss() for _ in range(50)], random.sample(range(10**6), 20), random.betavariate(2, 5), random.getrandbits(200))
print(sum(random.random() ** 2 + random.random() ** 2 < 1 for _ in range(5000)) / 1250)
print("seeded", random.Random(42).random())
