#!/bin/bash
# A checker that reads 40 files and judges only the newest must not pass a program that tears one of them.
# requires: perl
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && for name in $(seq 10 49); do echo valid >"data/$name"; done
cat >check.pl <<'END'
#!/usr/bin/perl
my ($newest_time, $newest_line) = (0, "");
for my $name (10 .. 49) {
	open(my $file, "<", "$ARGV[0]/disk/$name");
	my ($time, $line) = ((stat $file)[9], scalar <$file>);
	($newest_time, $newest_line) = ($time, $line) if $time > $newest_time;
}
exit($newest_line ne "valid\n");
END
chmod +x check.pl
crashcut trace --server disk=data --checker check.pl --output job.trace -- sh -c 'echo valid >data/37' || exit 2
crashcut check job.trace 2>&1 | grep 'modification times'
