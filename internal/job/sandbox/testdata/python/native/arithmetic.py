import csv, decimal, fractions, hashlib, io, json, math, random, re, statistics, struct, unicodedata

random.seed(7)
values = [random.gauss(0, 1) for _ in range(1000)]
print([round(f(values), 9) for f in (statistics.mean, statistics.stdev, statistics.median, math.fsum)], random.sample(range(10**6), 3), random.getrandbits(70))
print(2**100 // 7, round(2.675, 2), 0.1 + 0.2, f"{1234567.891:,.2f}", decimal.Decimal(2).sqrt(), fractions.Fraction(0.1), struct.pack("<qd", -2**40, 0.1))
print(json.dumps({"größe": [1e22, 2**63]}), list(csv.reader(io.StringIO('a,"b,c"\r\n'))), re.findall(r"\w+", "ça va"), unicodedata.normalize("NFD", "é").encode())
print(hashlib.sha256(b"a").hexdigest(), hashlib.md5(b"a").hexdigest(), sorted("bÄa", key=str.casefold))
