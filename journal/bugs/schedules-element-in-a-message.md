# One element of a dictionary in a message kept a poll from being a wait

- **Found by:** the independent test of schedules at a47af49d.
- **Symptom:** a poll with `print("%s: attempt %d" % (options["name"], count))` was `BOUNDED`.
- **Cause:** an operand whose value can raise an error made all variables of its `print` live, also the counter.
- **Fix:** only the variables of that operand are live. A message that computes with the counter, as in `"abcd"[count % 4]`, still uses it; see the case
  `poll-with-a-progress-message-is-no-wait`.
- **Test:** `print_of_constant_element`, `print_of_counted_element` and `print_of_element_with_wrong_type` in `TestScriptsHaveTheirRankErrors`.
