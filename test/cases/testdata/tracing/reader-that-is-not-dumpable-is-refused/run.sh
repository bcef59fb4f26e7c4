#!/bin/bash
# A child that is not dumpable, and only reads an untraced file, must not prevent a trace.
# requires: cc setpriv
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
# Root can inspect any process, so root runs the program as nobody.
prefix=()
[ "$(id -u)" = 0 ] && prefix=(setpriv --reuid 65534 --regid 65534 --clear-groups)
cat >reader.c <<'END'
#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
	char buffer[9];
	prctl(PR_SET_DUMPABLE, arguments[1][0] == '1');
	return read(open("/etc/passwd", O_RDONLY), buffer, sizeof buffer) != sizeof buffer;
}
END
printf '#!/bin/sh\ntrue\n' >check.sh
cc reader.c -o reader && cp "$(command -v crashcut)" . && chmod -R a+rwX . || exit 2
# trace_program IS_DUMPABLE
trace_program() {
	"${prefix[@]}" env HOME="$PWD" TMPDIR="$PWD" sh -c "rm -rf data; mkdir data
		./crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -ec './reader $1; echo a >data/f' </dev/null"
}
trace_program 1 || exit 2
trace_program 0 || exit 1
