# Type errors with local containers, methods, loops and indexes were findings

Found while fixing [checks-operand-from-result.md](checks-operand-from-result.md); `x.extend(3)` by the independent test at 298be44.

- **Showed:** `steps = [1, 2]; "step" + steps[0]`, `x.extend(3)`, `for index in len(x)` and `io.exists(3)` gave status 1 and a crash ordering.
- **Cause:** a local container's elements had no inferred type, and only operators, `len`, `range` and `format` were applied to samples.
- **Fix:** the elements have a type if no occurrence of the variable can create an alias, and all stored values agree. Every built-in function and
  method, loop, index, attribute and unary operator is applied to the samples. Only errors that name a type count.
- **Failed on the way:** the lazy evaluator words some errors as those of a loop, so that message is listed too. 29 mistakes get status 5 from both engines.
- **Cost:** such scripts now end with an error. The inference is static: the elements of a container that is nested, aliased or passed to a function of
  the script have no type, nor have keyword arguments or those of the writing calls of `restart`. Those mistakes are still findings
  (`TestTypeErrorOfAliasedListElementIsScriptError`).
- **Tests:** `TestOnlyErrorsThatNoContentAvoidsAreScriptErrors`, `TestTypeErrorOfLocalListElementIsScriptError`, and `extend_with_size` in cmd/crashcut.
