# The audit of footprints added needless conflicts, and missed real ones

- **Found by:** the independent test of changed builds at 9d230abf (`statistic-in-a-response-leaves-no-verdict`, `new-operation-disables-the-footprint-audit`,
  `footprint-audit-ignores-ranges`).
- **Symptom:** no verdict for a correct build with a counter or time in its responses. `PASSED` for a wrong range, and for a narrow footprint beside a new operation.
- **Cause:** the audit compared whole responses, and so had to ignore ranges. It took each write of an object's existence for a removal, which ends the audit of that object.
- **Fix:** it compares `ExtractResult`, which omits what the client ignores: the length of a hole, a size below the request's offset, and numbers in new fields. A change
  then needs the conflict that the search itself would see. Footprints name their removed objects. A read is also repeated after a conflicting request to another
  server, which would otherwise excuse the next change.
- **Second bug:** that rule took each number in a new field for a statistic, and each string or slice for a result. So a listing that the client built from a count, or validated
  with a version, passed with a narrow footprint, and a correct build with a status text lost its verdict.
- **Its fix:** the type no longer matters. If only new fields differ, `HasSameResult` runs the build's client on made-up responses, once with the earlier values and once with a
  change to the later ones. The field is a result if a lookup, listing, size or read then returns something else. The made-up data changes in each round, which shows a cache.
  If these reads never send the operation, a field is a statistic only if an immediate repetition changes it, so a count of writes in such a response adds conflicts.
  The members of a struct are compared one by one, because an access count would otherwise hide a result beside it.
- **Cost:** more repeated reads on a build with a new operation, within the same limit. About 400 requests without servers per changed statistic.
- **Test:** `TestFootprintAuditComparesResultsAndRanges`, `TestFootprintAuditCoversAResultInANewNumericField`.
