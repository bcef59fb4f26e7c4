# Correct: one shared file has a header and two slots. The ranks fill the slot that the header does not name, and sync it. After a
# barrier, rank 0 writes and syncs the header, and a second barrier keeps the others out of the previous slot until then.
# Bug: the ranks only wait at the barrier, so the header can persist without their values.
checker=checker
build_programs() {
	mpicc -g -O1 -o model model.c
	gcc -g -O1 -o checker checker.c
}
write_initial_files() { head -c $((4096 + 8 * ROW_COUNT * COLUMN_COUNT)) /dev/zero >ocean.restart; }
run_program() { "$@" mpiexec -n "$RANK_COUNT" "$source_directory/model"; }
