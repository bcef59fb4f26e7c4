# The audit of footprints added needless conflicts, and missed real ones

- **Found by:** the independent test of changed builds at 9d230abf (`statistic-in-a-response-leaves-no-verdict`, `new-operation-disables-the-footprint-audit`,
  `footprint-audit-ignores-ranges`).
- **Symptom:** no verdict for a correct build with a counter or time in its responses. `PASSED` for a wrong range, and for a narrow footprint beside a new operation.
- **Cause:** the audit compared whole responses, and so had to ignore ranges. It took each write of an object's existence for a removal, which ends the audit of that object.
- **Fix:** it compares `ExtractResult`, which omits what the client ignores: the length of a hole, a size below the request's offset, and numbers in new fields. A change
  then needs the conflict that the search itself would see. Footprints name their removed objects. A read is also repeated after a conflicting request to another
  server, which would otherwise excuse the next change.
- **Still open:** the audit cannot tell a directory's version from a number that the client uses. New fields of other types are compared, so a string that differs in
  each response still adds conflicts.
- **Cost:** more repeated reads on a build with a new operation, within the same limit.
- **Test:** `TestFootprintAuditComparesResultsAndRanges`; `TestFootprintAuditCoversAResultInANewNumericField` is expected to fail.
