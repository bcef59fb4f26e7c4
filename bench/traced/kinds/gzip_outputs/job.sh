# Correct: `gzip --synchronous` syncs each compressed file and its directory before it removes the original.
# Bug: plain gzip syncs nothing, so the removal can persist without the compressed file.
checker=checker.sh
write_initial_files() {
	for step in $(seq "$STEP_COUNT"); do
		awk -v seed=$((SEED + step)) -v count=$((ROW_COUNT * COLUMN_COUNT / 4)) \
			'BEGIN { srand(seed); while (count--) printf "%08d,%.2f\n", count, 250 + 50 * rand() }' >"stations.$step.csv"
		sha256sum <"stations.$step.csv" >"stations.$step.sha256"
	done
}
run_program() { "$@" "$source_directory/program.sh"; }
