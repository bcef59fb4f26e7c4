#!/bin/bash
# Bug: A correct program is FAILED if its Java checker computes a digest, because the sandbox hides java.security
# requires: java javac
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_program CHECKER_LINE
check_program() {
	printf '#!/bin/bash\n%s\n' "$1" >check.sh && chmod +x check.sh && rm -rf data && mkdir data && printf old >data/f || finish_test 2 "SETUP: no files"
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c "printf new >data/f.tmp; sync data/f.tmp; mv data/f.tmp data/f" \
		>trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check -j 2 job.trace >check.log 2>&1
}
cat >Check.java <<'END'
public class Check {
	public static void main(String[] arguments) throws Exception {
		byte[] content = java.nio.file.Files.readAllBytes(java.nio.file.Path.of(arguments[0]));
		if (arguments.length > 1) java.security.MessageDigest.getInstance(arguments[1]).digest(content);
		System.exit(new String(content).matches("old|new") ? 0 : 1);
	}
}
END
javac Check.java && printf old >sample && java Check sample SHA-256 || finish_test 2 "SETUP: the checker fails outside the sandbox"
launch="echo $(base64 -w 0 Check.class) | base64 -d >Check.class; java -XX:-UsePerfData Check"' "$1/disk/f"'
check_program "$launch" || finish_test 2 "CONTROL: $(cat check.log)"
check_program "$launch SHA-256"
[ $? = 1 ] && finish_test 1 "BUG: $(grep -A 8 -E '^FAILED|Damage' check.log)"
finish_test 0 "OK: no finding"
