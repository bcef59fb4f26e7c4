#!/bin/bash
# A batch must pass after the correction of a module whose docstring has a line that starts with "run".
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
mkdir night
printf 'load("names.star", "NAME")\ndef run(io, rank):\n    io.mkdir(NAME)\n' >night/job.star
for word in execution run; do # The first is the control.
	printf '"""Names that each\n%s of the model uses."""\nNAME = "/a"\nSIZE = (\n' $word >night/names.star
	crashcut submit --quiet --batch $word night; [ $? = 2 ] || exit 2
	sed -i '$d' night/names.star
	crashcut submit --quiet --batch $word night || exit 2
done
crashcut wait --quiet --batch execution || exit 2
crashcut wait --quiet --batch run || exit 1
