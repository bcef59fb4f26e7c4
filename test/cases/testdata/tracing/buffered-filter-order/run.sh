#!/bin/bash
# STDOUT_FILE must be a prefix of the output of one writer, also behind a filter that prints blocks of 4,096 bytes.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
seq 3000 | head -c "$(wc -c <"$2")" | cmp - "$2"
END
chmod +x check.sh
check_job() {
	rm -rf data && mkdir data && touch data/file || exit 2
	crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		bash -c "{ echo x >data/file; sync data/file; seq $1; } | $2" >/dev/null || exit 2
	crashcut check --quiet job.trace
}
for pipeline in '{ sleep 0.3; sed s/q/r/; } | { sleep 0.8; cat; }' 'sed s/q/r/ | tee log' 'grep -v DEBUG | tee log'; do
	check_job 500 "$pipeline" || exit 2 # Control: less than one block.
	check_job 3000 "$pipeline"
	case $? in 0) ;; 1) echo "BUG: $pipeline"; exit 1 ;; *) exit 2 ;; esac
done
