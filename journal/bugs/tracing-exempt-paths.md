# A checker got a verdict without a file that it had asked for

- **Found by:** the independent test of tracing at 76ef93c.
- **Symptom:** a broken program passed if its checker or `Restart` missed a file beside itself, in its working directory or in `/etc`. A module that the machine lacked gave a finding, and one that the crash had lost gave none.
- **Cause:** whole directories were exempt, a `Restart` was watched in only two calls, and an import was judged without its search path.
- **Fix:** only the settings that common libraries look up unasked are exempt. A missing file beside the checker gives no verdict, and so does one in its working directory that it also misses on the final files. A `Restart` is watched in all lookups, also relative to a descriptor. A module can be lost by the crash only if the image or a copy is on `sys.path`.
- **Cost:** a tool with an unlisted setting in `/etc` needs `--sandbox-read`.
- **Test:** `TestFileOfTheUserBesideTheCheckerGivesNoVerdict`, `TestMissingModuleIsAFindingOnlyIfTheImageCouldHaveIt`; in `tracing/`, the cases `file-beside-the-checker-gives-a-verdict`, `go-restart-misses-hidden-file`, `compiled-checker-misses-hidden-setting`, `missing-module-on-damaged-states` and `lost-python-module-gives-no-verdict`.
