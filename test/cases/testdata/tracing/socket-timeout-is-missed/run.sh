#!/bin/bash
# Exits with 0 if both variants of program.c are FAILED, 1 if only the control variant is, and 2 if the set-up fails.
# requires: cc
case_directory=$(cd "$(dirname "$0")" && pwd)
temporary_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$temporary_directory"' EXIT
cd "$temporary_directory" && mkdir data && cc -o program "$case_directory/program.c" || exit 2
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1/disk/file")" = new ]
END
chmod +x check.sh

check_variant() {
	printf old >data/file
	crashcut trace --server disk=data --checker check.sh --output "$1.trace" -- ./program "$1" >/dev/null || exit 2
	crashcut check -q "$1.trace" | head -n 1
	return "${PIPESTATUS[0]}"
}

check_variant poll
[ $? = 1 ] || exit 2
check_variant recv
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
