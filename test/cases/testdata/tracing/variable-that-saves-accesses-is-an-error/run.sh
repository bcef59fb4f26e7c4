#!/bin/bash
# A checker passes with a variable that makes it read fewer files, as GIT_OPTIONAL_LOCKS=0 does for git status.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
[ "$OPTIONAL_INDEX" = 0 ] || cat "$1/disk/index"
grep -Eq 'old|new' "$1/disk/f"
END
chmod +x check.sh && mkdir data && echo old >data/f && echo f >data/index
OPTIONAL_INDEX=0 crashcut trace --server disk=data --checker check.sh --output job.trace -- \
	sh -c 'echo new >data/temporary; sync data/temporary; mv data/temporary data/f' </dev/null || exit 2
OPTIONAL_INDEX=0 crashcut check --parallelism 2 job.trace || exit 1
