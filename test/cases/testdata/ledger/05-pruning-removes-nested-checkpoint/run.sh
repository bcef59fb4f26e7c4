#!/bin/bash
# Pruning and the checkpoint oracle disagree about a checkpoint inside a step. Argument: control (nothing is pruned).
directory=$(mktemp -d) && cd "$directory" || exit 2
trap 'rm -rf "$directory"' EXIT
keep=1
[ "${1:-}" = control ] && keep=2
cat >job.star <<END
def run(io, rank):
    io.checkpoint("/run/step-1.checkpoint/ocean", 1, "ocean")
    io.checkpoint("/run/step-1.checkpoint", 1, "land")
    io.checkpoint("/run", 1, "coupler", keep=$keep)
    io.checkpoint("/run", 2, "coupler", keep=$keep)
END
crashcut check --quiet job.star >report.txt && exit 0
grep -F '[checkpoint] checkpoint lost' report.txt && exit 1
exit 2
