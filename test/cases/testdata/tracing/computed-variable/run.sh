#!/bin/bash
# The case variable-on-error-path, with a variable whose name is not in the executable.
# known-bug
sed 's/os.Getenv("REQUIRE_STATE")/os.Getenv(os.Getenv("") + "REQUIRE_" + os.Getenv("") + "STATE")/' \
	"$SOURCE_DIRECTORY/test/cases/testdata/tracing/variable-on-error-path/run.sh" | bash
