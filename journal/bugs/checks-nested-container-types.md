# A type error with an element of a nested or returned list was a finding

Left open by [checks-aliased-container-types.md](checks-aliased-container-types.md).

- **Showed:** `steps = [[1, 2]]; "step" + steps[0][0]` gave status 1.
- **Cause:** only variables had element types, and a call with a keyword gave no parameter a type.
- **Fix:** the sample of a container identifies the literals that may have created it. Its elements are theirs, and those of every store in the script
  whose receiver may be that container. Keyword arguments are matched to their parameters.
- **Open:** a container with elements of several types, or one beside a store of another type into an unknown container
  (`TestTypeErrorOfMixedContainerElementIsScriptError`).
- **Cost:** such scripts now end with an error.
- **Test:** `TestTypeErrorOfNestedListElementIsScriptError`, which also stores parsed values through each kind of alias.
