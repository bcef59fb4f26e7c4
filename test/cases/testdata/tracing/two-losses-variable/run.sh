#!/bin/bash
# The case torn-state-variable, with a restart that uses its settings only if two particular sectors are lost.
sed 's/\[\]byte("valid"), 4094/bytes.Repeat([]byte("v"), 3*4096), 0/; s/"errors"/"bytes"; "errors"/
	s/len(state) > 4096 .* state\[4096\] != 0/len(state) > 8192 \&\& state[0]+state[4096] == 0 \&\& state[8192] != 0/' \
	"$SOURCE_DIRECTORY/test/cases/testdata/tracing/torn-state-variable/run.sh" | bash
