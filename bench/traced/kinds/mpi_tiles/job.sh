# Correct: each rank syncs its tile and the directory. A barrier follows, and only then rank 0 publishes the step.
# Bug: that barrier is missing, so rank 0 can publish a step whose other tiles are not yet written.
write_initial_files() { mkdir RESTART; }
run_program() { "$@" mpiexec -n "$RANK_COUNT" python3 "$source_directory/program.py"; }
