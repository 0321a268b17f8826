import collections, gzip, hashlib, pickle, re, sys, zlib

text = sys.stdin.read()
words = set(re.findall(r"\w+", text))
print(hash("text"), hash(b"bytes"), hash(("é", 1.5)), hash(None), hash(float("nan")), id(object()))
print(list(words), list({object() for _ in range(20)}), collections.Counter(text).most_common(5))
for name in "md5", "sha1", "sha256", "sha512", "sha3_256", "blake2b":
    print(hashlib.new(name, pickle.dumps(words)).hexdigest())
print(zlib.crc32(gzip.compress(text.encode())), hashlib.sha256(b"abc").hexdigest())
