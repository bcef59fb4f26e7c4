#!/bin/bash
# The case variable-on-error-path, with a setting in a local file that only the restart opens.
sed 's/&& \*requiresState {/\&\& (*requiresState || func() bool { _, err := os.Stat("strict"); return err == nil }()) {/
	s/^export REQUIRE_STATE=1/touch strict/' "$SOURCE_DIRECTORY/test/cases/testdata/tracing/variable-on-error-path/run.sh" | bash
