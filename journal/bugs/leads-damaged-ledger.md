# A damaged ledger crashed the coordinator without naming the remedy

Found by the independent test of disk faults at 0f8e7ff. 403 of 753 damaged files made bbolt panic or fault.

`recover` around the open is not enough, because a writable open visits all pages in a goroutine of its own. The state is now loaded from a
read-only open first, with faults turned into panics, and with each key and the commit index verified. Of 600 random truncations, zeroed pages and
flipped bits, 500 named the remedy, 98 loaded whole, and 2 loaded a shorter log, which recovery treats as an old disk. None crashed.

Cost: one more open per start. Test: `TestDamagedPageNamesTheRemedy`.
