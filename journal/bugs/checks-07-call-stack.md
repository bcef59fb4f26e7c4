# Changes through one helper shared a class

Found by the independent test of the cluster at 0f8e7ff. A faulty branch of `restart` passed if it wrote through the same function as a correct one.

- Cause: the lazy evaluator keyed a change by its innermost call.
- Fix: it uses the call stack, as the stock interpreter does.
- Cost: Not measurable.
- Test: `TestSecondCrashOfRestartIsFoundAmongManyCrashes`.
