# Correct: the temporary file is closed and synced before the rename, and the directory before the line.
# Bug: FLUSH only empties the unit's buffer, so the rename can persist without the data.
checker=checker
build_programs() { for name in model checker; do gfortran -g -O1 -J "$work_directory" -o $name $name.F90; done; }
write_initial_files() { :; }
run_program() { "$@" "$source_directory/model"; }
