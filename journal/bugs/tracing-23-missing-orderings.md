# Seven documented ways of waiting ordered nothing

- **Found by:** the independent test of traced programs at 0f8e7ff.
- **Symptom:** false findings.
- **Cause:** failed calls were dropped, and several changes and observations had no handler.
- **Fix:** ECONNRESET and EPIPE follow the peer's close, a refused lock its holder's request, and `SEEK_END` the size. `truncate` and
  O_TRUNC change the content, and a write reaches the processes that map its range.
- **Still open:** `epoll_wait` without a read, IN_CLOSE_WRITE and polling of /proc, which the manual does not list.
- **Test:** `TestSynchronizationOrdersProcesses`, one mechanism for each.
