# One element of a dictionary in a message kept a poll from being a wait

- **Found by:** the independent test of schedules at a47af49d.
- **Symptom:** a poll with `print("%s: attempt %d" % (options["name"], count))` was `BOUNDED`.
- **Cause:** an operand whose value can raise an error made all variables of its `print` live, also the counter.
- **Fix:** only the variables of that operand are live. A remainder of the counter, as in `"abcd"[count % 4]`, is no use either: each iteration
  evaluates the message for all remainders, and counts as a use of the counter if one of them raises an error.
- **Test:** `print_of_constant_element`, `print_of_counted_element` `print_of_element_with_wrong_type` and `spinner*` in `TestScriptsHaveTheirRankErrors`;
  the case `poll-with-a-progress-message-is-no-wait`.
