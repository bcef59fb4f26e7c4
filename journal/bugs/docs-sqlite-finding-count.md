# The manual counted three findings for `sqlite OFF`

- **Found by:** the independent test of the fixes to tracing at fc5d9a4.
- **Symptom:** the example has four. Its states, its failed states and the three IDs of 0f8e7ff are unchanged.
- **Cause:** the fourth has the title and file of another, "one write persists before another (/bank.db-journal)". The change that separates them was not identified.
- **Fix:** the table in docs/testing.md.
