#!/bin/bash
# A checker that rejects the uncrashed files with another version of its reader gives an error, and no execution has a finding.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data new old
printf '#!/bin/sh\n[ "$(cat "$2")" = state ]\n' >new/read_restart
printf '#!/bin/sh\necho "unknown option $1"; exit 1\n' >old/read_restart
printf '#!/bin/sh\n[ ! -e "$1/run/restart" ] || read_restart --strict "$1/run/restart"\n' >check.sh
chmod +x new/read_restart old/read_restart check.sh
crashcut trace --stripefs run=data --checker check.sh --output job.trace -- \
	sh -c 'cd data; mkdir log & echo state >temporary; sync temporary; mv temporary restart; wait; : >log/done; sync .' </dev/null || exit 2
PATH=$PWD/new:$PATH crashcut check job.trace || exit 2
PATH=$PWD/old:$PATH crashcut check job.trace >output
[ $? = 5 ] && grep 'without a crash.*unknown option --strict' output && ! grep -F '[application]' output
