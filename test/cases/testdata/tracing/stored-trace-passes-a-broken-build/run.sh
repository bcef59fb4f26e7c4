#!/bin/sh
# A stored trace, and the witness of one, must get the verdict of tracing again on the job's build. The broken build ignores the
# fsync of a process that has not written, such as `sync FILE`.
# requires: go python3
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" "$work_directory/source" && cd "$work_directory/run" || exit 2
(cd "$SOURCE_DIRECTORY" && tar -c --exclude testdata go.mod go.sum cmd internal stripefs checkpoint sdk) | tar -x -C ../source || exit 2
chmod -R u+w ../source && python3 "$case_directory/break_build.py" ../source || exit 2
(cd ../source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o ../broken ./cmd/stripefs) || exit 2
printf '#!/bin/sh\n[ ! -e "$1/run/restart" ] || [ "$(cat "$1/run/restart")" = state ]\n' >../checker.sh && chmod +x ../checker.sh
crashcut trace --stripefs run=. --checker ../checker.sh --output ../job.trace -- \
	sh -c 'echo state >restart.tmp; sync restart.tmp; mv restart.tmp restart; sync .' || exit 2
crashcut check --quiet ../job.trace || exit 2
crashcut check --quiet ../job.trace --target ../broken --witness-directory ../witnesses
[ $? -eq 1 ] || exit 1
set -- ../witnesses/*.witness
crashcut verify --quiet "$1" --target ../broken
[ $? -eq 1 ] || exit 1
crashcut verify --quiet "$1" | grep '^fixed'
