# Correct: each record is synced before its line, and the checker reads only reported records. An append rewrites earlier bytes
# with equal values, and the record count lies within one sector.
# Bug: nc_sync only flushes the library's buffer, so a power loss after the line loses the record or the record count.
checker=history_checker.py
declaration=--append-only=history.nc
