import cmath, decimal, fractions, math, statistics, struct, sys

inf, nan = math.inf, math.nan
payload = struct.unpack("<d", bytes.fromhex("efbeadde0000f4ff"))[0]  # a signalling NaN
edges = [0.0, -0.0, 5e-324, 2.2250738585072014e-308, 0.1, 0.5, -1.5, 2.5, 1e22, 2.0**63, 1.7976931348623157e308, inf, -inf, nan, payload]

def show(f, *args):
    try:
        result = f(*args)
        print(struct.pack(">d", result).hex() if isinstance(result, float) else result, end=" ")
    except (ArithmeticError, ValueError) as error:
        print(type(error).__name__, end=" ")

for x in edges:
    for name in "sqrt exp log log1p sin cos tan asinh erf gamma lgamma cbrt floor frexp".split():
        show(getattr(math, name), x)
    for f in round, int, repr, cmath.sqrt, cmath.exp, lambda x: struct.pack("<fe", x, x):
        show(f, x)
    for y in edges:
        for f in float.__add__, float.__sub__, float.__mul__, float.__truediv__, float.__mod__, pow, min, math.atan2, math.hypot, math.copysign:
            show(f, x, y)
    print()
values = [float(line.split(",")[1]) for line in sys.stdin]
print(statistics.stdev(values), statistics.quantiles(values), math.fsum(values), sum(values))
print(decimal.Decimal(2).sqrt(), fractions.Fraction(0.1), 3**400 % 1000003, 10**40 / 7)
print(0.1 + 0.2, struct.pack(">d", inf - inf).hex())
