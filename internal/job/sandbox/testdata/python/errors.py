def endless():
    endless()

hoard = []
for attempt in endless, lambda: bytearray(1 << 30), lambda: [hoard.append(bytes(1 << 20)) for _ in range(1000)], lambda: __import__("numpy"), lambda: eval("1 +"):
    try:
        attempt()
    except Exception as error:
        print(repr(error), len(hoard))
hoard.clear()
open("/out/partial", "w").write("kept")
1 / 0
