# Recording a Go program in its sandbox

A program with a `Restart` was recorded with the user's environment and files, and later ran without them. A probe compared both on a
sample of crash states. It missed a variable that matters only after two particular losses, and needed a mirror of the working directory
and rules that rewrote the paths of logs.

Each rank now enters the target's sandbox before `main`, so the run and the restart have equal inputs by construction. The cost is that
such a program can no longer write local files. A program without a `Restart` never runs again, and stays unconfined.

That alone would silently judge other settings than the user's, where the probe had refused. Two checks keep the refusal, and neither
samples states:
- A seccomp listener sees each path that the rank looks up, and reports one that exists outside the sandbox. It misses a file that only
  `Restart` opens, unless an argument names it.
- Reading a variable makes no system call, and Go's own hook for it is internal. The recorder therefore searches the executable for the
  names of the variables that are set. It misses computed names, and a name that occurs by chance costs one `--env NAME=`.

A second listener in the target now covers `Restart`. A worker cannot know which files the user has, so any missing path outside the declared ones
ends the job. Its first version logged that with `log.Fatal`, which opens the time zone file and so waited for its own listener.

## Why a computed name is a limit
The verdict is about the program in its declared environment, which the run and each restart share. What remains is the guess that the user
meant to declare a variable. No tool can make that guess exactly:

| option | result |
|---|---|
| pass and store every variable | the trace, which is uploaded and shared, holds each token and password of the shell |
| refuse whenever an undeclared variable is set | every shell has dozens, so every recording is refused |
| run with and without the variables, and compare | the deleted probe. A variable may matter in one crash state of 2^n, on a worker that does not have it |
| a breakpoint on `syscall.Getenv` | sees a computed name, but needs a debugger on every target. It misses a program that filters `os.Environ()` by a prefix, as configuration libraries do. Refusing that call refuses `os/exec` and this SDK |

A tool that does not copy secrets must withhold variables, and whether a program's result depends on one that it has not received is
undecidable. Hermetic build systems and containers define the environment in the same way. The search for names stays, because it
refuses the usual mistake and decides no verdict. `tracing/computed-variable` tests the promise: a declared variable reaches the restart whatever its name.
