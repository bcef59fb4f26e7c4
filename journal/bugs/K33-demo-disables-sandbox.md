# The demo could disable the sandbox by itself

From the project's own records. It matched the refusal's text and started again with `--disable-sandbox`. It now needs `DISABLE_SANDBOX=1`.
Test: the case `operations/demo-keeps-sandbox`.

The sandbox's limits stay polled. Hard ones need a delegated cgroup, which the manual's systemd unit provides for the whole worker; an rlimit
would make an allocation fail inside a checker. `TestScratchLimitHoldsBetweenPolls` is marked as a known bug. `stripefs serve` still has no
authentication, which would be a new feature of its protocol; `TestServerRejectsClientWithoutCredential` marks that.
