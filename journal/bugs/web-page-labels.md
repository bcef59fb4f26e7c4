# The web page disagreed with itself and with the command line

- **Found by:** the independent test of the web page at 76ef93c.

| symptom | fix |
|---|---|
| two numbers of jobs that are not fully judged | both pages count `Report.HasLimits` |
| a removed job was "replaced", with a dead link | it is "removed from its batch" |
| a batch with an invalid input lost its name, submitter and time | an input without a job no longer counts for those |
| the link to a finding showed other text | the page scrolls to the finding |
| the ID in a cause's row selected one job | it selects all jobs with the cause |
| inputs with one file name had equal rows | the live page shows and searches their paths |
| the arrow of a `content` cause or a race contradicted the text | each has its own label |
| a stopped job had "100% of" its states processed | it has only the count |
| "Go to" took a name with `#` for a link; U+202E reversed text | only a URL or a route is a link; such characters are escaped |

- **Still open:** a report file has no paths.
- **Test:** `testUnusualJobs` covers the removed job, the paths, "Go to" and the escapes. `agreement_test.go` has the other rows. It showed that a report file
  still lost its name if the invalid input came first, which is fixed.
