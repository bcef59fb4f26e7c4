#!/bin/bash
# A docstring must not revoke an accepted risk.
# requires: awk
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def setup(io):
    file = io.create("/index")
    io.write(file, 0, '{"step": 1000}')
    io.close(file)

def run(io, rank):
    file = io.open("/index")
    io.write(file, 0, '{"step": 1}')
    io.truncate(file, 11)
    io.fsync(file)
    io.close(file)

def check(io):
    json.decode(str(io.read_file("/index")))
END
crashcut check --quiet job.star >report
[ $? = 1 ] || exit 2
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.star >risks || exit 2
crashcut check --quiet --accepted-risks risks job.star || exit 2 # Control.
sed -i 's/^def run.*/&\n    """Saves the index."""/' job.star
crashcut check --quiet --accepted-risks risks job.star
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
