# `record` refused a Go program for the variable `_`

- **Found by:** the project's CI at 5f142471.
- **Symptom:** `the program names the environment variable _`, for programs that do not.
- **Cause (from the code):** `_` was exempt only among the constants. The search for struct tags needs just four or five bytes for it, which a binary can have by chance.
- **Fix:** `_` is exempt from both searches. The shell sets it for every command.
- **Test:** `tracing/variable-on-error-path` and `programs/go-program-loses-settings-in-home`, whose programs showed it at that commit.
