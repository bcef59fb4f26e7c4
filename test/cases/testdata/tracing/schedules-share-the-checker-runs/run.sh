#!/bin/sh
# Two tasks write and sync a tile per step, and the parent then publishes the step. The checker can see only 5 different inputs,
# so all tested schedules together need at most 200 replays, although each has about 40 images.
# requires: python3
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" && cd "$work_directory/run" || exit 2
mkdir tiles
cat >../checker.sh <<'END'
#!/bin/sh
[ -e "$1/run/pointer" ] || exit 0
read -r step <"$1/run/pointer"
for rank in 0 1; do
	read -r value <"$1/run/tiles/$step.$rank" && [ "$value" = "$step" ] || exit 4
done
END
chmod +x ../checker.sh
crashcut trace --stripefs run=. --checker ../checker.sh --output ../job.trace -- sh -c '
	for step in 1 2 3 4; do
		for rank in 0 1; do (echo $step >tiles/$step.$rank; sync tiles/$step.$rank tiles) & done
		wait
		echo $step >pointer.tmp; sync pointer.tmp; mv pointer.tmp pointer; sync .
	done' || exit 2
crashcut check --quiet --json ../job.trace >../report.json || exit 2
python3 - ../report.json <<'END'
import json
import sys

report = json.load(open(sys.argv[1]))
execution_count = next(item["count"] for item in report["coverage"] if item["kind"] == "executions")
replay_count = report["statistics"]["replay_count"]
print(f"{replay_count} replays for {execution_count} executions")
sys.exit(replay_count > 200)
END
