#!/bin/bash
# A batch must not pass without a loaded workload that had a syntax error and takes run from a module.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
write_script night/common.star
printf 'load("base.star", "NAME")\ndef run(io, rank):\n    io.mkdir(NAME)\n' >night/variant.star
# submit_and_correct BATCH RUN_BINDING
submit_and_correct() {
	printf '%b\nNAME = "/a"\ndef check(io):\n    if not io.exists(NAME): fail("lost")\nSIZE = (\n' "$2" >night/base.star
	crashcut submit --quiet --batch $1 night; [ $? = 2 ] || exit 2
	sed -i '$d' night/base.star
	crashcut check --quiet night/base.star >output.log; [ $? = 1 ] || exit 2
	crashcut wait --quiet --batch $1 2>missing.log
	for name in base variant; do
		grep -q "no job for the input.*$name" missing.log && crashcut submit --quiet --batch $1 night/$name.star >output.log
	done
}
submit_and_correct control 'def run(io, rank):\n    io.mkdir("/a")'
crashcut wait --quiet --batch control >output.log; echo "control status: $?, expected 1"
submit_and_correct night 'load("common.star", "run")'
check_batch 1 0
