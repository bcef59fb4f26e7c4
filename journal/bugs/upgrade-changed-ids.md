# A job that spans the upgrade gets other finding IDs

Found by the upgrade run of the fault test at 0ef30c0.

- **Showed:** an unfinished job of 0f8e7ff reported its finding under the new ID. It could then list one cause under both.
- **Cause:** the worker, not the target, derives IDs and `Files`, and the fixes of accepted risks had changed them.
- **Fix:** a job of an older engine keeps the earlier rules.
- **What failed:** taking every job without an engine version for an old one gave a new target the earlier IDs. Such a job now asks its target.
- **The checker was wrong too:** it required a job of the new release to have the IDs of both releases. It now maps each earlier ID to the
  replacement that the product announces, for such jobs only. They must still equal the new release's `check` in every byte.
- **Test:** `make test-upgrade`.
