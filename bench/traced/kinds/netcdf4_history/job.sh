# Correct: each record is appended to a copy, which is closed and synced before it replaces history.nc.
# Bug: the record is appended in place. HDF5 has no journal, so a crash can keep a new end of file or B-tree node without its bytes.
checker=history_checker.py
