import sqlite3

database = sqlite3.connect("catalog.db")
database.execute("PRAGMA synchronous = " + ("OFF" if HAS_BUG else "EXTRA"))
if sys.argv[1:] == ["setup"]:
    os.mkdir("fields")
    database.execute("CREATE TABLE fields (step INTEGER PRIMARY KEY, path TEXT, mean REAL)")
    sys.exit(0)
for step in range(1, STEP_COUNT + 1):
    values = compute_field(step)
    path = f"fields/tas.{step:04d}.npy"
    numpy.save(path, values)
    sync_paths(path, "fields")
    with database:
        database.execute("INSERT INTO fields VALUES (?, ?, ?)", (step, path, float(values.mean())))
    print("saved", step, flush=True)
database.close()
