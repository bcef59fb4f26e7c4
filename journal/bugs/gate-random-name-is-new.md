# A `mkstemp` name makes the finding of an unchanged program `new`

- **Found by:** the independent test of clients at 7e523be5.
- **Symptom:** each run has another finding ID and other rules.
- **Cause:** a file is identified by its final name, which stays random unless the file is renamed.
- **Failed attempt:** 714e83e1 masked a name if its `open` had the flags and the mode of `mkstemp`. Constant names such as `cache_v2.db` have them too, so a new
  bug in `state_v2.db` was `known` and `ACCEPTED` (the independent test of the gate at a51e94e2). It also guessed the wrong part before a suffix without a dot.
- **Rejected:** masking every removed file, which would merge the findings of unrelated fixed names.
- **Still open:** one run cannot show that a name is random. A comparison of the names of two runs could.
- **Tests:** in `clients`, `fixed-name-is-masked-as-mkstemp`, and the expected failures `random-temporary-name-makes-finding-new` and `mkstemp-suffix-without-a-dot-is-new`.
