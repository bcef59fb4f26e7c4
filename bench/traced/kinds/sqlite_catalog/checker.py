import sqlite3

run_directory = Path(sys.argv[1], "run")
try:
    database = sqlite3.connect(run_directory / "catalog.db")
    if database.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
        exit_with_message(5, "catalog.db is inconsistent")
    rows = database.execute("SELECT step, path FROM fields ORDER BY step").fetchall()
except sqlite3.DatabaseError as error:
    exit_with_message(2, f"cannot read catalog.db: {type(error).__name__}")
if len(rows) < read_saved_count():
    exit_with_message(3, f"catalog.db has only {len(rows)} fields")
for step, path in rows[-2:]:
    verify_field(numpy.load(run_directory / path), step)
