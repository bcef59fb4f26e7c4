#!/bin/sh
# Usage: run_job.sh prepare|native|trace JOB_DIRECTORY WORK_DIRECTORY [TRACE_FLAG...]
#
# prepare builds the job's programs and writes its initial files. After that, either trace records the program, or native runs it
# without crashcut, and then its checker on the final files. The job's own job.sh can replace each default below.
set -eu
mode=$1
source_directory=$2
work_directory=$3
shift 3

checker=checker.py
# declaration has the flag and the pattern that tell crashcut which torn contents the checker cannot tell apart.
declaration=
build_programs() { :; }
write_initial_files() { python3 "$source_directory/program.py" setup; }
# run_program WRAPPER... runs the program as the last arguments of WRAPPER.
run_program() { "$@" python3 "$source_directory/program.py"; }
. "$source_directory/job.sh"

mkdir -p "$work_directory/image/run"
cd "$work_directory/image/run"
case $mode in
prepare)
	(cd "$source_directory" && build_programs)
	write_initial_files
	;;
trace)
	run_program crashcut trace --stripefs run=. --checker "$source_directory/$checker" ${declaration:+"$declaration"} "$@" --
	;;
native)
	run_program env >"$work_directory/stdout"
	cd "$work_directory"
	"$source_directory/$checker" "$work_directory/image" "$work_directory/stdout"
	;;
esac
