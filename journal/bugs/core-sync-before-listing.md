# Open: a commit after a sync that precedes the rename of another rank

Found by the independent test of the core at d993e7a.

- **Showed:** each rank renames, creates a marker and syncs. The one that lists all markers commits. That passes.
- **Cause:** the failure needs two preemptions. The relaxed graph has it, but dictates a schedule in which the listing lacks a marker.
- **Tried:** the placements of core-consumer-of-unsynced-name.md do not show it. The graph would have to order each read after the changes that it has observed, and traces do not list those reads.
- **Test:** `schedules/sync-before-listing` in `test/cases` is expected to fail.
