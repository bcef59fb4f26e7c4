#!/bin/bash
# A batch must not pass after a submit of over 50,000 inputs was rejected.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
write_script night/a.star
require_status 0 submit night
printf 'def check(io):\n    if not io.exists("/a"): fail("lost")\n' >>night/a.star
crashcut check --quiet night >output.log; [ $? = 1 ] || exit 2
crashcut submit --quiet --detach --seeds 2 --batch control night >output.log || exit 2
crashcut wait --quiet --batch control >output.log; [ $? = 1 ] || exit 2
for name in b c d e f; do write_script night/$name.star; done
crashcut submit --quiet --detach --seeds 8334 --batch night night >output.log
[ $? = 2 ] || exit 2
! crashcut wait --quiet --batch night
