# A type error is a finding if its operand came from a function or a container

Found while fixing checks/03, which the independent test of checks at 0f8e7ff had found.

- **Showed:** `"step" + get_step(io)` and `"step" + OPTIONS["step"]` gave status 1 and a crash ordering.
- **Cause:** the inference of operand types stopped at a call of the script's own function, and at an index.
- **Fix:** it follows the `return` statements of top-level functions, and the elements of global containers, literals and results such as that of `split`.
- **Still open:** a local container can change through any alias, so its elements have no type (`TestTypeErrorOfLocalListElementIsScriptError`).
- **Test:** `TestOnlyErrorsThatNoContentAvoidsAreScriptErrors`.
