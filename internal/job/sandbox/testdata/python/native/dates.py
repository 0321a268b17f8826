import datetime, email.utils, io, locale, string, struct, sysconfig, time, zoneinfo

days = [datetime.datetime(2024, 3, 5, 7, 8, 9), datetime.datetime(2021, 1, 1, 0, 0, 1), datetime.datetime(1969, 12, 31, 23, 59), datetime.datetime(805, 11, 20, 12)]
for letter in string.ascii_letters + "%+é":
    for flags in "", "-", "_", "0", "^", "#", "6", "_6", "06", "-6", "E", "O":
        if letter != "z" or not flags:
            print(flags + letter, ascii([day.strftime(f"<ü%{flags}{letter}>") for day in days]))
print(ascii(days[0].strftime("100%")), ascii(days[0].strftime("")), time.strftime("%Z %z", time.localtime(0)), len(days[0].strftime("%c" * 200)))
print(days[0].timestamp(), datetime.datetime.fromtimestamp(2**33), time.strptime("5 Mar 24 7 PM", "%d %b %y %I %p"), email.utils.formatdate(1e9))
head = b"TZif2" + bytes(15) + struct.pack(">6I", 0, 0, 0, 0, 1, 4) + struct.pack(">iBB", 3600, 0, 0) + b"CET\0"
zone = zoneinfo.ZoneInfo.from_file(io.BytesIO(head * 2 + b"\nCET-1CEST,M3.5.0,M10.5.0/3\n"))
print(datetime.datetime.fromisoformat("2024-07-01T12:00Z").astimezone(zone).strftime("%H:%M %Z %z"), sysconfig.get_config_var("VERSION"))
locale.setlocale(locale.LC_ALL, locale.setlocale(locale.LC_ALL))
try:
    print(locale.setlocale(locale.LC_ALL, "xx_YY.UTF-8"))
except locale.Error as error:
    print(error)
