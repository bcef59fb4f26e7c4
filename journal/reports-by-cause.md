# A batch is reported by cause

## Problem

One regression in 33 jobs printed 706 lines, and most of its findings showed two crashes where one sufficed. No exit status said what a commit had broken.

## Options

| option | result |
|---|---|
| stream each job, and print a cause when it first appears | the first finding is rarely the simplest, and its jobs are not yet known; not built |
| only a list of causes | a developer needs a second run for the first fix; not built |
| each cause once, with the simplest witness of any job, after the last job | **chosen**; `--details` and `--json` still stream |

`--fail-on new` changes only the exit status and JUnit, so a report stays independent of its baseline. An `undetermined` finding gives 3: with 0 an
unfinished baseline would hide a regression, and with 1 it would blame the commit.
