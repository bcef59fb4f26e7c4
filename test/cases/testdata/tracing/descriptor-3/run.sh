#!/bin/bash
# A traced program must inherit descriptor 3, as it does any other.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && printf '#!/bin/sh\n' >check.sh && chmod +x check.sh || exit 2
trace_program() {
	crashcut trace --server disk=data --checker check.sh --output job.trace -- bash -c "echo a >data/f; echo line >&$1"
}
trace_program 7 7>control.log </dev/null && [ -s control.log ] || exit 2
trace_program 3 3>user.log </dev/null
[ -s user.log ]
