import datetime, os, time

for clock in time.time_ns, time.monotonic_ns, time.perf_counter, time.process_time, os.times, datetime.datetime.now:
    try:
        print(clock())
    except (OSError, RuntimeError) as error:
        print(error)
turns, end = 0, time.monotonic() + 0.002
while time.monotonic() < end:
    turns += 1
try:
    time.sleep(3600)
except OSError as error:
    print(error)
print(turns, time.time(), time.strftime("%c %Z"), datetime.date.today())
