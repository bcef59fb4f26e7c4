# `str + int` was reported as failed states

Found by the independent test of the cluster at 0f8e7ff. `"/step." + step` failed all states, with a witness.

**Cause.** The list of message patterns omitted every type that `json.decode` can return.

**Fix.** sdk/script infers the operands whose type no file can decide, through variables, loops and parameters. It applies each operator,
`format`, `len` and `range` to samples of those types. An error is a mistake if its line gives the same error on the samples. The arguments
of `fail` are exempt, because the state fails either way.

**Cost.** An operand that passes through a container or a return value has no inferred type, so its error is still a finding.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `string_plus_int`, `format_arguments`. Also
`TestOnlyErrorsThatNoContentAvoidsAreScriptErrors`.
