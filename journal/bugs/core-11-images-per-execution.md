# `count --images` counts an image once per execution

Found by the independent test of the core at 0f8e7ff.

- **Showed:** a workload with 4 images had 12.
- **Cause and fix:** the counts of the executions were added. They now share one set of hashes.
- **Test:** `core/11` in `test/cases`.
