# A type error with an element of an aliased list was a finding

Left open by [checks-local-container-types.md](checks-local-container-types.md).

- **Showed:** `get_name([1, 2])`, where that function returns `"step" + steps[0]`, gave status 1 and a crash ordering.
- **Cause:** a container lost the type of its elements when it was assigned to another variable, or passed to a function.
- **Fix:** such variables and parameters share the origins of their elements. If any of them escapes in another way, none has a type.
- **Open:** the elements of a container that is nested, returned or passed by keyword (`TestTypeErrorOfNestedListElementIsScriptError`).
- **Cost:** such scripts now end with an error.
- **Test:** `TestOnlyErrorsThatNoContentAvoidsAreScriptErrors`, which also stores parsed values through each kind of alias.
