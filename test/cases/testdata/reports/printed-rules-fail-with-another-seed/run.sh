#!/bin/bash
# Bug: the rules that `accept` prints do not accept the unchanged script with another seed
# known-bug
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
script=$SOURCE_DIRECTORY/examples/restarts/tenzir-2394.fail.star
crashcut check -q --skip-fix-tests "$script" --witness-directory witnesses >/dev/null 2>&1
for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done >risks.txt
crashcut check -q --skip-fix-tests "$script" --accepted-risks risks.txt >/dev/null 2>&1 || exit 2
crashcut check -q --skip-fix-tests "$script" --accepted-risks risks.txt --seed 7 2>&1 | grep 'Not accepted'
exit "${PIPESTATUS[0]}"
