// Package cases runs end-to-end reproductions of bugs against the programs of this checkout:
//
//	go test ./test/cases -cases -run 'TestCases/AREA/NAME' -v
//
// A case that only runs crashcut on scripts is the datadriven file testdata/AREA/NAME.txt; -rewrite fills in its results. Its commands are:
//
//	file NAME                  writes the input to NAME
//	edit SOURCE NAME           writes SOURCE to NAME, with each run of lines "-OLD" of the input replaced by the lines "+NEW" that follow it
//	check ARGUMENT...          runs this or any other subcommand of crashcut, expanding *; the result is its verdicts and its exit status
//	  timeout=30s              replaces the limit of 5 minutes
//	  known-bug=UNKNOWN        this verdict is expected instead of the right result, so that the fix removes the argument
//	match                      the result is the matches of the input, a regular expression, in the output of the last subcommand
//
// Any other case is testdata/AREA/NAME/run.sh with its inputs. It finds crashcut and stripefs on PATH, and the checkout in
// SOURCE_DIRECTORY, and may listen on 32 loopback ports from FIRST_PORT. It exits with 0 if the product is right, 1 if
// the bug shows, and any other status if its set-up fails. These comment lines in run.sh configure it:
//
//	# requires: cc root        the case is skipped without these programs or absolute paths; "root" stands for user ID 0
//	# exclusive                no other case shares its cores
//	# known-bug                status 1 is expected, and status 0 fails the test, so that the fix removes the line
//	# known-bug: timing        the bug does not show in every run, so both statuses are accepted
package cases
