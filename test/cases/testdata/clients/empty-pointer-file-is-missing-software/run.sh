#!/bin/bash
# A checker that follows a damaged "latest" file must give a finding, not an error about missing software. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_program CHECKER. The program does not sync the data of "latest".
check_program() {
	chmod +x "$1" && rm -rf data && mkdir -p data/step1 data/step2 && echo 1 >data/step1/state && echo 2 >data/step2/state && echo step1 >data/latest
	crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c 'echo step2 >data/next; mv data/next data/latest' >/dev/null 2>&1 || exit 2
	crashcut check --quiet job.trace 2>&1 | grep -E '^[A-Z]+ |cannot run' | cut -c 1-200
	return "${PIPESTATUS[0]}"
}
printf '#!/bin/sh\ncd "$1/disk"\ncat "./$(cat latest)/state"\n' >control.sh
printf '#!/bin/sh\ncd "$1/disk"\ncat "$(cat latest)/state"\n' >check.sh
cat >check.py <<'END'
#!/usr/bin/env python3
import os, sys
os.chdir(sys.argv[1] + "/disk")
open(open("latest").read().strip() + "/state").read()
END
check_program control.sh; [ $? = 1 ] || exit 2
status=0
for checker in check.sh check.py; do
	check_program $checker; [ $? = 1 ] || { echo "BUG: $checker gives no finding"; status=1; }
done
exit $status
