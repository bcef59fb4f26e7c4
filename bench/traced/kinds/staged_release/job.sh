# Correct: two background processes copy the daily files to a staging directory and sync them. The script waits for both,
# syncs that directory, and renames it.
# Bug: the copies are not synced, so the release can have empty or torn files.
checker=checker.sh
write_initial_files() {
	mkdir releases
	python3 "$source_directory/daily_files.py" NETCDF4_CLASSIC
	(cd daily && sha256sum ./*.nc) >files.sha256
}
run_program() { "$@" "$source_directory/program.sh"; }
