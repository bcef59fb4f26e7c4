# `io.for_each` copied a list that its callback filled

Found by the independent test of the cluster at 0f8e7ff. A check that collected damage in a shared list passed.

**Cause.** Each callback is a task with its own copy of the item.

**Fix.** If the item holds a container and the callback may change one that it has not created, `io.for_each` calls it directly. Freezing
the copy was rejected: it refuses callbacks that consume their own item.

**Cost.** Such callbacks use one core. One that changes a frozen global, or an element of one, is now an error in the script.

**Test.** `TestBothEnginesGiveTheStatusOfSequentialEvaluation` in cmd/crashcut, with `shared_list_of_callbacks`.

`TestCheckSpawnsFunctions` now tests the refusal of other than plain data with a callback that changes nothing. A direct call accepts any item.
