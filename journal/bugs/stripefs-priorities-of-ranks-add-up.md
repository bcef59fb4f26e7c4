# The priorities of a job's ranks stalled a metadata server for all jobs

- **Found by:** the independent test of stripefs at 2440e3f7 (`priorities-of-ranks-add-up`). It was a regression of dcef30b6.
- **Symptom:** while 64 ranks with a round trip of 50 ms renamed their own directories, an unrelated job made 28 lookups in 20 s.
- **Cause:** a grant of priority suspended every request, and the next grant could begin before the suspended requests had run.
- **Fix:** a grant has the conflict keys for which its holder's request was checked. It suspends only the requests that can add one of them, and those that ask
  for the next grant. The latter also wait until the other suspended requests have run. The other job now makes 132,594 lookups.
  - Safety: the check of each send is unchanged, and does not depend on what is suspended.
  - Progress: only a checked key or the drop of the conflict table makes a resend late, and the drop is deferred during a grant. A server still has one grant at a time.
- **Still open:** grants follow each other. Each can delay a directory rename or a starved call of another job, also if its holder has died. The 64 ranks make 156 renames
  in 20 s, and made 1,394 at dda5e7df, which did not check the fourth send. Both need conflicts that know the ancestors of a path.
- **Failed attempts:** none. One design was rejected before any code: a request names the directories that its call has resolved, and only their renames since the start of the call conflict.
  A write or a truncate has a handle and no path, so its ranks would still starve. And the late rename of a directory would run after another job has renamed one inside it, which is refused today.
- **Cost:** during a grant, a metadata server decodes each request once more, and the conflict table can exceed its limit.
- **Test:** `TestPrioritySuspendsOnlyConflictingRequests`; `TestKilledJobSuspendsDirectoryRenamesOnce` is expected to fail.
