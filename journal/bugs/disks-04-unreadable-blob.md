# One unreadable copy stopped garbage collection

Found by the independent test of disk faults at 0f8e7ff. The collection needed the base of every copy, and nothing removed an unreadable
copy that no job named. Only a live copy's base is now required; the scrub replaces that one. A failed removal no longer ends the round either.
There is no cost.

Test: `TestUnreadableCopyDoesNotStopGarbageCollection`.
