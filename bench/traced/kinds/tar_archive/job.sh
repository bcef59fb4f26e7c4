# Correct: the archive is synced and renamed, and its directory is synced, before the originals are removed.
# Bug: the archive is only verified with `tar -d`, which reads the page cache. The removal can persist without it.
checker=checker.sh
write_initial_files() {
	mkdir archive
	python3 "$source_directory/daily_files.py" NETCDF4_CLASSIC
	sha256sum daily/* >files.sha256
}
run_program() { "$@" "$source_directory/program.sh"; }
