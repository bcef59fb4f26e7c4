# The web page disagreed with the reports

Found by the independent test of the page in a browser at 0f8e7ff.

| symptom | cause and fix | test |
| --- | --- | --- |
| a stopped job with a finding was not `failed` | the status took precedence over the verdict | `TestReportFileAgreesWithTheText` |
| a known finding was `new`; "in 1 job" above two | marks and jobs were looked up by finding ID alone, and now also by job | the same |
| too many causes in the heading | it counted rows, of which a cause has one per mark | the same |
| "power loss" above "No operation is lost" | `Crash` unites two crashes and the timeline draws the first; both now say which they mean | the same |
| a file did not list running jobs as unjudged | only final jobs had limits | the same |
| a cause's links, and a finding ID in "Go to", led nowhere | the job page now takes a cause ID, and the history a finding ID | `TestLivePageInBrowser` |
| "4 of 2 slots busy"; 3 jobs for 2 | waiting units and replaced jobs were counted | `TestLivePage` |
| a lost worker vanished with the leader | only the scheduler knew it; followers now get the workers with their periodic list of peers | `TestLostWorkerStaysListedUnderTheNextLeader` |

Lost workers are not in the ledger, because no decision depends on the inherited list. It therefore does not survive a restart of all coordinators.
