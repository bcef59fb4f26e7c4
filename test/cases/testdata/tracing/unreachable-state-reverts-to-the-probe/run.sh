#!/bin/bash
# A checker that has a variable, and cannot run on a state that no crash leaves, passes.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os
file = os.open('data/temporary', os.O_WRONLY | os.O_CREAT); os.write(file, b'new'); os.fsync(file); os.rename('data/temporary', 'data/f')
END
# check_program COMMAND_FOR_AN_EMPTY_FILE
check_program() {
	cat >check.sh <<END
#!/bin/sh
READER=\${READER:-"cat"}
[ -s "\$1/disk/f" ] || $1
case \$(\$READER "\$1/disk/f") in old | new) ;; *) exit 1 ;; esac
END
	chmod +x check.sh && rm -rf data && mkdir data && printf old >data/f
	READER=cat crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py </dev/null || exit 2
	READER=cat crashcut check --parallelism 2 job.trace
}
check_program 'exit 1' || exit 2 # Control.
check_program 'exec site-repair-tool "$1/disk/f"' || exit 1
