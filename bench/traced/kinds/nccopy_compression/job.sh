# Correct: nccopy compresses each daily file into a temporary one, which is synced before it replaces the original.
# Bug: the sync follows the rename, which can persist without the data.
checker=checker.sh
write_initial_files() {
	python3 "$source_directory/daily_files.py" NETCDF3_CLASSIC
	for path in daily/*.nc; do
		nccopy -k classic "$path" "$work_directory/canonical.nc"
		sha256sum <"$work_directory/canonical.nc" >"$path.sha256"
	done
}
run_program() { "$@" "$source_directory/program.sh"; }
