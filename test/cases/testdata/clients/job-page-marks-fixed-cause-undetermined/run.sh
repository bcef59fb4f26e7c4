#!/bin/bash
# The page of a job must show the same mark for a cause as the page of its batch and the command line.
# requires: curl
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
port=${FIRST_PORT:-22100}
crashcut cluster init --coordinators 127.0.0.1:$port --output-directory credentials >/dev/null 2>&1 &&
	crashcut cluster issue ada --authority credentials/authority.json --output ada.json >/dev/null 2>&1 || finish_test 2 "SETUP: no credentials"
export CRASHCUT_CONFIG=$PWD/ada.json
crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator --address 127.0.0.1:$port 2>coordinator.log &
process_ids=$!
crashcut worker --credentials credentials/worker.json --data-directory worker --address 127.0.0.1:$((port + 1)) --slots 2 2>worker.log &
process_ids+=" $!"
mkdir broken corrected
for name in first second; do
	cat >corrected/$name.star <<E
def run(io, rank):
    file = io.create("/state")
    io.write(file, 0, b"$name")
    io.fsync(file)
    io.fsync_dir("/")
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, b"$name")
E
	grep -v 'io.fsync(file)' corrected/$name.star >broken/$name.star
done
crashcut submit --quiet broken --batch both >submit.log 2>&1
[ $? = 1 ] || finish_test 2 "SETUP: $(cat submit.log)"
crashcut submit --quiet broken/first.star --batch single >submit.log 2>&1
crashcut submit --quiet --json corrected --batch current --baseline-batch both >current.json 2>submit.log
job_id=$(head -1 current.json | grep -o '"job_id":"[^"]*' | cut -d'"' -f4)
crashcut web --host 127.0.0.1 --port $((port + 2)) >web.log 2>&1 &
process_ids+=" $!"
for _ in $(seq 200); do url=$(grep -o 'http://.*' web.log) && break; sleep 0.1; done
# The page shows the field changes of these views as badges.
get_marks() { curl -sf --noproxy '*' "${url}views/$1" | grep -o '"changes":\[[^]]*\]' | sort -u | cut -d'"' -f4; }
batch_marks=$(get_marks 'batch?developer=ada&name=current&baseline=both')
job_marks=$(get_marks "jobs/$job_id?baseline=both")
echo "batch page: $batch_marks; job page: $job_marks"
[ "$batch_marks" = fixed ] && grep -q '"fixed"' current.json || finish_test 2 "CONTROL: the batch is not fixed"
[ "$(get_marks "jobs/$job_id?baseline=single")" = fixed ] || finish_test 2 "CONTROL: the job is not fixed against a baseline of one job"
[ "$job_marks" = fixed ] && finish_test 0 "OK"
finish_test 1 "BUG: the link from the batch page leads to a job page with the mark $job_marks"
