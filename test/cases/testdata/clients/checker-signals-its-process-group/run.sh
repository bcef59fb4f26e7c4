#!/bin/bash
# A correct checker that ends its background jobs with "kill 0" must pass.
# requires: setsid
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && echo old >data/f
cat >checker.sh <<'END'
#!/bin/sh
sleep 5 &
trap '' TERM; kill 0
content=$(cat "$1"/disk/f); [ "$content" = old ] || [ "$content" = new ]
END
chmod +x checker.sh
setsid -w crashcut trace --server disk=data --checker ./checker.sh --output job.trace -- sh -c 'echo new >data/t; sync data/t; mv data/t data/f' || exit 2
setsid -w crashcut check --quiet job.trace || exit 1
