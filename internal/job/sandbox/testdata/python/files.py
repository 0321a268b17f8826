import csv, json, os, pathlib, shutil, zipfile

rows = list(csv.reader(open("/input")))
os.makedirs("/tmp/work/deep")
for name, value in rows[:20]:
    pathlib.Path("/tmp/work/deep", name).write_text(value)
with open("/tmp/work/holes", "wb+") as f:
    f.seek(100_000)
    f.write(open("/in/reference", "rb").read())
    f.truncate(100_004)
with zipfile.ZipFile("/out/work.zip", "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as archive:
    for path in pathlib.Path("/tmp/work").rglob("*"):
        archive.write(path)
        print(path, path.stat())
os.rename("/tmp/work/holes", "/out/holes")
shutil.rmtree("/tmp/work")
json.dump(dict(rows), open("/out/rows.json", "w"))
for attempt in lambda: open("/in/reference", "w"), lambda: os.symlink("/input", "/out/link"), lambda: open("/etc/passwd"), lambda: os.rmdir("/out"):
    try:
        attempt()
    except OSError as error:
        print(error)
print(os.listdir("/tmp"), os.listdir("/out"))
