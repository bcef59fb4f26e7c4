#!/bin/bash
# The case variable-on-error-path, with a declared variable whose name is not in the executable.
sed -e 's/os.Getenv("REQUIRE_STATE")/os.Getenv(os.Getenv("") + "REQUIRE_" + os.Getenv("") + "STATE")/' \
	-e 's/--output variable.trace\(.*\) || exit 0 .*/--env REQUIRE_STATE --output variable.trace\1 || exit 1/' \
	"$SOURCE_DIRECTORY/test/cases/testdata/tracing/variable-on-error-path/run.sh" | bash
