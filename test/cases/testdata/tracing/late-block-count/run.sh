#!/bin/bash
# The case large-block-count, with a checker that holds more block counts than the processor has watchpoints.
# requires: cc
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && truncate -s 80K data/file
cc -x c -o checker - <<'END' || exit 2
#include <sys/stat.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
	static struct stat statuses[5];
	chdir(arguments[1]);
	for (int index = 0; index < 5; index++) stat("disk/file", &statuses[index]);
	return statuses[0].st_blocks == 16;
}
END
tr '\0' x <data/file >next
crashcut trace --server disk=data --checker checker --output job.trace -- dd if=next of=data/file bs=80K conv=notrunc || exit 2
crashcut check --quiet job.trace
[ $? = 1 ]
