# Joins that wait for their own subtree

## Problem

A join waited until its whole job was idle. Executions therefore advanced in lockstep, and one execution's tally delayed another's
findings. A fix trial could not use joins at all, so it ran as a job simulated in rounds, with a blob per result and a join per round.
No unit could split further below a shard.

## Options

| option | result |
| --- | --- |
| more groups of job-level joins | rejected: a group still waits for the others |
| a join per result, with a count of open inputs | chosen. A unit's path names its ancestors, so the nearest join is a prefix look-up |
| trials as separate ledger jobs | rejected: clients would see them, and admission and retention would need exceptions |
| a join that receives its subtree's summaries | chosen for trials. An error cancels the joins between it and the trial's |

Job-level joins stay for two reasons. Findings are grouped across executions from any depth. And a log of ledger version 2 names the
paths that the earlier rule gave, so it must replay under that rule; the old field name keeps the old meaning. A trial that an upgrade
interrupts starts again.

Tally units describe no finding, so the fix unit starts as soon as only they remain.

This change was not timed by itself. It removes no computation; it is what lets explorations, audits and restarts split.
