# Traced files share cause

Found by an independent test at 0f8e7ff. Missing syncs of two files of a traced program were one finding.

- Cause: Without source lines, all writes had one site.
- Fix: The path pattern is then part of `Sites`.
- Cost: More witnesses are shrunk; not measured.
- Test: `test/cases/testdata/clients/accepted-risk-covers-other-file`.
