# Correct: the ranks write one HDF5 file through MPI-IO and close it. Each then syncs it, and after a barrier rank 0 renames it.
# Bug: no rank syncs the file after closing it, so the rename can persist without the last writes.
write_initial_files() { :; }
run_program() { "$@" mpiexec -n "$RANK_COUNT" python3 "$source_directory/program.py"; }
